# A filter on the order sees only one order of each wiring

Kind: wrong answer. Status: open.

A new user found it on 128 GPUs, with `ownership` and a discount. `shortlist --max-order 286k` dropped a wiring whose order was 287,696, and picked one that cost 15% more to train on. Under `limits.max_order` of the same figure, that wiring is ordered for 285,551 and wins.

A result has one bill, the cheapest over the fabric's life, and a filter compares that. The limit is part of the solver's problem, so it can buy parts that cost less now and more to run. `--max-watts` is the same kind.
Without running costs the two agree on the order.

Next: save each wiring's least possible order too, and price again under the cap those that lie between the two. A future already does that for a changed limit.

In the same trial, a wiring that no parts bring under the limit was refused with its usual order, 299,188, where it missed by only 550.
