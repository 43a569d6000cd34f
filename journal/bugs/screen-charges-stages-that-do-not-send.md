# The screen charges a pipeline stage for traffic that the others do not send

Kind: wrong answer. Status: fixed. Smaller gaps [are open](stages-disagree-side-by-side.md).

Found in tests of advice and of scores. With eight stages and two micro-batches, a wiring screened at 11.41 ms against a final 5.91 ms, and was never re-checked. The pick trained 20% dearer.
A case made for it, with 24 stages and one micro-batch, was 3.3 times too slow.

There were three causes. We had guessed only the first, which is under half of the test's case.

| Cause | Fix | That case, ms |
| --- | --- | --- |
| A pipeline send was timed with all stages sending, however few micro-batches there were | It lies between its time alone and that, by the share of the others that hold another micro-batch | 8.90 |
| An all-reduce was timed as if every stage's messages were as large as the stage's own. The end stages, with the embeddings, had three times as much. | Both are routed alone, and what others add counts only as far as they send as much | 6.77 |
| A stage's mix alone was cut only to its parts' time with all stages sending | It is cut to their time alone | 6.58 |

The first fix by itself, as the screen's packed step over the fine one's on 1,791 random wirings of small random pipelines in the usual order.
There are m micro-batches, n sending stages, v chunks a stage and p = m v passes.

| Share of the other stages that a send meets | Least | Most | Over 1.1 | Under 0.9 |
| --- | --- | --- | --- | --- |
| All, as before | 0.75 | 2.16 | 140 | 17 |
| Those in flight: (m - 1) / (n - 1), up to 1 | 0.75 | 1.67 | 108 | 23 |
| (p - v) / (p + `pp` - 1), kept | 0.75 | 1.40 | 92 | 25 |
| The same, with each stage routed alone | 0.75 | 1.40 | 88 | 25 |
| Half of (m - 1) / (m + n - 1) | 0.73 | 1.40 | 79 | 33 |

At first one stage alone stood for all. On 750 new wirings that made one 41% too fast, since another stage's own route was the slow one. With fewer micro-batches than stages, each is now routed alone.
With all the fixes, those 750 went from a range of 0.78 to 2.06 to one of 0.78 to 1.36, and the mean error from 3.2 to 2.4%.

Shorter sends exposed an old fault: faster GPUs lengthened a tested step by 1.6%. Side by side, the last stage's mix was credited with its lead over the first, which shrinks with the computation.
Only the first stage's mix now waits for the others'. We first blamed dovetailing, wrongly.

A fourth cause made a case 31% too slow. With no `pp_overlap` a stage computes and sends in turn, yet the others counted as always sending. They now count by the share of their time that sends fill, which leaves 8%.
With that share found in one round and not three, it was 14%. Of 600 other random jobs, one went from 23 to 9% too slow, and no other moved by over 2 points.

The case that was left 44% too slow had [other causes](stages-disagree-side-by-side.md#too-slow).

Test: `tests/attack/test_few_micro_batches.py`.

Cost: two more small loads a job, or one a stage with few micro-batches. On a shared machine, screens of textbook builds of teams 01, 02, 03 and 10 took 6.9, 9.8, 13.6 and 83 ms before.
They took 6.9, 8.7, 13.3 and 81 ms after, measured before each stage was routed alone.
