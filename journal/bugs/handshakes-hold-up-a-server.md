# Callers with no token can hold up a server's event loop

Kind: security. Status: fixed.

Found by reading the project's own docs and journal. The doorway paced only the start of each handshake, so any number could go on in one turn. The
journal's measure was 2.6 s, with 2,000 callers.

The change: a TLS caller is greeted only once it has sent something, and at most 256 handshakes are under way, of which one that has taken a second
gives way. With 2,000 callers that shake hands and leave, six turns of a bare TLS server then took at most 0.1 s. That was a new script, and the
reason for the journal's 2.6 s was never found.

Tests of that change found the same fault on open connections: 2,000 that sent requests with no token held a team's request for 4 s. So only 16
requests begin in a turn on connections that have shown no valid token. The team's longest wait was then 0.45 s, and 1 s beside 4,000. The cost is one
more turn for a connection's first request.

A flood still takes the server's spare time, and slows new callers. It also [filled the log](refused-callers-flood-the-log.md).

The tests are in `tests/service/core/test_doorway.py` and `tests/service/api/test_exhaustion.py`.
