# A repeated `cluster found` is refused, though the cluster never formed

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Two seeds of three were copied in part, and `found` timed out. Once they were copied again and those nodes restarted, it said that the cluster had lost its data.

Cause: `found` recorded the nodes' processes before any could start, and took any later restart for lost disks.

Fix: A waiting node checks its seed and says if it is not whole. `found` records and tells nothing until a majority can start. After that, a restarted minority does no harm, since any majority has a process that would remember the cluster.
The refusal is final only if a command has seen the cluster work. If most nodes were restarted and none has, it says that it cannot tell, and takes `--never-ran`.
An identity in each data folder, as first suggested, would pass on disks that were rolled back.

Cost: Each seed is read once more, while its node waits.

Test: `test_founding_is_repeated_after_seeds_were_copied_again` and `test_a_founding_that_nobody_may_remember_needs_the_operator_s_word` in `tests/service/node/test_members.py`.
