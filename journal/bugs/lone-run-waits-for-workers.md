# A lone run said that it was waiting for workers

Kind: misleading status. Status: fixed.

Found in development. During slow final scores, `run` said that it waited for workers, and that teams take turns.

Cause: A run shows its own service's status, whose reasons are worded for a shared cluster. Only one was reworded, and only if it came first, in place of the whole message.

Fix: A run rewords each of the three waits where it stands, and now says that it is scoring wirings that take long. `status.json` has the same words.

Test: `tests/cli/test_lone_waits.py`, on the service's own sentences. No run with such slow scores was repeated.

Cost: None.
