# A finished campaign that is damaged on every node is listed as done

Kind: broken promise. Status: fixed.

Found by the author of the comparison of stores. A list reads only a finished campaign's notes, so it said `done` until
somebody read the damaged record. Nodes had found it long before, and only logged it.

A node that finds a batch or an input damaged on every voter fails its campaign, as a reader would. It does nothing while a
voter is silent, since that one may have it whole. A damaged cable list or index still waits for a reader: the key of a
list looks like that of a summary, for which the log can stand in.

It costs one read a pass for each such campaign. The test is in `tests/service/node/test_audit.py`.
