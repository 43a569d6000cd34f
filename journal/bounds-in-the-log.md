# Bounds in the log

## The problem

Over four fifths of an evaluator's work went to wirings that never reached a front, so a search's screen may now stop at a bound. That gives a key two
results where it had one, in an order that faults can change. The budget must still count each key once, from rows alone, since a reader that starts from a summary has no set of keys.

## Who decides what is spent

| Option | Result |
| --- | --- |
| Each reader keeps the keys that it has seen | Not built: 1.6 MB more in each summary of 100,000 |
| The task says that it confirms a bound | Wrong: a new breeder can ask for an exact screen of a key whose bound it has not read |
| **The partition marks a screen that follows a bound** | Chosen. It alone sees both results of a key in order, and already holds their rows. |

The mark was first a fifth code in the row's `source`. That could not count users' or reused screens of bounds, so a status could not say how many wirings a campaign has.
It is now a bit beside `marked`. Old rows read as before.

A key's bound and screen share one claim and one place among the pending results. With two, a bound could be turned away after its screen had been marked, and the key would have spent nothing.
A screen that meets a pending bound gets no answer, and is sent again.

## A new quote

**Wrong guess:** that a bound and its screen could be priced again in any order. If the screen lands first, the bound is never saved, and the breeder waits for it.
Results now go in three turns: first results, screens that followed bounds, and re-checks.

## Questions

A bound is dominated in cost, step time and resilience, but a buyer's question also weighs power and time lost to failures. So bounds are ranked by their training cost, which is optimistic too.

| Rule | Result |
| --- | --- |
| Rank bounds among the challengers, under one cap | Not built: each screened bound falls back and lets the next in, round after round |
| Screen only those better than every screen | Sound for screen scores, but the best buys by fine scores have ranked 171st to 330th |
| **Both: the likeliest up to the cap, which keep their places once screened, and all that are better than every screen** | Chosen. Team 01's own question, after 30,000 evaluations, took one round of 300 screens. |

A bound needs its failure's slowdown for this. Without it, it seems to lose less time to failures than any screen.

## Archiving

A script of 0.5.0 downloads screens and fine results, and archives up to the last position that it saw. That lies after every bound, so it would have dropped most of a campaign unseen.
Asking for the last position of the whole log, which is usually a final result's, was no proof: [a request now counts its copy](bugs/archive-drops-uncopied-bounds.md).
