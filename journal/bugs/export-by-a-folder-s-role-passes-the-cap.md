# `export out out/recommended` passed the cap

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of the fixes to futures. The bill was 211,600 under a cap of 205,000. The role opened a second source, whose copy the first did not know, so the wiring was priced again with no cap. The caps now bound the parts, whichever source the role is of. Test: `test_a_run_keeps_its_capped_copy_as_an_archive`.
