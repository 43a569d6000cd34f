# One figure had different values in different views

Kind: wrong answer. Status: fixed.

Found by trying the pages in Chromium, and in a trial purchase.

| What was seen | Cause | Fix |
| --- | --- | --- |
| One wiring had steps of 12.30 and 12.50 s on one page. | Placements and Phases screened it afresh, and did not say so. | They use the saved result, the final one for a finalist, and name its stage. |
| A cut of 0.305% was printed as 0.40%. | It was rounded up to a tenth of a percent, and then printed with two decimals. | `text.percent` rounds a bound in the last digit that it shows. |
| A change was +3.21% under a filter and +3.2% without. | The script had a format of its own. | It has the terminal's, and a test holds one against the other. |
| Downloads with and without prices had one name. | Only the phase was in the name. | One ends in `-without-prices`, as the report does. |
| Under a filter, the offline report's textbook row and "To spend more" differed from `shortlist`'s. | See below. | |

The rows had two causes. Where fine scores decide, the script took the wirings in the order in which finalists are moved forward, and not in that of fine scores. Marks now carry that place.
And the script used final scores whenever the pick was a finalist, while the commands do so only if half of that filter's shortlist has them.

| Weighed for the second | Why not |
| --- | --- |
| Working out the shortlist in the script | It would be a second copy of the knee, the leanings and the offers' bests. |
| Giving the commands the script's rule | Their rows would come from finalists that were chosen for other questions, beside a shortlist by fine scores. |
| Storing every filter's rows | Four filters take any values. |

So where the commands could go by either, the script works out both, shows the rows on which they agree, and says that `shortlist` settles the rest. The pick is the same either way. The service's pages ask the server, and show all rows.

Tests: `tests/report/test_one_step.py`, `test_offers.py` and `test_report.py`.
