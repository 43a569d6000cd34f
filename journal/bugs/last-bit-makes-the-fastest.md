# A step's last bit makes a dearer equal the fastest

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The shortlist's `fastest` cost 279,360 at 0.21482841779404835 s, beside a wiring of 152,720 at 0.21482841779404838 s. Fine and final fronts had such members too.

Cause: A re-check sums its times in an order that depends on the wiring, and saved the raw sum. Fronts, `worthwhile` and the shortlist compare exactly.

Fix: Fine and final results are saved with ten digits of step time, ten decimals of resilience, and twelve of the worst failure's slowdown (`simulate/rounding.py`). Two equal wirings can still fall on both sides of a rounding step, about once in a million pairs for each unit of last-place error.

Not chosen: A tolerance in the comparisons. It is not transitive, and the front is computed in the readers, the breeder and both checkers, which would all have to agree on it. Rounding where a score is made leaves all of them exact.
Earlier releases' results keep their bits, and no order is advised on those.

Test: `test_the_last_bits_of_a_score_put_no_dearer_equal_on_a_front` in `tests/report/test_equals.py`, with and without phases. Cost: about a microsecond a re-check.
