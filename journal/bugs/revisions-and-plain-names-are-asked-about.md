# A revision, a date, a kind of port or a switch called rail stops a sound file

Kind: broken promise. Status: fixed.

Found in tests of vendors' files. Each file was read before remarks, words beside ports and panels were asked about.

Above rows with no ports, `Rev: 2`, `2. Uplinks` and `Cable schedule, 3 March 2026` were taken for quantities. `17 OSFP` was taken for a port with a status.
Switches `rail1` or `t0-1` below switches `leaf1` were taken for patch panels.

Cause: any number after punctuation counted, and the lists of harmless words lacked these. Fix: revisions, numbered headings and dates are passed over, and the words are listed.
Test: `tests/importing/test_ordinary_files.py`. Cost: a quantity that is written as `2. Uplinks`, or a tier of panels called `rail`, is missed.
[Other sound files](sound-files-need-a-mapping.md) are still asked about.
