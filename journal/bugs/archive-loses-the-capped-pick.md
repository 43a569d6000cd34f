# An archive lacked its campaign's capped picks and futures

Kind: a loss. Status: fixed.

Found by a model acting as a tester of 0.8.0. After `archive`, the file picked a wiring that was 20% slower under the same cap. So did the service, once the copy was archived too.

Cause: The archive held one campaign, and the service passed over an archived copy even where it could make no other.

Fix: The archive holds each future as an archive inside it, and each is audited before anything is dropped. An archived copy answers for an archived campaign. The campaign is archived before its futures, so an interruption leaves them whole on the service.

Test: `test_an_archive_keeps_every_settled_answer_and_saved_order` in `tests/service/web/test_families.py`.

Cost: The file is larger by its futures, each of which is held in memory, compressed, while it is written.
