# One empty seed gave a restored cluster whose nodes held different stores

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools. One node answered 404 for a campaign that the others had.

Cause: An empty seed meant an empty cluster, and nothing recorded what it should be.

Fix: The plan has the seed's SHA-256. A node with another seed says so, and fetches the store once the others have formed. A first
version exited instead, which kept the others from forming. The cost is reading the seed once.

Test: `tests/service/node/test_members.py`.
