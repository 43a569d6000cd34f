# On a full disk, one `shortlist` made a finished run unreadable

Kind: a broken promise. Status: fixed.

Found by a model that left 400 kB free under a run's folder. A question scored a few wirings and could not write the files again. From then on even `status` failed with "No space left on device", until there was room.

Cause: the files were replaced one by one under a status that makes every reader finish the job first.

Fix: no file is replaced until all the new ones are written. If that fails, the earlier status is put back, and the folder reads as it did. The new scores stay in its store, and the next command that writes the files adds them.

Test: the last of `tests/cli/test_destinations.py`. Cost: while they are written, all of the files need room twice, where only the largest did.
