# A sound wiring is left out because evaluators keep being killed

Kind: broken promise. Status: fixed.

Found in tests of the workers' fixes. The only worker stayed up, while each of its evaluators, busy or idle, was killed at the age of 0.15 s.
A user's sound wiring got 422 after 446 kills in 61 s. With no kills such requests are scored. In the simulation a search leaves such a wiring out, and names it in its status.
A real search of 8,192 GPUs had not yet done so after five minutes of kills.
Nothing wrong was saved.

Cause: [A trial](killed-workers-cost-a-sound-wiring.md) needs a worker that has lost nothing for a while. The server saw only that campaign's tasks being lost.
A worker that held none looked steady, however often its evaluators were killed meanwhile.

Fix: The pool counts the evaluators that something else kills or stops, busy or idle, and each frame of the agent carries that count as `kills`.
When it rises, every server begins the worker's wait for a trial afresh. Servers of 0.4.0 ignore the field, and a worker that sends none is judged as before.

Wrong guess: That the agent could excuse a task for another evaluator's death. Two fatal wirings would then excuse each other for ever.

Test: `tests/service/core/test_setbacks.py` and `tests/service/pool/test_pool.py`.

Cost: An optional field in the worker protocol, and a look at each idle evaluator every second. A fatal wiring waits for its trials while every worker keeps losing evaluators.
