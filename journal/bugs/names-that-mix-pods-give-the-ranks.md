# Hosts' names that mix the pods give the ranks

Kind: wrong answer. Status: fixed.

Found with a three-tier sheet whose hosts were called `su1-pod1-n1`, `su2-pod1-n1`, `su1-pod2-n1` and so on. With the true counts it read with no question,
and with a key whose ranks alternated between the pods.

Cause: The order of the names was taken as sure if it kept each leaf's hosts together. Nothing looked above the leaves.

Fix: It must also keep together the hosts of each pod: those whose spines no other pod shares. If not, the order is asked for.

Test: `test_names_that_mix_the_pods_are_asked_about` in `tests/importing/test_mappings.py`.
