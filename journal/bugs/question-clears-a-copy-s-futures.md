# A new cap cleared away the futures of a current copy

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of the fixes to futures. Their digests are of the copy's state, so the new clearing always took them for outdated. They now share the copy's fate. Test: `test_a_new_cap_leaves_the_futures_of_a_current_copy`.
