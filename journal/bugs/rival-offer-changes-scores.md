# A rival's offer changes a wiring's scores

Kind: wrong answer. Status: fixed.

Found in a review of causes. Adding an offer with a 400G NIC raised another offer's `host_gbps` from 200 to 400, and so changed the screen of its wirings with two NICs a GPU. In the same way, a shared switch kept the `cages` that the shared modules gave it, whatever modules an offer added.

Cause: Defaults were worked out once for the whole campaign, and then counted as stated.

Fix: [Each offer works out its own](../stated-and-derived.md). Campaigns that were stored with one host link keep it.

Test: `test_an_offer_is_the_file_with_its_parts_alone_whatever_its_rivals` in `tests/campaign/test_variants.py`.

Cost: A stored campaign lacks `cluster.host_gbps` if it is unstated and differs by offer.
