# A future forgets a stated value that equals its preset's

Kind: a wrong refusal. Status: open.

Found by a model that tried [the fix of futures that reset stated fields](future-resets-what-it-does-not-change.md). Today's file states `gpu: h100` and `gpus_per_server: 8`. The future `cluster: {gpu: gb200}` is refused for having 72 GPUs a server, while the file edited by hand passes. No wrong figure was seen, but by reading, a rack's stated floor could be lost in the same way with no word.

Cause: a preset fills its fields in before they are validated, so `stated._unstated` takes any value that equals the preset's for one that was left out.

No fix has been tried. Left: note which fields the preset filled in. Until then, state the value in the future's file too.

Test: the last case of `test_a_new_gpu_keeps_the_servers_and_the_floor_that_were_stated`, in `tests/campaign/test_future.py`, is expected to fail.
