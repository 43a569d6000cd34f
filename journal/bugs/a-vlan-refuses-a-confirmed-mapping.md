# A VLAN of 100 had a confirmed mapping refused

Kind: broken promise. Status: fixed before it was released.

Found by the tester of [the fix that caused it](lower-speed-in-a-column-is-not-asked.md). A sound sheet with a column such as `VLAN` of 100 or `Distance (m)` of 50 was refused under the mapping that 0.6.0 had written for it.

Cause: Any column whose numbers were all usual speeds was taken for one of speeds.

Fix: A title with a unit of length, money or percent rules that out. Under a confirmed mapping, a title that says nothing of speed counts only if some number is at least half its row's speed.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A first import still asks about a VLAN of 100, and so does [the first reading under a mapping with a digest of 0.6.0](old-mapping-hides-a-slower-part.md). Only a list of words could tell it from a speed under a title in another language, and a question costs less than a wrong score.
