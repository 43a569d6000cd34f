# In a small full store, cancelling many campaigns used up the reserve, and `cancel` got 507

Kind: broken promise. Status: fixed.

Found in tests of stress. With a quota of 16 MiB and 90 running campaigns, 41 and 52 of the cancels were refused in two runs.

Cause: Every cancelled campaign was repacked, indexed and summarised at once, and the store keeps the replaced batches for up to 20 s.

Fix: Campaigns that do not fit together [take turns](repacking-takes-turns-by-the-quota-alone.md). One that a user is archiving goes at once, which its owner learns from the heartbeats. None of 90 cancels is now refused.
Waiting until there is room was the other choice. But a campaign that has not been repacked cannot be archived once all writes stop, so repacking must not be put off for good.

Test: `test_beyond_the_quota_cancelled_campaigns_take_turns_unless_they_are_archived` in `tests/service/core/test_full_store.py`.

Cost: those 90 campaigns take minutes to be repacked. Their [summaries do not wait](waiting-campaign-cannot-be-archived.md). Heartbeats gain `to_archive`.
