# Some sound files that 0.4.0 read are refused until a mapping answers a question

Kind: broken promise. Status: open.

Found by the second tester of vendors' files. Each refusal names the line of a mapping, and none gives a wrong wiring.

- A file with no speeds has a remark that names another beside the right one: `400G links (100G per lane)`.
- A column tells two parallel cables apart, as `Tray 1` and `Tray 2` do, or `link 1 of 2`.
- Spines with a name such as `backbone1` call their ports `Ethernet1`, and the leaves call theirs `swp1`.

Cause: each has the shape of a file that would be misread: slower uplinks, a second phase, a tier of patch panels. No fix was tried.
Test: `test_a_sound_file_needs_no_mapping`.
