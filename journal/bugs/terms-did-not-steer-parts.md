# Parts were chosen by their list prices

Kind: wrong answer. Status: fixed.

For 4,096 GPUs, a pluggable switch at 60% off makes a fabric of $17.162M. The bill took co-packaged optics at $18.660M, since discounts, spares and licences were added only after the choice.

Fix: a part is weighed with its spares and its discount, and a switch with its extras. A volume discount depends on the choice, so parts are first chosen with their largest.
Those that fall short are weighed at what they reached, and the choice is made again. Assumed discounts only fall, so that ends. The cheapest exact bill is kept.

Each further pass costs as much as the first. Only a quote with a part's threshold that a wiring misses needs one.
It is no exact optimum: nothing is bought to reach a threshold, and a cable's `price_per_m` is weighed at its list price.

Of 775 textbook builds under 80 random quotes, 221 became cheaper, by up to 11%, and 5 dearer, by up to 2.9%. Why those five did was not traced.
The first version also refused 11 that had been built: the switch that was now cheapest lacked a shuffle, and no other was tried. Other models now are, so none is lost and 11 more are built.
On `benchmarks/16k-parts.yaml`, which has no discounts, pricing took 0.69 and 0.67 ms, in turn with 0.65 and 0.76 ms before.

These passes were later replaced by [a search](../tender.md), which also weighs `price_per_m` with its terms.

Test: `tests/fabric/test_terms.py`.
