# The bolder surrogate seemed to spend too many tries on one unpromising shape

Kind: wrong test. Status: fixed.

Found in tests of [the bolder surrogate](../finding-families.md). A test allows fewer than ten early tries of a shape that is often bred but promises little, and requires the bonus for novelty to add some.
With the new weights the shape gets 11 with that bonus, and 14 without. The change had pinned the test to the old weights.

Cause: the shape is not poor. By the law that scores the test's examples, ten of those 11 tries lead the front, by 0.3 to 2.1 tolerances. It only looked poor to a young surrogate, which had seen no leaf so small.
With more training the surrogate gives it 23 to 81 tries, and is right to.

Cells are the tries with the bonus and without, for six seeds of the surrogate. The test has the first.

| Weights | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| As tuned | 11, 14 | 20, 29 | 15, 19 | 29, 40 | 23, 33 | 47, 68 |
| The old optimism | 16, 22 | 30, 43 | 19, 27 | 37, 51 | 29, 42 | 56, 77 |
| The old fear of work | 11, 14 | 20, 29 | 14, 19 | 28, 40 | 22, 32 | 46, 67 |
| The old nearness | 3, 2 | 9, 8 | 8, 8 | 13, 14 | 8, 6 | 34, 44 |
| All three old | 3, 0 | 7, 8 | 8, 8 | 15, 21 | 8, 8 | 36, 47 |
| As tuned, and told that a sixth of the shape's wirings were 10% slower | 2, 0 | 5, 3 | 1, 0 | 1, 0 | 2, 2 | 2, 1 |

So nearness made the difference, and the old weights passed with only one seed of six.

Tried: charging a shape for its rank within a round, at 0.2 to 0.6. That gave 10 to 7 tries, but always more without the bonus, and it takes tries from a shape that leads.

Fix: none to the search. With the weights in use, the test now has a shape that is known to be slow, and the same limits. Its case with the old weights is unchanged.

A limit remains. A strange shape that is truly slow got 0 to 21 of a round's 256 tries before its first result, since optimism cannot tell it from this one.

Test: `test_a_shape_that_is_often_bred_is_tried_though_it_promises_little` in `tests/search/test_preselection.py`.

A check confirmed the cause: no example beats 164 of the shape's 300 wirings. But the new case alone was weaker. With a bonus that does not wear within a round it passed, though the strange shape then got 75 tries, 26 of them beaten.
So `test_few_tries_of_a_strange_shape_go_to_wirings_that_are_beaten` keeps the first setting and the weights in use, and holds the beaten tries below ten. There are two.

Cost: none.
