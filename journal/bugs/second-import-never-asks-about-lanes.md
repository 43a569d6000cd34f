# A second `import` never asked about lanes

Kind: wrong answer. Status: fixed.

Found in tests of clients. With `Speed` NDR and `Width` 2x, links were scored at 400G if any earlier import had written a mapping, even one that had refused the file. A first import quoted only a harmless 4x row.

Cause: Hints were switched off by a complete mapping, though its user had not seen this file. The question about management cables was lost likewise.

Fix: Hints are off only under a confirmed, complete mapping of this very file. Lanes are asked about before any row can be refused, with each value, and again in a revision if their column was skipped.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A column of lanes raises its question at each revision, and also in a file with no speeds.
