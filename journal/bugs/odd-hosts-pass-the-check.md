# Some hosts that cannot work pass the checks

Kind: crash. Status: fixed.

Found by a review of the [check of addresses](impossible-host-spoils-every-folder.md). `cluster init` took `xn--a.example`, which does not decode, and `-`. It also took `[0::0]`, though it refused `[::]`.
A server's URL with the first of these raised an error of the HTTP library. One with `a..example`, or with a part of over 63 letters, passed the client's check, though Python cannot look it up.

Cause: Names were encoded but never decoded, as the HTTP libraries do. The address that stands for all of a machine's was compared as text. The client only asked whether a URL has a host.

Fix: A node's name with `xn--` must decode in both libraries, and no name may begin with a hyphen. Every spelling of that address is refused. The client refuses a host that it cannot decode or encode.

A first try asked only the nodes' library. That takes `xn--ls8h.example`, which the clients' refuses, so every command would have refused the cluster's `client.env`.

Test: `tests/cli/test_creating_a_cluster.py` and `tests/cli/test_server_urls.py`.

Cost: None.
