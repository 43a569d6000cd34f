# A vendor's list with crossed planes was exported as crossed, and scored as swapped

Kind: a wrong answer. Status: fixed.

Found by a model that tested the importers and exports. Half of the hosts had `p0` in the second plane. `score` said to swap them and scored the swapped wiring. The vendor's mended list had the same key, so every later export of that key had the first list's crossed ports, with no word of swapping. Stock NCCL cannot connect that fabric.

Cause: the import only wrote a note, and a saved result's exports left the list's notes out.

Fix: the import swaps the ports in the list that it stores, so every export shows what was scored, for all GPUs and not only the 24 that the note names. Each export repeats the note. Lists that 0.8.0 stored stay crossed, and get that note too.

Test: `test_ports_that_must_be_swapped_are_exported_as_they_are_scored`, in `tests/report/test_exported_parts.py`.

The fix made a bug, which a second tester found before it was released. A rightly cabled host whose ports were numbered one higher had all 16 cables crossed, since every host's ports were ordered by the usual `nics`. 0.8.0 had only given false advice there. A host's own `other_nics` now order its ports.
