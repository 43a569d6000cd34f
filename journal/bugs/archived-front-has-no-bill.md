# An archived campaign refused the bill of wirings that it still recommended

Kind: broken promise. Status: fixed.

Found in tests of clients: 409 for 8 of 59 members of an archived campaign's fine front.

Cause: The bill and the exports tried the stages in turn. The first stage whose result had been dropped raised, so the later ones were never tried.

Fix: `Readers.lookup_first` looks through all the stages, and says "archived" only if none has the key.

Comparing the sources also showed that `marked("final")` differed between the service and the files for a finalist that a user had proposed at
another stage. Both now call `marked_finals`.

Test: `tests/cli/test_every_source.py`.

Cost: None.
