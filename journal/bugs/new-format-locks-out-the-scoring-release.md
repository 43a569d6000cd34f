# Once this release had written a campaign of 0.6.0, no release could rescore it

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. After an upgrade, `archive` wrote a campaign of 0.6.0, and so did repeating its interrupted `run`. For `audit --rescore`, each release then said to use the other.

Cause: [Raising the format](old-release-misreads-new-files.md) raised it for all files, whatever they held.

Fix: A campaign that an earlier simulator scored is written in format 2, which holds all of it. The real 0.6.0 then rescored both the folder and the archive.

Test: `test_an_old_campaigns_files_stay_open_to_the_release_that_can_rescore_it` in `tests/fixtures/test_old_archives.py`. It also requires the input to be written as it was, since 0.6.0 would call a new field damage.

Cost: none.
