# A campaign of 0.7.0 lost its meaning if its offers' NICs differed

Kind: a wrong answer. Status: fixed.

The property test of futures without a record showed it, while the record was being written.

Cause: `migrated` knows a stored campaign by the fields that every release writes, and `host_gbps` was among them. But since 0.7.0 it is left out if its default differs by offer.
Such a campaign was read as a new file, with today's defaults for NCCL's latency, the gradients' schedule and failover, in place of what 0.7.0 assumed.

Fix: `host_gbps` is no longer needed to tell a stored campaign.

Test: `test_offers_with_unlike_host_links_keep_what_0_7_0_assumed` in `tests/campaign/test_stated.py`.

Cost: none.
