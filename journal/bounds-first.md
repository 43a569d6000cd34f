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

No failure, or one, settles four fifths or more of the dominated wirings. So the steps are adaptive, and the guessing kernels were not ported. The rest are caught
by the exact search itself, which takes the leaves in an evenly spread order and is judged whenever its work has doubled.
The price is that a bound depends on the rivals that it met. Two sound bounds of one wiring may differ.

The drained jobs weigh 0.45 in the step, yet they decide only 1 to 6% of wirings. So they come after the first failure.
