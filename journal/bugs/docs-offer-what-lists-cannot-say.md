# The docs offer cable lists for links between GPUs and a choice of parts

Kind: broken promise. Status: fixed.

Found by the project's own journal. The first is refused and the second ignored.

The cause: the page on the search listed them with what a list can express.

The fix: the page says that neither can be scored. The product is unchanged: the model has no links between GPUs, and a
list is priced like any wiring so that the comparison is fair.

The test is the case of a link between two GPUs in `tests/fabric/test_cable_list.py`, which shows the refusal.
