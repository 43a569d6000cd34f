# A page freezes in silence when a poll gets no answer

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. It went on showing old progress.

Cause: Requests had no time limit. Fix: A poll is given up after ten seconds of silence, and the page says so and asks again.

The test is in `tests/service/web/test_staleness.py`. Cost: A very slow server is called out of date.
