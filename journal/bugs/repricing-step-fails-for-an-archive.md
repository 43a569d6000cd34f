# The changelog's step for an old order failed for an archive

Kind: wrong instruction. Status: fixed.

Found in tests of upgrades. The changelog said `run FILE --out NEW --from OLD`, but `--from` refused an archive as "not the folder of a run".

Cause: the step was written for folders alone. `--from` reads a store, which an archive lacks, and pricing a wiring afresh never needed it.

Fix: the step covers a folder, an archive, an ID and a cable list, and `--from` is optional in it. The refusal names the way to an archive's wirings.

Tests: `test_run_from_an_archive_names_the_way_to_its_wirings` in `tests/fixtures/test_old_archives.py`. `tests/cli/test_lossless_default.py` prices an archive's wiring afresh.

Cost: none.
