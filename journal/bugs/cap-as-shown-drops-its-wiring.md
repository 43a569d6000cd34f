# A cap that was typed as shown dropped its wiring

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. `--max-order 1.571M` left out the wiring that was shown so, at 1,571,200, and the pick trained for 16% more.

Cause: The filter admits what is rounded to a figure, but the copy's limit was the figure itself.

Fix: The limit is the largest amount that the filter admits. My first version missed amounts that lie exactly half way, and figures such as 344.0. The property test found both.

Test: `test_a_copy_s_limit_admits_just_what_the_typed_figure_does` in `tests/service/web/test_capped_orders.py`.
