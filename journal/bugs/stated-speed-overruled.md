# A stated speed is taken to be missing

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. 200G under `Gb/s`, `BandWidth` or `Cable type` was scored at 400G.

The cause: speeds were known by four titles, and inferred without a look at the other cells.

The fix: a unit or a part's words give the speed, and an inferred speed must agree with all that the row and its heading
mention.

The test is the case "a speed among other words" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
