# One node's reset clock keeps the whole cluster down after a loss of power

Kind: hang. Status: fixed.

Found in tests of the nodes. One of three came back with its clock two years behind. It refused every certificate, its own too, and told the operator to check its folder. The other two waited for it.

Cause: Certificates were valid from a year before they were made, and every failure to connect got one message.

Fix: They are valid from 1960 to 9999. Their dates protected nothing, since keys are withdrawn by serial number. A node that refuses a certificate for its dates says so, and names its clock.
Certificates made by 0.6.0 or earlier keep their dates until a restore: etcd has no setting to ignore them, and only the operator's folder can sign others.

The other use of a clock was in `backup`, which held a partial file's time against its own clock, though the file may be on another machine. It now takes the time of its own new file.

Cost: None.

Test: `tests/service/node/test_clocks.py`, and `test_the_next_backup_clears_what_a_killed_one_of_any_name_left` in `test_backups.py`.
