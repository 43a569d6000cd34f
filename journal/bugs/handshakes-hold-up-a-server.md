# Callers with no token can hold up a server's event loop

Kind: security. Status: fixed.

Found by reading the project's own docs and journal. The doorway paced only the start of each handshake, so any number could go on in one turn. The
journal's measure was 2.6 s, with 2,000 callers.

The change: a TLS caller is greeted only once it has sent something, and at most 256 handshakes are under way, of which one that has taken a second
gives way. The crowd of 2,000 was not measured again, and the reason for its 2.6 s was never found, so this bounds the one cause that is known.
Stalled handshakes can still slow new callers to 256 a second, and nothing limits the rate of requests on open connections.

The test is in `tests/service/core/test_doorway.py`.
