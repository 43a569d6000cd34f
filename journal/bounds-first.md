# Bounds first

## The problem

In 0.5.0 a search's screen failed every switch of every wiring, unless the wiring was slow enough to be given up. On five campaigns,
82 to 94% of that time went to wirings that never entered a front. Most kernels were within three to ten times of their roofline,
so tuning could not bring ten campaigns from about 950,000 core-seconds to 45,000.

A wiring that is dominated at optimistic scores is dominated at its true ones. So the screen can stop there, save a `bound`, and leave
the front exactly as it would have been. [The manual](../docs/screen.md#bounds) has the steps.

## What it takes to show that a wiring is dominated

A prototype had guessed each switch's harm from the healthy loads, in 200 lines of kernels, and failed about five for each job. Its resilience was within
0.002 of the truth on 67 to 100% of wirings. It then tried the worst leaves of the three nearest rivals, which cut confirmations in vain from 70% to 21% on team 04.
A search on those quick scores alone overstated 12% of team 04's front by over 0.01, so confirming could not be left out. Confirming only at
the end saved 10 to 67% of it, but the breeder would have followed false scores.

I meant to port all that. But a bound need not be close. It need only be dominated. So I first asked, of the saved wirings in the second half of a
100 s search, what the least evidence was that the front of their time dominated. Cells are percentages.

| Team | Wirings | Enters the front | Loses servers | Healthy step alone | The first GPU's leaf | 4 or 16 more leaves, evenly spaced | Some other leaf | Only a switch with no GPUs | Needs the drained step too |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01 | 926 | 11 | 32 | 18 | 36 | 1 | 3 | 0 | 1 |
| 02 | 1,021 | 10 | 4 | 33 | 51 | 1 | 0 | 0 | 6 |
| 03 | 595 | 23 | 9 | 42 | 10 | 10 | 5 | 0 | 3 |
| 04 | 346 | 13 | 2 | 28 | 54 | 2 | 1 | 0 | 5 |
| 05 | 626 | 12 | 35 | 20 | 30 | 1 | 1 | 0 | 2 |
| 07 | 807 | 19 | 29 | 40 | 2 | 8 | 1 | 0 | 5 |
| 09 | 109 | 31 | 9 | 36 | 21 | 3 | 1 | 0 | 2 |
| 10 | 111 | 30 | 18 | 17 | 27 | 7 | 1 | 0 | 2 |

No failure, or one, settles about four fifths or more of the dominated wirings. So the steps are adaptive, and the guessing kernels were not ported. The rest are caught
by the exact search itself, which takes the leaves in an evenly spread order and is judged whenever its work has doubled.
The price is that a bound depends on the rivals that it met. Two sound bounds of one wiring may differ.

The drained jobs weigh 0.45 in the step, yet they decide only 1 to 6% of wirings. So they come after the first failure.

## Each gain by itself

Each of 71 to 149 random proposals of a frozen sample ran under every variant, in random order, after one run to fill the caches. So these are small samples,
on a busy machine. Cells are ms an evaluation, with dropped proposals. Brackets have the wirings given up for each one saved.

| | 04 | 06 | 10 |
| --- | --- | --- | --- |
| As chosen | 17.4 (0.01) | 19.0 (0.01) | 156 (0.17) |
| No bounds: whatever is not given up is screened exactly | 47.0 | 42.1 | 339 |
| Without failing the first GPU's leaf first | 20.7 | 22.2 | 163 |
| Without stopping the exact search early | 18.9 | 19.3 | 250 |
| A margin of a tenth for giving up, and not a third | 17.4 (0.02) | 19.9 (0.01) | 161 (0.19) |
| No margin | 17.7 (0.03) | 19.0 (0.01) | 154 (0.29) |
| Giving up from 5 ms of work left, and not 15 | 20.2 (0.17) | 19.2 (0.01) | 170 (0.35) |
| From 40 ms | 18.0 (0.00) | 18.9 (0.01) | 157 (0.13) |

Bounds change no score, and no front of the saved wirings. They do save wirings that 0.5.0 dropped, so a budget buys fewer proposals:
on 300 of team 04's, 222 were saved where 142 had been, and on team 01's 236 where 227 had been. What that does to a whole search's front was not measured apart.

### The margin

The prototype had gained up to a fifth from a margin of a tenth. Here it gains nothing, since a wiring that is spared now costs only a bound, and one that is
dropped must be replaced. So it stays a third, which was [measured](bugs/given-up-within-the-gap.md) before: on 88 front members of eleven campaigns, the fine stage's delay was 0.76 to 1.26
times the screen's, and that ratio varied by at most 0.27 within a campaign. Over all that two searches of 256 GPUs re-checked, it varied by up to 0.41. Yet in all 1,053 pairs in which one won
by the margin, its fine step was at most 0.5% longer than the other's, and its resilience at most 0.01 lower. Those figures predate the drained placement.

It does matter for the slowest textbook builds. Eight of team 10's were put off at the start. Against the front of 3,600 evaluations, five were then beaten, in 0.2 to 2.7 s
each. The other three promised bounds of 5 or 6 s. With a tenth, six were beaten, in at most 0.6 s.

### The exact search

A leaf's failure was rerouted for every load with all stages sending, and the mixed phase costs as much as all the others. But that phase is never slower than its parts in turn,
so it can wait, as lone stages did. Of the failures still in doubt, lone stages now go first, then the mix, and the step's floor last. No score changes.
Cells are counted ms for the failures of 40 saved screens.

| | 03 | 04 | 06 | 10 |
| --- | --- | --- | --- | --- |
| Before | 16.5 | 20.4 | 6.5 | 70.9 |
| The mix waits | 15.9 | 14.2 | 5.0 | 63.0 |
| And the floor goes last | 13.7 | 14.3 | 4.9 | 62.8 |
| And the mix after the lone stages (chosen) | 12.2 | 14.2 | 4.8 | 62.0 |
| The lone mix after them too | 13.7 | 14.3 | 4.9 | 62.2 |

Rounds that grow fourfold, and not sixteenfold, changed no count.

### Building and checking

A wiring's islands were worked out six to eight times, and its port order two or three times. With those kept, repeated pairs left out of the ports' colouring, and
oversubscription as one loop, all but routing went from 3.6, 6.2, 3.7 and 6.4 ms a proposal to 2.6, 3.5, 3.6 and 4.7, on teams 01, 03, 06 and 07. Those are single runs, and the machine's speed swung by as much.

Two counts of lost servers ran outside any allowance. One searched every doubtful leaf, though scores use only the largest loss: 0.5 to 3 ms of a slow proposal.
The other indexed all GPUs again for each suspect switch. Its two worst wirings fell from 2.2 and 0.72 s to 0.39 and 0.07 s.

## Where it stands

`python -m benchmarks.evaluator --every 4`, once, on a shared AMD EPYC machine. The samples are of searches with budgets of 100,000 and 500 tasks in flight,
which were **cut short** after 230 to 560 s. Those of teams 07 to 09 were recorded after the search had begun to compose networks, and the others before.

| Team | Evaluations sampled from | ms an evaluation | Exact screens | ms a screen | ms a bound | ms of dropped proposals |
| --- | --- | --- | --- | --- | --- | --- |
| 01 | 26,009 | 9.7 | 12% | 14 | 8.5 | 0.5 |
| 02 | 26,001 | 9.6 | 7% | 17 | 8.4 | 0.6 |
| 03 | 10,759 | 24.1 | 20% | 37 | 16.0 | 3.9 |
| 04 | 12,908 | 18.8 | 10% | 39 | 15.3 | 1.2 |
| 05 | 18,590 | 13.6 | 13% | 23 | 11.5 | 0.7 |
| 06 | 11,533 | 21.4 | 12% | 55 | 13.9 | 2.5 |
| 08 | 11,238 | 17.1 | 15% | 32 | 13.6 | 0.8 |
| The seven: target 15 | | **16.3** | | | | |
| 07 | 10,020 | 20.9 | 16% | 52 | 9.3 | 4.8 |
| 09 | 6,792 | 85.9 | 28% | 159 | 36.1 | 15 |
| 10 | 3,621 | 112.5 | 22% | 174 | 64.9 | 23 |
| The three: target 80 | | **73** | | | | |

The share of exact screens falls as a search goes on: from 11% to 4% between team 02's first and last quarters, and from 40% to 13% on team 10.
But the wirings grow less regular, so the time does not fall with it. On team 06 it doubled in the last quarter.

Outside these figures, each evaluator takes 0.07 to 0.54 s to set a campaign up, and 1.9 s for all ten. On 1,000 cores that is up to 1,900 core-seconds.

**The roofline.** On team 06, 70% of the time is in kernels, 15% in the interpreter, 6% in numpy and 2% in the key's SHA-256. An earlier estimate, at 1.5 ns a hop of eight
targets, 5 ns a pair and 2 ns a link, put an ordinary wiring's building at 1 ms, its packed loads at 0.8, its scattered ones at 1.3 and all its leaf failures at 3. With a tenth confirmed that
is about 3.5 ms, so this is within five times of it. Two thirds of an ordinary evaluation is now the bounds themselves, which are mostly healthy routing and about 3 ms of building.

**Left on the table.** Exact searches that ended as bounds took 4 to 16% of the time of failures, and the rivals' worst switches could save part of that.
The step's floor is routed before any failure needs it, which is about 3% of a slow exact search.

## The check

`python -m validation.screen.bounds` scored random bounds of the samples exactly, within a limit of time for each team. None was unsound, and each was dominated by its rivals.
Every exact screen among them equalled a user's, and no best case of a dropped wiring was worse than its screen. Dropped wirings that promised over 0.5 s were left out.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bounds | 2,000 | 2,000 | 2,000 | 2,000 | 2,000 | 1,819 | 1,026 | 2,000 | 446 | 233 |

The first 2,000 of live searches of `examples/1k.yaml` and `examples/16k.yaml` were sound too.
