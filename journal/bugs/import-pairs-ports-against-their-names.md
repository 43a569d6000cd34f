# `import` proposed that a GPU has both of its ports in one plane

Kind: a wrong answer. Status: fixed.

Found by a model that tested 0.8.0 as a buyer would, on five public dual-plane maps. A host had `gpu0p0` to `gpu7p1` and a storage port. The draft gave GPU 0 the ports `gpu0p0` and `gpu4p0`. The counts matched the quote, and with one plane down all 32 GPUs were cut off.

Cause: the names were used only if every port had a GPU's number. Otherwise the pairing was chosen whose ports have the same last number, and here that is the plane.

Writing the test showed that the storage port was not needed. `nic0p0` to `nic3p1` alone were paired in the same wrong way. And of five like ports for four GPUs, the first four by name were proposed, which is how a BMC's port went to GPU 0.

Fix:

- Ports that name a GPU go to it, if every GPU has one. Any other ports are asked about.
- A GPU's ports are likelier to share a number that no other GPU's ports have, at whichever place in the name. A plane's number is shared by all GPUs, so it no longer counts.
- Nothing is proposed if ports are left over, or if the pairing would contradict a port's name.

Tests: the last two of `tests/importing/test_hosts_ports.py`. Seven of their fourteen cases fail without the fix. It costs nothing.
