# An undivided search gives its islands 7% of its first thousand proposals

Kind: a weaker search. Status: fixed.

Found by a model that read every check which had changed since 0.7.0. A test asked for over 100 of 1,000 proposals, and was changed to over 120 of 1,500 when it failed. With the first figures a lone proposer gives 71, and the last of 16 copies passes.

The commit blamed chance in the first draws, which was wrong.

Cause: an origin's candidates are chosen 256 at a time, from at least 512. On a small cluster the islands made three tries a turn, so they lost their first 230 or so turns to the main search while their pool filled.
A copy chooses 16 at a time, and so lost few. The sweep lost its first turns likewise, and so did both after every restart.

Fix: an origin whose pool is short goes on making candidates, until it has enough or eight tries in a row fail. Its first turn therefore takes about 0.1 s.

Test: `test_a_proposer_and_each_of_its_copies_give_the_islands_their_share`.
