# The ports `swp1s0-1` are read as one cable

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. Half of the uplinks were lost, with status 0.

The cause: `0-1` was always taken for lane 1 of port 0, and `s0/s1` for one name.

The fix: `0-1` is a lane only beside `1-1`, and a list may repeat the last letters of its first port.

The test is the files in `tests/importing/corpus/asides.py`. It has no cost.
