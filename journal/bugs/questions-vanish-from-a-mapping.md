# Questions about speeds were lost before anyone had answered them

Kind: wrong answer. Status: fixed.

Found in tests of clients. `import` with no campaign skipped `Part number`, so a 200G cable of the catalogue on a 400G row was never asked about.
A second `import` before confirming dropped a revision's questions, kept their answers, and wrote its draft over `.old`.

Cause: Columns that a hint took for labels went under `skip_columns`, as if the user had dismissed them. A draft's questions were recovered by reading the file with no mapping, which knows nothing of a revision.

Fix: Such columns go under a new key, `labels`, which dismisses nothing. Leaving them out would have had a complete mapping ask about every length.
A draft's questions are carried over until it is confirmed, and no draft replaces `.old`. A mapping of 0.6.0 needed [a fix of its own](old-mapping-hides-a-slower-part.md).

Test: `tests/importing/test_unasked_answers.py` and `tests/cli/test_import.py`.

Cost: Earlier releases refuse a mapping that has `labels`.
