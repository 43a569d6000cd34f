# The client takes a web page for the service's answer

Kind: broken promise. Status: fixed.

Found in tests of clients. With a server's address copied from the browser, as in `https://host:7400/#/`, commands ended in a
traceback. Against a stand-in for a proxy's sign-in page, which answers 200 to everything, `delete` also reported success.

Cause: The request's path was added after the `#`, so the pages' shell answered, and any status of success was believed.
Fix: An address loses its query and fragment. An answer in HTML counts as a failed attempt, so the next server is tried.
The advice on a refused certificate now also covers a server that is called by another name than its certificate's.

The tests are in `tests/cli/test_failover.py`. Cost: None.
