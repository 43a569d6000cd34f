# A sound wiring is left out because evaluators keep being killed

Kind: broken promise. Status: open.

Found by the tester of the workers' fixes. The only worker stayed up, while each of its evaluators, busy or idle, was killed at the age of 0.15 s.
A user's sound wiring got 422 after 446 kills in 61 s. With no kills such requests are scored. In the simulation a search leaves such a wiring out, and names it in its status.
A real search of 8,192 GPUs had not yet done so after five minutes of kills.
Nothing wrong is saved, and asking again or extending the campaign tries it again.

Cause: [A trial](killed-workers-cost-a-sound-wiring.md) needs a worker that has lost nothing for a while. The server sees only that campaign's tasks being lost.
A worker that holds none looks steady, however often its evaluators are killed meanwhile.

Not fixed. An agent could excuse a task if an evaluator was killed while it had no work at all, but that leaves out any worker that other campaigns keep busy.
Excusing it for any other evaluator's death would let two fatal wirings excuse each other for ever. The agent has to tell the server how long it has gone without a kill,
which the worker protocol has no field for.

Test: `tests/service/core/test_setbacks.py`, expected to fail.
