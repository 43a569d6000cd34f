# A finalist of 0.6.0 was read as a result of the first release

Kind: wrong answer. Status: fixed. It was never released.

Found by a check that exported a campaign that 0.6.0 had run. Its finalists came with the warning for 0.2.0's scores, that an all-reduce is 25 times too slow.
A user's cable list with a final score fared worse. With a `quantity` column it could not be exported: "this fabricsearch wires it differently". Otherwise its hosts, ports and switches silently got generic names.

Cause: the final stage's versions start at 1, where the others' were at 5. Both the warnings and the way to read an old list go by that number, and `final-1` was not old before this release.

Fix: `version_of` puts all stages on one scale. Both lists' exports are now 0.6.0's, byte for byte.

Test: `test_a_final_score_of_0_6_0_is_not_taken_for_one_of_the_first_release` in `tests/report/test_as_saved.py`.

Cost: none.
