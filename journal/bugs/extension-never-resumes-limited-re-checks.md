# An extension never resumes the re-checks that a limit has ended

Kind: wrong answer. Status: fixed.

Found in tests of picks. Team 03 with `--max-minutes 0.7` ended short of 43 re-checks, and said that an extension would carry on with them. After one it was short of 1,242, and the band had not had a single wave.

Cause: Past a limit, the band had [600 s of counted work](cap-on-work-ends-the-re-checks.md) for the campaign's whole life. An extension of such a campaign reaches its raised limit before any wave is due, and those seconds were then long gone.

Fix: The seconds count from the last new wiring, so each extension that saves one has them again. A new breeder works that out from the log.

Cost: Up to 600 s of counted work for each such extension. We extended two copies of that run by another tenth, on a shared machine.
Without the fix it made 724 fine scores in 385 s of counted work, for builds, covers and its own question. With it, it made 1,141 in 624 s, and the first copy's front matched 95.3% of the two copies' pool.
The simulators had changed a little since the run's earlier scores, so that share is only a guide.

Test: `test_an_extension_carries_on_with_the_rechecks_though_it_too_ends_at_its_limit` in `tests/service/core/test_questions.py`.
