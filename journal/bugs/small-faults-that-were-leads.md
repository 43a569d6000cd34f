# Five small faults that were first only suspected

Kind: broken promise. Status: fixed.

The first checks noted each as a lead. They were mended along with larger bugs.

| It showed as | Cause | Now | Test |
| --- | --- | --- | --- |
| `results FOLDER --after` a future position exited with 0, where the service refuses | A folder's reader did not compare it with the last | It exits with 2 | `test_a_position_in_the_future_is_refused` in `tests/cli/test_run_folders.py` |
| `cluster replace` without `ca.key` would remove the node, and then fail | The key was needed only for the new node's folder | It is looked for first | `test_no_name_is_given_twice_from_one_folder_or_from_an_old_copy` in `tests/service/node/test_members.py` |
| Some answers of 400 and 417 were plain text | aiohttp gave them by itself | They are JSON | `test_what_is_not_http_gets_json_and_no_secret_is_logged` in `tests/service/api/test_exhaustion.py` |
| After a failed write, `run` printed its worker's "no connection" as the cause | It showed the last line of a log that both processes share | It shows the last line of the one that ended | None |
| A dense job with an uncabled GPU was told of its "expert traffic" | One sentence served every relay | It says "some traffic" | None |

Cost: None.
