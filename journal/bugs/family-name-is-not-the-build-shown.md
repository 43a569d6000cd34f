# A family's name exports another build than the one shown under it

Kind: wrong answer. Status: fixed.

Found by the tester of clients. `shortlist` recommended "a06ba7a7 (rail-only)", at 701,645. `export ID rail-only` wrote
the bill of 368d4ddc, at 755,704. On the tutorial's campaign the two were 2.659M and 4.786M. Only the printed key and cost differed.

Cause: Tables mark every build of a family with its name, and a bare name as DESIGN means one of them.
Fix: A command that is given a campaign's results and a bare name says so, and asks for the key.
The name keeps its documented meaning, since scripts rely on it.

The test is in `tests/cli/test_python_values.py`. Cost: One more line on standard error.
