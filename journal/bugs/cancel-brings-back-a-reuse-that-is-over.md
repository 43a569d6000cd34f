# A cancel brings back a reuse that was over

Kind: wrong answer. Status: fixed.

Found in tests of the core, by reading. A new quote was cancelled just as its breeder wrote the notes that end its first phase. Its status said that all was
reused, and then for good that it had stopped before that. The earlier campaign could be deleted in between.

Cause: The owner remembers notes only once it hears that they have landed, and a cancel ends that wait, as a timeout does. Repacking then wrote what it remembered over them.

Fix: Repacking starts from the newer of the stored notes and the remembered ones, and its last commit is guarded on the stored ones.

Test: `tests/service/core/test_late_writes.py`. It was shown only in the simulation.

Cost: Repacking begins again if notes land during it.
