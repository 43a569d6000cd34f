# A long `score` gives up at once when its server fails

Kind: broken promise. Status: fixed.

Found in tests of the fixes to requests, which killed the server in a long evaluation. The client gave up before the server had restarted.

The cause: `score` had just been given the 20 s of other commands, counted from its start and renewed only after 40 s of work. So an evaluation that
failed between the two had none left. The fix: patience counts from the first failure. The cost is that a command gives up later by the time that its
first attempt took.

The test is in `tests/service/api/test_once.py`.
