# A list that is sent before the front has loaded fails

Kind: crash. Status: fixed.

Found by pressing "Score it" as soon as a campaign's page opened. The form said `Cannot read properties of undefined (reading 'key')`, and nothing was scored.

Cause: It scores until the result's stage is the one shown. With no result and no stage yet, the two were equal.

Fix: It scores at least once.

Test: `test_a_list_can_be_sent_before_the_front_has_loaded` in `tests/service/web/test_sheets.py`.
