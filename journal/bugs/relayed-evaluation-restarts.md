# An evaluation of over 5 s is dropped and begun again by any server but the campaign's home

Kind: broken promise. Status: fixed.

Found by a check of the record of requests. The caller heard nothing for 6 s, and the first 5 s of work were thrown away.

The cause: every relayed request had 5 s in all. The fix: an evaluation asks the home for its 102s, has 5 s between them, and gives its own caller
102s. aiohttp's read timeout would not do, since a 102 switches it off. The home logs a dropped request as 499.

The test is in `tests/service/api/test_exhaustion.py`.

The test's script went on giving both verdicts after the fix. It takes 4 more core-seconds than at the home for a restart, but on a busy machine the
same evaluation took 38 to 44 at the home itself, and 40 to 44 when relayed. In those five evaluations the home was asked five times, answered each with
200, and repeated nothing.
