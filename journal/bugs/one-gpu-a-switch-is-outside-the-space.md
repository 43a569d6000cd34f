# A textbook build with one GPU a switch is outside the search's space

Kind: broken promise. Status: fixed.

Found in tests of the search's moves, on clusters of 2 to 8 GPUs. The manual said that every textbook build is inside the space. A single server's rail-only build was not.
It was screened all the same, as textbook builds are, but the search never proposed its like. It was seen in the library, and not through a command.

Cause: a switch took at least two GPUs, and a stride was at most half the cluster. That also left out dragonflies of tiny switches and some tiny ZCubes.
A sweep then found a larger case: a dragonfly of two unequal groups, such as that of 136 GPUs on switches of 32 ports.

Fix: a campaign's space has one GPU a switch, or a wider stride, wherever one of its textbook builds does. Other campaigns gain no such wirings, which would only waste their budgets.
A dragonfly's group may have half the switches, rounded up. All 603 builds of 100 small campaigns were then inside.

Tests of scores drew other campaigns, and found two more kinds outside. A three-tier build on rails can have pods that do not divide a server's rails, such as pods of 6 leaves for 8 rails.
A multi-plane build of nearly empty switches can have more switches than the space allowed. A campaign's space now takes its builds' pod sizes, and has room for the largest.
All 15,233 builds of 1,365 random campaigns of up to 3,000 GPUs are inside.

Test: `tests/fabric/test_space.py`.

Cost: a seed may give other proposals.
