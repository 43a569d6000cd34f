# A late copy of `cancel` or `extend` undoes a later command

Kind: broken promise. Status: fixed.

Found in tests of clients. A proxy held the first attempt of `cancel`, the second succeeded, the user extended the campaign, and the first then
cancelled it again.

The cause: nothing told a copy from a new request. The fix is a receipt for each, as [requests-once.md](../requests-once.md) says. It costs two reads
and a small record a request. Clients of 0.4.0 send no key, so a copy that a proxy holds can still do this to them.

The test is in `tests/service/api/test_once.py`.
