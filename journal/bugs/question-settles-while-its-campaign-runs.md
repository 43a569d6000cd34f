# A question is called settled although its campaign has been extended and is running

Kind: wrong answer. Status: fixed.

Found in tests of load. One user settled a question on a finished campaign, and another extended the budget while its finalists were being scored. The stream ended with `"settled": true`.

Cause: The server read the status once, before its first plan. Later plans were made on a running search's log. `GET question` did the same, and reading a long log takes seconds.

Fix: The status is read again after every plan. If the campaign runs, the request ends with the problem "the campaign has not ended", and scores nothing more.

Cost: One more read of the status for each round.

Test: `tests/service/core/test_questions.py`.
