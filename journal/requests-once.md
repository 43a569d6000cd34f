# Applying a request once, and checking its token when it does

The client repeated every request that got no answer, and the servers judged each copy by the state that it found. A token was looked up once, when the headers came.

**Receipts.** A request with an `Idempotency-Key` writes `d/ID/q/HASH` in the commit that makes its change, guarded on that key's absence (`service/receipts.py`).
A request that changes nothing, or is refused for the campaign's state, writes one too, or its late copy could find another state. In a store that is 85% full it uses the room that is kept,
and while all writes are stopped the request gets 507. Receipts take about 100 bytes each and go with their campaign. Earlier servers ignore the header, so the
promise holds once every node is upgraded. Sending the control record's version was the other choice. It needs no storage, but turns a repeat into a conflict whenever someone else acted.

A client without keys gets less: a server does not begin a change whose caller has already hung up, which covers a server that was paused.

**Tokens.** A repeated creation has to give the same secret, and the store must not hold it. So the secret is an HMAC of a stored random salt, keyed with the caller's
token and its key. Replacing the first attempt's token would not do, since a late first attempt would then revoke the one that was printed.

**The caller's guard.** Each commit of a request is also guarded on its token's record (`service/common/caller.py`), so the store orders it with the revocation.
Workers' results are committed in batches, by another part of the server, so they cannot carry such a guard. Each server looks at its workers' tokens twice a second,
takes no submission, `ask` or `need` on a look older than 3 s, and revoking waits those 3 s. Hanging up on a stale look would have made every outage of the store
a crowd of reconnections.
