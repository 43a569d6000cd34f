# A textbook build with one GPU a switch is outside the search's space

Kind: broken promise. Status: open.

Found by the tester of the search's moves, on clusters of 2 to 8 GPUs. The manual said that every textbook build is inside the space. A single server's rail-only build is not.
It is screened all the same, as textbook builds are, but the search never proposes its like. It was seen in the library, and not through a command.

Cause: `Legal.runs` starts at two GPUs a switch.

No fix was tried. Starting at one changes every seeded search, so the search's figures would have to be measured again.

Test: `tests/fabric/test_space.py`, expected to fail.
