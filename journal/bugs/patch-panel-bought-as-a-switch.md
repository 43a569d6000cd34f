# Panels, power strips and management switches are bought

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. NetBox's front, rear and power ports, and each switch's `Ma1`, led to new
switches.

The cause: any device with over 8 links passed.

The fix: power and management rows are left out, and a device that is named or cabled unlike a switch is asked about.

The test is `patch_panels` in `tests/importing/corpus/spellings.py`, with `management`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
