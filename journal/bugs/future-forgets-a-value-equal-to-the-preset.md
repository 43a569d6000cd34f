# A future forgot a stated value that equalled its preset's

Kind: a wrong answer. Status: fixed.

Found by a model that tried [the fix of futures that reset stated fields](future-resets-what-it-does-not-change.md). Today's file stated `gpu: h100` and `gpus_per_server: 8`. The future `cluster: {gpu: gb200}` was refused for having 72 GPUs a server, while the file edited by hand passed. A stated `switch_space_u: 0` was lost with no word in going from `gb200` to `b200`.

Cause: A preset fills its fields in before they are validated, so any value that equalled the preset's was taken for one that was left out.

Fix: The file's own values say which of a preset's fields were stated.

Test: The last three cases of `test_a_new_gpu_keeps_the_servers_and_the_floor_that_were_stated`, in `tests/campaign/test_future.py`.

Cost: None.
