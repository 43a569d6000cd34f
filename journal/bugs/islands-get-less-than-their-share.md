# An undivided search gives its islands 7% of its first thousand proposals

Kind: a weaker search. Status: open.

Found by a model that read every check which had changed since 0.7.0. A test asked for over 100 of 1,000 proposals, and was changed to over 120 of 1,500 when it failed. With the first figures a lone proposer gives 71, and the last of 16 copies passes.

The commit blamed chance in the first draws. A share of a tenth would give 71 or fewer about once in a thousand runs, so chance is unlikely to be all of it. The cause has not been traced.

Test: `test_a_proposer_and_each_of_its_copies_give_the_islands_their_share`, whose first case is expected to fail.
