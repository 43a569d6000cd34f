# A long catalogue holds the breeder in its first step for minutes

Kind: a hang. Status: open.

Found by a model that tested 0.8.0's stated limits. With 64 switches, 18 NICs and six speeds, a campaign of 4,608 GPUs stayed queued for 322 s while its breeder took over 5 GB. With 69,120 GPUs it reached 14 GB.

Cause: `Survey.listed` builds and sorts every plain and aligned wiring inside the first proposal, though only 8,000 are owed. Every copy and successor builds that list again.

Such a campaign no longer [loops](killed-planner-fails-its-campaign.md): it fails once the step has taken 300 s. Left to try: draw the list lazily, up to a bound, and check that short catalogues' searches keep their order.

Test: `tests/search/test_long_catalogues.py` is expected to fail.
