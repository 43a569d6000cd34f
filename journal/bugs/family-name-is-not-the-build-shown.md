# A family's name exports another build than the one shown under it

Kind: wrong answer. Status: fixed.

Found in tests of clients. `shortlist` recommended "a06ba7a7 (rail-only)", at 701,645. `export ID rail-only` wrote
the bill of 368d4ddc, at 755,704. On the tutorial's campaign the two were 2.659M and 4.786M. Only the printed key and cost differed.

Cause: Tables mark every build of a family with its name, and a bare name as DESIGN means one of them.

Fix: Given a campaign's results, `evaluate`, `explain` and `compare` refuse a bare name if the recommendation or the shortlist offers another build of that family.
`export` writes what is ordered, so it also counts every build that a filter or a price could pick.
The refusal gives the keys, and the usual build's full name. `score` adds a wiring that need not be among the results, and keeps the plain meaning, as the API does.

Wrong guesses: The first fix only printed a note, and still wrote the other bill. Taking the name for the shown build would change a script's answer unseen, and the tutorial's campaign offers three.
The second also refused where a build was only shown for comparison. That stopped `export out rail-only` in a plain script of 0.4.0, though no report advised buying any rail-only build.

Test: `tests/cli/test_bare_names.py`.

Cost: A script that gives a bare name with a campaign's results may be refused.
The full name, or the campaign file in place of the results, gives what it got before.
