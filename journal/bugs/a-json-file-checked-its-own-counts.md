# A JSON file checked its own counts

Kind: broken promise. Status: fixed.

Found in tests of the fixes to files. A file called `acme.csv` held a design as JSON, with a `mapping` that had `expect`. Commands said "Counts checked", though the buyer had given none.

Cause: A JSON file was passed on as if the buyer had written it as a request.

Fix: Its mapping keeps its other answers, but the counts come only from the mapping beside the file.

Tests: `tests/importing/test_unread_text.py`. The cost is that a buyer who kept counts inside a JSON file must move them beside it.
