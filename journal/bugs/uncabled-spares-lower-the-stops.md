# Spare GPUs with no cable take a share of the failures

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages. A proposal cabled only the 64 GPUs of each rack of 72 that the job uses. It was said to stop 7.0 times a year,
where its 512 links and 4 switches give 7.9. That favoured it over wirings that cable every GPU.

Cause: the jobs' share of the failures was taken over all GPUs. Fix: it is taken over those that have cables. No score changes, and it costs nothing.

The test is in `tests/report/test_pick.py`.
