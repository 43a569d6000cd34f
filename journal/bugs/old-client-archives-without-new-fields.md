# A client of 0.4.0 archived a new campaign without its results' new field

Kind: loss. Status: fixed.

Found in tests of the operator's tools, in unreleased code. All 147 results in the file lacked `lifelines`, and the service dropped its copy.

Cause: the client decodes each result and encodes it again, which leaves out what it does not know.

Fix: a client refuses a campaign whose simulator is later than its own. At first the service also refused clients of 0.4.0, which it knew by their
headers. That [missed those that call an old server](old-client-archives-without-a-field.md), and went with the new field.

Test: `tests/cli/test_destinations.py`.
