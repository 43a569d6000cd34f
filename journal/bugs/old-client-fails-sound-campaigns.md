# An older client's audit said that a sound campaign lacked results

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools. Against a 0.6.0 service, 0.5.0's `audit` reported 63 of 300 results saved, and its `wait` ended in a traceback.

Cause: Clients did not say which release they were, and were given answers that they misread.

Fix: The client sends `User-Agent: fabricsearch/RELEASE`. A server refuses any other major or minor release with 400, and says which to install.
Earlier clients send the bare name, and print that message. Programs that speak HTTP themselves are not affected.

Test: `test_another_release_s_client_is_told_which_to_install` in `tests/service/api/test_api.py`.

Cost: Every user's command must be upgraded with the service, even for `status`.
