# A slow pick stands beside a dearer finalist called cheapest

Kind: broken promise. Status: fixed.

Found in the project's own journal and documents. With cheap GPUs the pick took 1.6 times the fastest step at 88,800, and
`cheapest` cost 492,400.

Cause: The pick came from the whole front, and the roles only from wirings within 1.25 times the fastest. Fix: The least training
cost wins however slow it is. The report says how much slower, and the roles are chosen among all that are no slower than the
pick.

The test is in `tests/report/test_pick.py`. Cost: A finalist can take over 1.25 times the fastest step.
