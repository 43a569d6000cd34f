# Where unlike rounds of neighbouring stages meet, the screen is far too fast

Kind: wrong answer. Status: open.

Found in tests of scores, with `fsdp` or `cp`. On textbook builds of 256 GPUs we found 0.82 to 1.20 times.

We traced some 35 builds, by setting each collective's time in the screen beside the fine stage's time for it alone. In none did the fine stage look wrong.
The screen had five mistakes that are mended, besides [one of its own file](stages-that-straddle-servers.md):

| Cause | Fix |
| --- | --- |
| With `pp` before `dp`, the early all-reduce did not hold up the last passes' sends | It does |
| A lane's pace is that of whole servers. A send that never left its server was charged the NIC time of another stage there. | Such a stage has only its time on the scale-up links |
| The mix has the largest stage's sizes. A stage with little or no all-reduce got a floor of the largest one's. | A stage's mix takes no longer than its own parts in turn |
| Stages were taken to meet for the share of the step that they spend in passes, even with one micro-batch, when they never do | They never do then. Side by side, a stage's own pass is left out of the count. |
| Every stage counted as sending for as long as the heaviest, and stages that send nothing thinned the crowd | Each counts by its bytes, among those that send |

On 1,800 small textbook builds with random pipelines, half in each order and a third on servers of 36:

| Fine step over the screen's | Before the last four fixes and that of the other file | After |
| --- | --- | --- |
| Least | 0.69 | 0.81 |
| Under 0.976, so that the screen may hide a good wiring | 228 | 97 |
| Over 1.09 | 21 | 30 |
| Most | 1.37 | 1.37 |

On eight textbook builds for each example and benchmark campaign, the extremes moved by at most 0.007.

[Two more causes](../where-the-stages-differed.md) are mended. Side by side, the screen charged each send as if all stages sent at once, so that team 02's best wirings were never re-checked.
And the fine stage made a pass's laps in one burst.

Then, with `fsdp` on stages that straddle servers unevenly, the screen was up to 27% too fast. Of 400 random builds, two were over 12% too fast.
We had blamed one stage's round meeting another round of its neighbour's, but a job with a single round is 22% off. The main cause is the rule that a message waits
for no more of a neighbour's than that one's size. In the passes a neighbour with smaller messages sends its next at once, so it takes its share of a link for longer.
How much longer depends on its own pace. We tried fixed sizes for its messages, between their own and the stage's:

| The screen's step over the fine one's | Own size, as kept | The geometric mean | The stage's size |
| --- | --- | --- | --- |
| The two worst known cases | 0.73, 0.78 | 0.92, 0.86 | 1.31, 0.98 |
| The ten that changed, of 60 other such jobs among 1,400 builds | 0.83 to 1.01 | 0.87 to 1.10 | 1.00 to 1.48 |

The mean would pass the test, but makes two of the other builds 8 and 10% too slow, which is the side that hides a wiring.

We then guessed that a cure needs each set of stages routed at several sizes, and a fixed point. It needs neither. A neighbour sends one collective for each of the stage's, and while it does, both
have equal rates. A ring's steps wait for each other, so the shared link cannot catch up afterwards. With A for the stage alone, Q for the round with all messages of the stage's size,
and N for the nearest such neighbour, the stage takes at least A + (Q - A) min(1, N / Q). All three were routed already.

Of 1,600 random builds, seven moved by over 2%:

| The screen's step over the fine one's | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.74 | 0.87 | 0.89 | 0.90 | 0.93 | 0.96 | 1.07 |
| After | 0.94 | 0.99 | 1.04 | 1.00 | 1.00 | 1.00 | 1.13 |

It applies only in the passes. In an all-reduce only the first stage is routed alone, and the rule made a tested build 21% too slow.

One of the 1,600 was still 22% too fast. It has eight stages side by side on two servers, and a stage's ring meets another neighbour on each of two links. Those hold it up in turn.
Starting from J in place of A brought it to 12%, but made two others 11 and 19% too slow. We had guessed that only an event loop knows who meets whom, but loads can tell.
The stage is set beside each of its seven nearest smaller neighbours. What they add one by one, over what all add at once, counts the neighbours that it meets in turn, and N is multiplied by that.

That moved three of the 1,600: from 0.78 to 0.98, from 0.94 to 1.01, and from 0.99 to 1.01. Of 2,000 new builds on servers of 36, half of them hashed, 123 have such stages, and five moved:

