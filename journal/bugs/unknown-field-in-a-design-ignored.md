# An unknown field in a design is ignored

Kind: wrong answer. Status: fixed.

Found in tests of clients. `mappings` for `mapping` scored another wiring.

The cause: the upload's type allowed unknown fields.

The fix: it forbids them, but for `literal`, which saved designs have.

The test is the files in `tests/importing/corpus/odd_files.py`.
