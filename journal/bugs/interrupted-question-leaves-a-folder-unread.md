# A `shortlist` that is interrupted leaves a finished run unreadable

Kind: broken promise. Status: fixed.

Found in testing. After Ctrl-C or `kill -9` while a later question wrote the folder's files, every command refused the folder as unfinished, until `run` was given its campaign file again.
A second reading got the same refusal while the files were being written. Nothing was lost, since the store had it all.

Cause: the files are marked as unfinished while they are replaced, which only `run` could undo. That suited `run`, but `shortlist` looks like a command that only reads.

The fix: a question's rewriting has a mark of its own. A reader that meets it waits for the lock, and writes the files itself if the mark is still there.
A question whose folder is written by another meanwhile is asked again. `report.html` is also written again if a later question moves the campaign's own pick.

Tests: `test_a_question_that_is_ended_while_it_writes_leaves_a_folder_that_reads` and `test_the_report_follows_a_pick_that_a_later_question_moves` in `tests/cli/test_questions.py`.
