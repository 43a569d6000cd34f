# A dump's switches of one name became one

Kind: refused input. Status: fixed.

Noted in tests of files. Two switches of different models had one host name. The dump was refused for a port that is used twice.

Cause: Namesakes were looked for among whole descriptions, while a name is only a part of one, in any case.

Fix: They are looked for among the names, and go by their GUIDs.

Test: `test_a_dumps_switches_of_one_name_stay_two` in `tests/importing/test_unread_text.py`.

Cost: None.
