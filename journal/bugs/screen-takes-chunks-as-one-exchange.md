# The screen takes a stage's chunks as one exchange

Fixed. Found by the tests that hold the screen to the fine stage, once [gradients went chunk by chunk](../gradients-by-chunk.md).

Cause: the screen's hold-up terms assume that a stage's scatter starts with its last micro-batch's first backward pass, and that its gather runs beside all of its first micro-batch.
Now each chunk's starts later and ends sooner, so fewer sends meet it.

| Case | Screen over fine, before | Now |
| --- | --- | --- |
| DeepSeek-V3, `pp` 2, two chunks, 2:1 uplinks | Within 1.5% | +7.0% |
| A random job with stages side by side | Within 13% | +16% |
| Stages with unlike numbers of rings | Within 5% | +7.6% |

Tried: taking away the floors of the work beside passes. All six cases still failed, so the floors are not the cause.

Fix: the hold-up terms are gone. The screen [runs the step's graph as a fluid](../fluid-step.md), so it meets whatever the graph starts.

Test: `tests/attack/test_held_up.py`, `test_interleaved_stages.py` and `test_uneven_stages.py`.
