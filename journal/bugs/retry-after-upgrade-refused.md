# A submission that was retried after an upgrade got 409

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Every `Idempotency-Key` from before the upgrade was "used for a different campaign", so a caller that had
lost its answer could not learn the ID.

Cause: The stored digest was of the parsed campaign, so it followed the order of the model's fields, its presets and its derived defaults. The file was
also checked before the key was looked up, so a newly refused file would have got 422.

Fix: The digest has a version, and is of the file's values as sent, with sorted keys. The key is looked up first. For an older digest, the file's values are
laid over the stored input, which must not change, and the file must not leave out a limit, a GPU price or a section that the input has. The 409 now names the campaign.
Working the old digests out again was rejected: it needs each release's presets and derived fields, and any slip gives the 409 back.

What an older key cannot show: a retry that only [omits some fields with a default](old-key-misses-an-omitted-field.md), or changes only its measurements, gets the first campaign. The Python client
fits measurements and reads a `config.json` itself, so across releases it can send other values for one file; that gets the 409 with the ID.

Test: `tests/fixtures/test_old_submissions.py`, on stores that 0.3.0, 0.4.0, 0.5.0 and 0.6.0 wrote, with their examples, presets and a fitted campaign.

Cost: A submission with a key has its YAML read twice, and takes one more read of the store.
