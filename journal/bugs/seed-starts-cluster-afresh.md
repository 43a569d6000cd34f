# A restored cluster's seed started it afresh, and the nodes that held the results gave them up

Kind: loss. Status: fixed.

Found in tests of the operator's tools. 1,121 of 1,395 results were gone.

Cause: As in [grown-node-founds-again.md](grown-node-founds-again.md), with a seed from the safe copy of the operator's folder.

Fix: The same. Besides, any command that reaches the cluster deletes the seeds in the operator's folder. At first only the sound
nodes refused, and the first went on serving old data alone; so it was made to exit.

Test: `tests/service/node/test_outages.py`.
