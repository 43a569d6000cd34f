# A cage's speed was still taken for each of its lanes

Kind: wrong answer. Status: fixed.

Found in tests of clients. A sheet had no column of speeds, `800G OSFP DR8` on every row, and two rows to each cage, as `swp1s0` and `swp1s1`. Its 400G links were bought and scored
at 800G, for 1.104M in place of 726,800. So were those of an `800G Y-cable` or a `fan-out` to the hosts.

Cause: The [check for twin ports](twin-ports-misread.md) ran only in a file of two speeds, and wanted lanes at both ends of every fastest row. A host's end seldom has them.

Fix: Hosts' links and uplinks are judged apart, and a lane at one switch's end is enough. Most of the rows must share a cage with one or three others. In a file of one speed, the catalogue must offer
that share of it. `Y-cable`, `fan-out` and `to 2 QSFP` count as words for a split.

In a file of one speed, a row that names a cable of the catalogue is still read. So is one that says NDR at 400G or XDR at 800G, with two rows to a cage, since their cages hold two such links.
Tests of this change found that a first version refused the former, let `800G NDR` pass, and missed lanes such as `Ethernet1/1` and `Ethernet1/5`.

Test: `tests/importing/corpus/cage_speeds.py`.

Cost: A sound file of the same form is refused, such as one with `400G DR4` on both lanes of each cage, if the catalogue also has 200G. It needs a column of speeds, or a mapping with `skip_columns` and `gbps`.
