# Two full switches passed one lack of a cage to and fro

Kind: a wrong answer. Status: fixed.

Found in the whole job's logs, in which 28 orders of plain quotes were over 3% above their prices, and four of them by 27 to 44%.

Cause: A GPU's two links share a cage, so giving them longer cables mends one leaf and harms the other. That one then chose another GPU of the same two leaves. Only the GPU that had just moved was barred, so both leaves spent all their copper, the tries ran out, and the order fell back on optics for every link.

Fix: Each turn that a switch has had counts against moves that harm it again. The lack then travels on, until it meets another or a free cage.

| Order over its price | Before | Five times the tries | A turn in four counts | Each counts for full switches | And for short ones (chosen) |
| --- | --- | --- | --- | --- | --- |
| Team 07 | 44.2% | 9.5% | 44.2% | 10.0% | 2.3% |
| Team 04 | 31.1% | 22.8% | 3.1% | 1.6% | 1.6% |
| Team 07 | 26.9% | 26.7% | 26.9% | 2.3% | 1.9% |
| Team 04 | 10.0% | 10.0% | 1.3% | 0.8% | 0.8% |
| Team 07 | 5.9% | 5.9% | 2.7% | 0.8% | 0.8% |

Those also take less time. Of 300 other orders, 14 are cheaper and five dearer, by at most 0.02%. None of 134 small random quotes changed.

Test: `test_two_full_leaves_do_not_pass_one_lack_of_a_cage_to_and_fro` in `tests/fabric/test_full_switches.py`.
