# A slower part beside a stated speed is not noticed

Kind: wrong answer. Status: fixed.

Found with uplinks whose `Speed` was 400G and whose `Part` was `200G AOC`. They were read at 400G with no question, though under most other titles it was asked.

Cause: Columns whose titles suggest labels were not searched for speeds.

Fix: They are.

Test: `test_a_part_that_is_slower_than_its_rows_speed_is_asked_about` in `tests/importing/test_mappings.py`.