| The screen's packed step over the fine one's | | | | | |
| --- | --- | --- | --- | --- | --- |
| Before | 0.83 | 0.83 | 0.84 | 0.99 | 1.09 |
| After | 0.86 | 0.89 | 0.87 | 1.07 | 1.13 |

Open: the worst of those is 14% too fast. Its step is five sixths communication, and it has three micro-batches for three stages side by side.
The screen gives a round about the mean of its times alone and with all stages sending. The fine step is twice that of each stage alone, so there the stages nearly always meet.

Such a wiring is re-checked, and its final score is the one that counts, so this wastes a re-check and changes no pick.
It can also keep a rival off the screen's front, but a question re-checks the screens and bounds that could beat its pick's re-checked score.
On small jobs that mostly wait for sends, the screen can also still be [23% too slow](#too-slow). A question's band widens to the largest such gap that its campaign has seen.

A wrong guess: to leave a stage's own pass out in the usual order too. A test of failures caught it. Only neighbours share links there, and on 100 wirings
the error with a switch down rose from 3.3 to 5.3%.

Rejected on paper: counting the other collectives' time in a pass, since it lets a step beat a shared link.

Test: `tests/attack/test_interleaved_stages.py` and `tests/attack/test_uneven_stages.py`, which has an expected failure for the rest.

Cost: A job with such stages adds up to seven small sums of loads for each. No benchmark campaign has any.

## Too slow

We had blamed a case that was 44% too slow on sends that fill a link. Zeroing each collective's time in turn showed that its sends hardly counted. That case and a new sample had four causes:

| Cause | Fix | Of 1,200 random jobs, over 10% too slow | The worst |
| --- | --- | --- | --- |
| | Before | 47 | 1.63 |
| With few micro-batches a stage waits between its chunks. Its all-reduce goes on meanwhile, but was all set against its passes. | The waits count | 34 | 1.63 |
| A collective in the passes was charged all the time of the pipeline's sends, even if those waited for other links | Sends count as far as they load its links, in its time and in the stage's floor | 20 | 1.23 |
| A lone micro-batch was charged its own sends. A stage's floor added both ways' sends in turn. | It is not. A sprayed pipeline has only the floor of all stages, which is exact there. | 17 | 1.23 |

On 1,200 others, from which only the last row's cases came, 58 became 22, and the worst went from 1.53 to 1.22. Over both samples, those over 10% too fast went from 61 to 66, and the least from 0.73 to 0.71.

What lost:

- Sends at their bytes in a step, and not at the collective's own size. It left 17 for 20, but team 09's screens became 2.0 points faster and less even. Under `ecmp` a small load adds only its mean to a peak.
- No floor for one stage under `ecmp` either. The worst became 1.18, but another job fell from 0.91 to 0.70.

Still open: the three worst are under `ecmp`, and in the one that we traced, that floor sets the step.

Tests: the last two of `tests/attack/test_few_micro_batches.py`.

Cost: one more sum of loads for each collective in the passes, with `pp_overlap`. Its time was within a shared machine's noise. On 12 front wirings each, team 09's screens went from 2.6 to 3.5% too fast and team 10's from 4.5 to 4.9%,
with no more spread. No other team's moved by 0.1%.

## With the fluid step

The screen now [runs the graph](../fluid-step.md), so it knows which stages are in a pass at once. The case that was 14% too fast is 3% too fast, and passes its test.
On 540 new random jobs the error went from 3.1 to 2.2% in root mean square, and its range from -14 to +23% to -12 to +13%, in logarithms.

Still open, in the worst cases that we traced:

- Too fast: one stage's shards meet another's all-to-alls. Two collectives of the passes have no `Meeting`, so how far they share links is a guess. That is the expected failure now.
- Too fast: under `ecmp` on a few links, the slowest of several stages is slower than any of them expects.
- Too slow: under `ecmp` with few flows, the screen agrees with pacing, which a replay undercuts by a tenth.

We then gave two collectives of the passes a `Meeting` (`experiments/meetings_in_passes`). It takes the expected failure from 11 to 7% too fast. But on 183 other random jobs with two such collectives, the error went from 2.65 to 2.73%,
the three fastest stayed at 11%, and the slowest went from 10 to 11%. That would have mended only the test, so it was not kept.
