# A pick is called settled on results that its standing never weighed

Kind: wrong answer. Status: fixed.

Found by the check of clients' records under faults: 2 of 550 settled answers of `GET …/pick` had a pick with only fine scores.

Cause: the standing was taken first, and the results were read afterwards. Another user's evaluation or question, or an extension, could land
in between, and the pick was then made from a longer prefix of the log than the one that was settled. `shortlist`, `export recommended`, `pick()` and `bill()`
had the same race. `wait` and `report` had it the other way round: a later standing vouched for earlier results. With no standing, a
finished campaign counted as unchanged by its front's position, though its other results are read after the front.

The fix: the standing always comes first, and `Overview.as_of` cuts what is then read down to the standing's prefix, with the proposals that it weighed.
If the campaign runs again, or the prefix is not all there, the pick is provisional. A server knows those proposals. A client reads them before and
after the standing, and settles again if they differ, five times at most. With no standing, the newest position of all that was read counts.

Not chosen: comparing the two positions, and reading everything again if they differ. Those requests took about 3 s, so a campaign that takes an
evaluation every second would hardly ever give a settled answer. An ended campaign's overview holds every fine and final result, so cutting needs no further read.
The screen's front is not cut. It only serves to judge a proposal that has no fine scores.

Tests: `tests/service/web/test_racing_picks.py`.
