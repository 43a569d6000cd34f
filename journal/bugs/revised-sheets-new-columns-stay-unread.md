# A revised sheet's new `Speed` column is not read

Kind: wrong answer. Status: fixed.

Found in tests of advice. A first sheet had no speeds, and `gbps: [400, 400]` was confirmed. Its revision had a column with 200G uplinks.
`import` said that the file lacked speeds, and all 64 uplinks were priced and scored at 400G.

Cause: A drafted mapping names every column, so that it needs no hints. It therefore gave a new title no role. New `GPU` and `Host rank` columns were
overruled by the earlier `nics` and `hosts` too, and a column that was once skipped was never searched for speeds again. A question could also propose
one answer while the mapping kept another.

Fix: `importing/revision.py` reads the new file without those three answers, under a `Revised` mapping, whose unnamed columns get the roles that they
suggest. Changed columns are asked about. An answer goes if the file now states the same thing, and is otherwise kept, and asked about if the file alone would differ.
Writing the file's own proposal in its place was weighed: a user who had corrected 400 to 200 would then get 400 back by confirming.

Tests: `tests/importing/test_revisions.py`. No cost: a revision was read twice before, too.
