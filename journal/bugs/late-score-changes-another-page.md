# A score that ends late changes another campaign's page

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. Its stage was written into the page that was open by then.

Cause: The handler did not notice that its page had gone. Fix: Handlers stop once it has.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
