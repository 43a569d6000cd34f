# "How firm is it?" could change the knee in a case that slows all wirings alike

Kind: wrong answer. Status: fixed.

Found in tests of scores, by reading the code just after the knee began to allow for errors. It was shown in the library, and not through a command.
Of two wirings 0.7% apart with errors of 0.3%, the cheaper is the knee. A case that doubled both steps made the dearer one the knee, and the report said that it would then be better.

Cause: a case moved each saved step time, but left its error in seconds. So a slower step seemed more exact, and a faster one less.

Fix: the error moves with the step, both for the wirings that are screened again and for the rest.

Test: `test_a_case_that_moves_all_steps_alike_keeps_the_knee` in `tests/report/test_firmness.py`.

Cost: none.
