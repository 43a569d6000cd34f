# A campaign with a damaged batch or input stays running for ever

Kind: hang. Status: fixed.

Found in tests of clients' histories. Its breeder was started again 105 times in 35 s, and its status said nothing.

`Damaged` ended the breeder's epoch like any other error, and nothing recorded why.

Whoever meets the damage fails the campaign, frees it of its owner and writes the reason in its notes (`log/damage.py`).
A status gives that reason in place of a 500, also after an `extend`. The log stands in for a damaged summary.

The tests are in `tests/service/core/test_damage.py`, and the simulation damages inputs. The notes have a new field, which 0.4.0 ignores.
