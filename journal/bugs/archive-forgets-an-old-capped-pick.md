# The archive of a campaign of 0.8.0 forgot its capped pick

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of the fixes to futures. The file picked a wiring that was 20% slower. The old copy was given a digest of today's form, with a limit that no question has. It now keeps the digest of 0.8.0. It has no test in the suite, since no fixture has such a copy.
