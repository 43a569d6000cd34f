# After a clock has gone back once, later eras take positions past 2^53

Kind: wrong answer. Status: fixed.

Found in tests of the core, by reading. After one era began on a clock that had gone back, every later era added about 2.2e14 to the positions.
Some 40 more reboots of a lone node would take them past 2^53, where JavaScript rounds them.

Cause: A jump that would not go forward is moved on by the position reached. Every later clock reading was then behind too, and was moved on by all of it again.

Fix: `eras.in_order` keeps that amount for the later jumps. It grows only when a clock goes back again.

Cost: None. A clock that goes back before each of 40 eras still gets there.

Test: `tests/service/node/test_decide.py`.
