# A task that takes its whole worker down is tried for ever, and the status says nothing

Kind: hang. Status: fixed.

Found in tests of the new workers. The agent was killed whenever an evaluator grew by 25 MiB, as a container is when its memory
runs out, and then started again. After 56 kills the campaign was `running`, with 4 of 10 saved and no message.

Cause: Only a task that was [handed back](../handing-tasks-back.md) was counted, and a dead agent hands nothing back.

Fix: From its third lapsed lease a task counts as handed back for a killed evaluator. So does each lapse of a user's evaluation.

Test: `tests/service/core/test_setbacks.py`.

Cost: A sound wiring that loses its worker over thirty times is left out and named. So may one that always shares a worker with a fatal one.
