# A JSON design passed the mapping that should have blocked it

Kind: broken promise. Status: fixed.

Found in tests of answers. `{"design": TEXT}` was scored, as unchecked, though the mapping beside it had other counts. Any JSON list ignored `confirmed: false` there.

Cause: Only the counts were taken from that mapping, and only for a list that was given as an object.

Fix: A list's text is treated as that object, and an unconfirmed mapping blocks both.

Test: `test_the_mapping_beside_a_json_file_can_block_it` in `tests/importing/test_unread_text.py`.

Cost: None.
