# A mapping of 0.6.0 can hide a slower part or fewer lanes

Kind: wrong answer. Status: fixed.

Found in tests of [the fix for new mappings](questions-vanish-from-a-mapping.md). A sheet says 400G, and its `Part number` names a 200G cable. If 0.6.0 imported it with no campaign, it was still scored at 400G unasked.
So was one with a `num_lanes` of 2, or with only bare numbers under half the speed beneath an unknown title.

Cause: 0.6.0 wrote such labels under `skip_columns` by itself, just as it wrote a user's answer. And a confirmed mapping is applied with no list of words.

It also wrote `gbps` by itself if only one speed fitted the catalogue, and overlooked some text that spoke of another.

Tried: Doubting every skipped label of every mapping would refuse the answers that users give, and doubting every number [refused sound files](a-vlan-refuses-a-confirmed-mapping.md) for good.
An upgrade step, `file: old`, helped only those who read it.

Fix: A mapping now shows its age, since a new digest begins with `v2-`. Under an older one, the skipped columns that 0.6.0 would have taken for labels are `labels`, and signs of a lower speed are asked about as in a new file.
Its `gbps` are asked about if the file mentions a lower speed. A file with no such sign reads as before. The answer comes with the new digest, so it is asked once.
A new key would have done as well, but the page's form would have shown it. A mapping with no `file` is the user's own, and its answers hold.

Test: `tests/importing/test_unasked_answers.py`. We also had 0.6.0 write 1,086 mappings for 580 of the tests' files, with and without a campaign.
967 give the same key as before, 85 were refused already, and 34 now raise a question. Every one of those files has a lower speed or lanes in it, or a VLAN that could be a speed, and gives the same key once it is confirmed.

Cost: Nothing tells a guess of 0.6.0 from an answer, so a question about a label or about `gbps` may be put a second time. A column of numbers that could be speeds raises one too, as in a first import.
0.6.0 takes every new mapping for one of another revision.
