# Patch panels between hosts and leaves are bought as a tier

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. Hosts' cables that passed through panels called `zd1` made
three tiers.

The cause: only switches above the first tier were checked for being panels.

The fix: a device below switches that are called leaf must be named like a switch. One above them must be, or have ports
like theirs.

The test is the files in `tests/importing/corpus/asides.py`. The second rule mends
the fix for [spines by another name](spines-by-another-name-refused.md), which let a full tier of panels pass. Both rest
on the word leaf.
