# Thousands of families overfilled a campaign's notes

Kind: hang. Status: fixed.

Found by a benchmark whose invented proposals had hundreds of link speeds. Campaigns stopped at about 50,000 results, and their servers crashed and restarted.
No real search has come near it: the benchmark's ten list 39 to 383 families.

Cause: The notes listed every family tried. They are written under a guard on their last value, so from 512 KiB on no commit could hold them, not even the one that ends a campaign as `failed`.

Fix: The notes list the first 1,000 families and open families.

Test: `tests/service/core/test_overload.py`.

Cost: A search with more families lists those with the most members on its front.
