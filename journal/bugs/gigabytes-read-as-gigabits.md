# GB/s is read as Gb/s

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `450 GB/s` in a campaign and `100 GB/s` in a sheet were scored at an eighth of
their speed.

The cause: units were matched without letter case, and a header's unit was ignored.

The fix: a sheet's bytes are converted. A campaign's are refused, since data sheets give NVLink for both directions. The
cost: a campaign file with `400GB` must be mended.

The test is `speeds_in_bytes` in `tests/importing/corpus/spellings.py`, and `tests/campaign/test_two_readings.py`.
[Reading on evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
