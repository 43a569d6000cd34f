# A served campaign's report advised commands for a folder that did not exist

Kind: advice that fails. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. `fabricsearch whatif .` failed with "store.sqlite cannot be written".

Cause: The templates named every campaign by a dot. `whatif` had been mended, but `export` and `explain` had not.

Fix: Each command in a report names the campaign as the command that wrote the report did.

Test: `test_each_command_in_a_served_campaign_s_report_works`, in `tests/service/web/test_places.py`.

Cost: None.
