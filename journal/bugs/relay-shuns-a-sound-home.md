# A server shunned a sound home after relaying a large front

Kind: hang. Status: fixed.

Found in the logs of the whole job on 320 cores: three times a server was "answering in place of" a home that had timed out, twice on a nearly idle cluster.
It then read the campaign's log itself, and did not ask the home for 15 s.

Cause: aiohttp 3.14 returns a connection to its pool as soon as a body has arrived. If that body had filled the buffer, reading it afterwards starts the
connection's read timer again. Five seconds later the idle connection holds a timeout, which the next request gets at once. Bodies of 263 to 400 kB did so every time.

Fix: The timer is switched off at the body's end.

Test: `tests/service/api/test_relay.py`.

Cost: None.
