# An outage made a dead leaf milder than one of its cables

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. On four planes, traffic within a leaf was 33% slower with that leaf down. It was 100% slower with one of its cables down, and by the scores.

Cause: an outage gave a dead port no speed. Where both ends had lost it, the position counted as one that never existed, and the message was shared evenly among the rest.

Fix: a dead port keeps its speed, with no leaf, and so passes its share to the next. Only a position that no GPU has left is dropped.

Test: `test_a_port_that_both_ends_have_lost_passes_its_share_to_the_next` in `tests/simulate/test_one_failure.py`. It costs nothing.
