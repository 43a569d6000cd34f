# A future reset stated fields that its file did not change

Kind: a wrong answer. Status: fixed.

Found by a model that tried the fixes of what-ifs. A future that named today's model preset again lost today's `seq_len`, and the pick's step was 1.709 s where the file edited by hand gave 0.407 s. Going from `gb200` to `gb300` reset the stated floor plan, which made the pick 14% dearer. With a stated `gpus_per_server`, it was refused for a field that its file did not have.

Cause: any preset counted as a new one, and a new GPU blanked every field that its preset has.

Fix: only another preset replaces a model, and a new GPU replaces only the rates and the memory.

Tests: the last two of `tests/campaign/test_future.py`.
