# Twin ports were read at twice the speed, or as half the cables

Kind: wrong answer. Status: fixed.

Found in tests of clients. With no column of speeds, each lane of an `800G twin-port OSFP` was bought as an 800G link. And `17A/B` or `17 P1/P2` was one cable.

Cause: A part's speed was taken for its link's. Only lanes that are numbers were seen as a list.

Fix: A part's speed is asked about if its words say twin or breakout, or if the fastest rows have two lanes to each cage. Two lanes in one cell are refused.

Test: `speed_of_a_cage_in_a_part` and `two_lanes_in_a_cell` in `tests/importing/corpus/languages.py`.

Cost: Such a file needs a column of speeds, or a row for each lane.
