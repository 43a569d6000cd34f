# A straight fibre can hide a shuffle, and so raise a price

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes.solver`, in two of 2,000 rich quotes. An added straight fibre raised the price of seed 930582 by 0.09%, and that of 931205 by 0.32%, for one placing.

Cause: Where no connector is wide, a shuffle is left out of the programme if straight fibres of its length cost less. But in shares its links may take the spare legs of other shuffles, which can be cheaper still.
In 930582 those were of a longer, discounted shuffle. That is mended: a shuffle stays if any like it that is as long is cheaper than the fibres, or has a discount.
931205 has phases. Without the fibre, its first phase buys long shuffles, and in shares it trades their legs for those of the short, discounted ones that its second phase buys. So a shorter shuffle's price matters too, and looking only at those that are as long did not mend it.

Fix: A programme in shares that has phases leaves no shuffle out. The price is then 1,364,051 with the fibre and without it.

Test: `test_a_straight_fibre_does_not_raise_the_price_of_phases` in `tests/fabric/test_solver.py`.
