# A VLAN of 100 had a confirmed mapping refused

Kind: broken promise. Status: fixed before it was released.

Found in tests of [the fix that caused it](lower-speed-in-a-column-is-not-asked.md). A sound sheet with a column such as `VLAN` of 100 or `Distance (m)` of 50 was refused under the mapping that 0.6.0 had written for it.

Cause: Any column whose numbers were all usual speeds was taken for one of speeds.

Fix: A title with a unit of length, money or percent rules that out. Under a confirmed mapping, a title that says nothing of speed counts only if some number is at least half its row's speed.

It came back once [0.6.0's mappings were doubted](old-mapping-hides-a-slower-part.md), as that fix's tests found with a mapping that 0.6.0 wrote. The test missed it, since its mapping had no digest.
Now it has one. A title with `VLAN` or `position` is no speed's, and a width of `4x` throughout refuses no confirmed mapping.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A first import still asks about a 100 under any other title, and so does [the first reading under a mapping with a digest of 0.6.0](old-mapping-hides-a-slower-part.md). Only a list of words could tell it from a speed under a title in another language, and a question costs less than a wrong score.
