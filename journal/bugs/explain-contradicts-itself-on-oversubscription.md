# `explain` calls the same leaves "oversubscribed 4:1" and "not oversubscribed"

Kind: wrong answer. Status: fixed.

Found in tests of advice, for leaves with 16 GPUs, 12 links to a partner and 4 to spines.

Cause: The description counted only links upward, and the result's figure all links to switches. Neither sentence said which.

Fix: Where the two differ, the description gives both. The result's sentence says what it counts.

Test: `test_leaves_with_links_among_them_get_both_ratios` in `tests/report/test_explained_figures.py`. No cost.
