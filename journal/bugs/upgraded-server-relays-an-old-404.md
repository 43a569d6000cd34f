# During an upgrade, an upgraded server says that a campaign's contenders do not exist

Kind: broken promise. Status: fixed.

Found in tests of upgrades, in unreleased code. With one node of three upgraded, it answered `GET …/contenders` with 404 for two campaigns of three.
The client then reads every result, or for an archived campaign picks from the front alone.

Cause: the read was passed to the campaign's home, which ran 0.4.0 and has no such route.

Fix: a server [passes requests only to those of its release](upgraded-server-relays-to-an-old-one.md). At first it answered by itself after a 404 for that route, which left the other routes as they were.

Test: `tests/service/core/test_upgrade.py`.

Cost: During an upgrade, a server follows old campaigns' logs itself.
