# Traffic within servers is booked as computation

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. Compute was 0.895 s where the FLOPs take 0.557 s, under words that gave that traffic to
the bubble.

Cause: The part was read from passes to which tensor traffic had been added. Fix: It is read from the model's costs, and the
bubble has the rest.

The test is in `tests/report/test_findings.py`. Cost: No score changes.
