# A lone node served from an old copy of its data, and gave the lost positions again

Kind: loss. Status: fixed.

Found by the project's own journal, and shown in testing. It lacked 235 of 382 results, and a client that resumed missed 256
more.

Cause: It started on any log, and positions did not jump.

Fix: It refuses a log that is behind its mark. After a reboot it cannot know, and still serves the old copy, but begins an era, so
no position is given twice. The cost is that a lone node's positions jump at every reboot.

Test: `tests/service/node/test_outages.py`.
