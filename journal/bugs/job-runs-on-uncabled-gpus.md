# A list that has lost rows of the job's own GPUs passes

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. 16 of the first 144 GPUs had no row, and the job left 16 spare.

The cause: uncabled GPUs were counted against the spares, and not placed.

The fix: only ranks past the largest workload may lack a cable unannounced. The cost: an as-built list with such gaps
needs `gpu*,none` or `uncabled_gpus: true`.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
