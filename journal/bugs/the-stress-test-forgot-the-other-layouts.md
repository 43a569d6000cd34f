# The stress test credited the other routing with resilience that it does not give

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. For a job with two layouts, `explain --stress` said that spraying raises resilience from 0.530 to 0.916. A campaign that sprays gives 0.530.

Cause: the other routing's evaluator was made from the chosen layout alone. It measured resilience against that layout's own ideal step, and could not choose another layout.

Fix: it is made from the whole campaign, and chooses its own layout.

Test: `test_the_stress_test_tells_what_a_campaign_with_the_other_routing_scores` in `tests/simulate/test_no_special_layout.py`.

Cost: the stress test screens each layout once more. No saved score changes.
