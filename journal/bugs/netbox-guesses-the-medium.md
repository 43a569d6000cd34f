# The NetBox export called single-mode fibre multimode

Kind: a wrong answer. Status: fixed.

Found by a model that tested 0.8.0 as a buyer would. With `medium: OS2` and optics that reach 100 m, every cable had the type `mmf`. Installers pull the fibre that this file names.

Cause: only the words `aoc`, `mmf` and `smf` were known, and anything else went by its reach, which does not tell the medium.

Fix: the grades and the usual words are read, as whole words. If a name states no type, or two, the type is blank and a note says how to have it filled in. Copper is active or passive as its name says, and only otherwise by its power. NetBox's `CableTypeChoices` has each of these types, and the field is optional.

Test: the first two of `tests/report/test_exported_parts.py`. Cost: a cable that is only called `optic` now has no type, where it had a guess.
