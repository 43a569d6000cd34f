# `score` did not say that its verdict was by screen scores

Kind: broken promise. Status: fixed.

Found in tests of clients. `score ID hpn` said that 2 wirings beat it, and `shortlist ID` that 6 did. The first was by the screen, which is
that command's default, and nothing in its output said so. The docs promise that scores are headed by their stage, and say to buy on fine ones.

Cause: The verdict is a section of the report, where the page's heading names the stage. `score` prints it alone.

Fix: It names the stage. After a screen it advises `--stage fine`, if the campaign can still take that.

Test: `tests/cli/test_advice.py`. Cost: None.
