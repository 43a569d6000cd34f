# An extended campaign says `settled` while it runs, or once it is cancelled

Kind: wrong answer. Status: fixed.

Found in tests of the search. Just after `extend`, a status had the state `running` and the verdict `settled`: for 2 s at 30,000 evaluations, and for longer with a longer log.
If it was cancelled in that time, it kept the verdict. A script that extends and then waits for `settled` would stop at once.

Cause: the verdict is in the breeder's notes, and `extend` changes only the control record. The earlier end's notes stand until a new breeder has read the log.

Fix: a status gives `moving` for such notes unless the state is `done`, as a breeder does before its end. Campaigns of older simulators keep their stored verdicts.

The same check saw a cancelled campaign's `export --json` say `"settled": true`. That repeats, but it is the pick that is settled, among the wirings that were found. A `done` campaign with as few says the same.
The text adds "Do not trust this yet", and the JSON of a pick has nothing on the search. The manual said only "Buy on a settled pick", and now says to check the status too.

Test: `test_an_extension_is_not_settled_before_its_own_end` in `tests/service/core/test_tried.py`.

Cost: none.
