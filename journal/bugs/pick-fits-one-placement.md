# The pick fits one exact placement

Kind: wrong answer. Status: fixed.

Found by planning an order for 9,216 GB300s. With one tray out in every eighth rack the pick's job slowed by 15%, and a second seed's by 103%.
Two other picks were unjoined islands, on which the job then had no route.

Cause: Scores moved only whole servers, and only with a weight of 0.1. Fix: A drained placement has a weight of 0.45 in every stage, and a
wiring on which hosts cannot stand in for each other is refused.

The tests are in `tests/simulate/test_hosts_out.py`. A screen takes about 5% longer. [The drained placement](../drained-placement.md) has the
design and the trials.
