# A client of 0.4.0 archived a new campaign without its results' new field

Kind: loss. Status: fixed.

Found by the tester of the operator's tools, in unreleased code. All 147 results in the file lacked `lifelines`, and the service dropped its copy.

Cause: the client decodes each result and encodes it again, which leaves out what it does not know.

Fix: the service refuses to archive a campaign of a later simulator for such a client, and a client refuses one whose simulator is later than
its own. Old clients send no version, so they are known by `httpx`'s own `User-Agent` with no `Content-Type`. Requiring a digest of the lines
would be surer, but would break every program that follows the documented call. A proxy that rewrites those headers defeats the check, and so
would a new field without a new simulator.

Test: `tests/cli/test_destinations.py`.

Cost: a program that posts raw bytes with `httpx` must add a `Content-Type`.
