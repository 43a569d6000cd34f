# A stored cable list with a speed such as `1_600` does not open after the upgrade

Kind: broken promise. Status: fixed.

0.4.0 scored cable lists whose speeds are written `1_600`, `+400` or in full-width digits. After the upgrade, `export` of such a
saved result exits 2 with "gbps is '4_00'; give a speed such as 400".

Found in tests of the operator's tools, in unreleased code, on a node that was upgraded from 0.4.0. Fourteen lists in other spellings gave
the same bills as before, and these were the only differences among 295 spellings that 0.4.0 accepts.

0.4.0 read a bare number with `float`. `_stored_gbps` in `fabric/cable_list.py` reads it with `_BARE` of `fabric/cable_speeds.py`, which is narrower.

The test is `tests/importing/test_stored_speeds.py`.

Stored lists keep these speeds since the fix, and the test passes.
