# A cluster that was restored into a full store shut its own nodes out

Kind: a hang. Status: fixed.

Found by a model that tested the operator's tools, and restored 20 MB with `--quota-mib 8`. Each node that stopped to defragment stayed out, with the advice to empty its sound disk. After the campaigns were deleted the cluster still took no writes.

Cause: a restored cluster records its first era, number 0, and a full store takes only a note of that. The running members read such notes only for eras above 0. A stopped node found the note in its own files, saw that the others had none, and took itself for a fork.

Fix: in a restored cluster the note of era 0 is read too. Its later record is then made from that note, so the two agree.

Test: the last of `tests/service/node/test_eras.py`.
