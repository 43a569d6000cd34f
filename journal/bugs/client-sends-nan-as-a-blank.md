# `Client.submit` turns NaN into a blank field

Kind: wrong answer. Status: fixed.

Found in tests of clients, as a lead. JSON has no NaN, so a limit of NaN in a dict was sent as null, which means no limit. A missing file also
raised `FileNotFoundError`, and not `InputError`.

The fix: the client refuses both with `InputError`, and names the field. It has no cost.

The test is in `tests/service/api/test_once.py`.
