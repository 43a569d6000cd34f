# A machine's passing fault leaves sound wirings out

Kind: broken promise. Status: fixed.

Found in tests of servers and workers: three SIGSEGV or SIGABRT from outside gave a user's sound wiring a 422. In a real campaign of 1,024 GPUs
with one worker, 25 such signals left 8 re-checks out, and the campaign was `done` without them. Its status named them. Nothing was saved as `failed`, since an agent submits only scores.

Cause: Three crashes were taken for the wiring's own if the machine passed its proof after each. Bad memory can pass a short proof, and sends the same signals.

Fix: A task whose evaluators died of such a signal gets [trials](killed-workers-cost-a-sound-wiring.md), alone on a worker that has lost nothing for a while.
An evaluator that crashes with no step to do now counts against its worker, as a killed one does. The same campaign then left nothing out.

A worker whose proof crashes still exits. That is as promised, since the proof's wirings are known to be sound.

Test: `tests/service/core/test_setbacks.py` and `tests/service/pool/test_pool.py`.

Cost: A wiring that really segfaults is tried six times, and holds its request or the campaign's end for 20 to 40 s more.
That adds up, since a worker has one trial at a time. In the simulation, a campaign all of whose screens segfault fails after 2.6 hours, where one whose screens raise an error fails after 10 s.
A machine that fails only on one wiring, six times running, still cannot be told from that.
