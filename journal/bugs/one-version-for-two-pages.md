# Two servers give one version to different pages

Kind: wrong answer. Status: fixed.

Found in tests of clients. It was seen by reading, and shown only in a test: two pages with one status and front had the same version and different marks.
Behind a load balancer, a browser would have patched its marks with slices of another server's. A server could also keep the older page.

Cause: The version was a digest of some of the page's sources. It left out the contenders, which are read last.

Fix: The version is a digest of the page itself. Whether to make the page again is decided by its sources, the contenders included.

The test is in `tests/service/web/test_polls.py`. Cost: Each refresh of a watched page hashes the results that it has read, and each new page is hashed.
