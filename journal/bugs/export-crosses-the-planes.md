# Exports cable some GPUs' ports into the wrong plane

Kind: wrong answer. Status: fixed.

The `cables`, `dot` and `netbox` exports of a wiring with separate planes put some GPUs' first port in the second plane,
and their second port in the first. Installed as written, port 0 of those GPUs has no path to port 0 of the others. The scores
pair ports in the best way, so they do not show it, and a cable validator confirms the crossed cables.

Found in tests of clients, by grouping the hosts' port names of an export by connected set of switches.
`export examples/16k.yaml multi-plane --format cables` has 16,296 GPUs with `p0` in one plane and 88 with `p0` in the
other, such as `server192:gpu0p0`. `hpn` on 128 GPUs shows it if a rack has room for one switch. With only optics on
offer, no GPU of that wiring is crossed. In a search of `examples/256.yaml`, 7 of the 52 members of the fine front that have
separate planes were crossed, and 122 of 236 such wirings in a sample of all results.

The cause is `_port_numbers` in `fabric/installation.py`. It numbers every device's ports by speed, then by the cable's
name, and only then by peer, so that the lanes of a switch's cage adjoin. A GPU has no cages. If one of its links is copper
and the other is optical, because a leaf is farther away or the link was upgraded to fill a cage, the cable whose name sorts
first gets port 0. `--nics` and `--server-port` follow the same numbers.

Numbering a GPU's ports by peer alone would not be enough. The canonical order does not keep a plane's leaves together, so where
the planes' leaves take different groups of GPUs, the lower leaf is in either plane. That alone crossed 30 of those 122.

The fix is `fabric/positions.py`. It colours the planes so that those of one GPU differ, breadth first, and then the leaves likewise.
A GPU's ports go by speed and by those colours. The cost: GPUs' port numbers in an export may differ from those of 0.4.0's export
of the same wiring. A GPU that lacks one of its cables still numbers the rest from 0.

The test is `tests/cli/test_exported_planes.py`.
