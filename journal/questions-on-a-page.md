# A later question on a page

A page used to pick again in the browser whenever a filter changed, among the fine scores that it held. That
was instant, and wrong by up to 36% of the training cost under a limit on power, because the best wiring had
never been re-checked. The pick is now ranked by final scores, which only the service can get.

| Option | For | Against |
| --- | --- | --- |
| Send final scores to the browser, and rank there | No request | A third copy of the rule for which stage decides, and it still cannot score a challenger |
| Ask the service for every change, and show nothing meanwhile | One ranking | The offline report has no service, and typing would show a blank for seconds |
| A button that settles the pick | No scoring that nobody asked for | A reader who does not press it buys on a provisional pick, which is the old fault with a label |
| **Pick in the browser at once and call it provisional. Ask the service when typing pauses, and settle unasked.** | The reader ends on the settled pick | Two rankings remain, but the browser's is never called settled |

A half-typed figure such as the 6 of `60M` admits nothing, so it scores nothing. Work for a question
ends when the next is typed, since the request is hung up, and what it saved stays.

While a campaign runs, nothing can be settled. The page then asks the service only for a GPU price, which the
browser cannot apply.

The API's `pick`, the page and the Python client call one function on one overview. `GET …/pick` scores nothing, so that it stays a
read that is safe to repeat and open to a token that only reads. The client's `pick()` settles first, as `shortlist` does.

## The other faults of the pages

| Fault | Cause | Cure |
| --- | --- | --- |
| An early proposal pinned the page to screen scores, whose pick let a switch cut off 96 GPUs | The handler stored the result's stage as the user's choice | Only the menu stores one. A proposal is scored again if the page has moved on meanwhile. |
| Labels hid points, overlapped and were cut off | A name's width was guessed, and only 32 near places were tried | Names are measured, shortened in the middle, and tried in 96 places. One with no clear place is left to its point's tip. |
| A catalogue with no optics ran for 92 s, and ended with a list of four limits | A chain of switches in neighbouring racks cannot be ruled out by a bound, so the campaign is accepted | `check` says why no textbook design fits. After 100 refused proposals the status gives the commonest refusal in words. The search still runs on until it stalls. |
| Rows of the offline report had no bill, and filtered picks no failures | It studied the front and the textbook designs, but a pick can be neither | It studies whatever a filter could recommend first, within the same bound on work |
