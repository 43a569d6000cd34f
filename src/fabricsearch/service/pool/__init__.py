"""The evaluator processes of one worker agent.

- An evaluator is sent steps up to 35 ms ahead. Steps behind a crash or a pause go to another.
- It is replaced after 15 s without processor time, or 2 minutes if it is waiting for a core.
- Compiled kernels that are damaged are compiled again. Where no cache can be written, those that it
  lacks are compiled at each start.
"""
