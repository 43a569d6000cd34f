# A campaign and its futures are one unit

## The problem

A future was found by the digest of its input, and was otherwise a campaign like any other. So a second what-if answered from the first one's results, whatever had come since.
A regret of 14.5% showed as 11.4%. Futures were also listed, cancelled, archived and deleted by themselves, which lost a settled order in two ways.

## When a future is current

| Option | Verdict |
| --- | --- |
| Hand an old future what is new | Each way in needs a second, late form: reused results, seeds, names, counts and cable lists. The future's search would also have run without them, so the answer would depend on when it was first asked. |
| Name it by the position of the campaign's log | A what-if adds to that log, so each would outdate its own futures. So would every other question. |
| Name it by the campaign's state, budget and spending, and its users' wirings (chosen) | An extension or a proposal makes new futures, by the same code as the first. Questions change nothing. |

Questions do add finalists to the campaign. So every what-if screens today's finalists in every future, which costs nothing once they are there.
A capped copy must have every wiring, so its name also has their number.

## What happens to an outdated future

| Option | Verdict |
| --- | --- |
| Keep it, as 0.8.0 did | The store fills with work that `list` no longer shows. |
| Delete it unless an order was exported | An export is a read, which a viewer may make, so nothing records it. |
| Archive it in place, or delete it if it has no order (chosen) | Archiving already keeps orders, finalists and possible picks. What it drops can be computed again. |

The futures are listed before the campaign's state is read. Otherwise a slow request could take a newer future for an outdated one.
A request whose futures are cleared away under it begins again from the new state.

## What a what-if under a cap derives from

In 0.8.0 its futures derived from the capped copy, which lacks every wiring that is over the cap today. A future with lower prices could never pick those.
They now derive from the campaign. A pick or a safest wiring that only the copy has is saved in the campaign too, and the what-if is then repeated with a new copy.

## What a regret charges for

Each future chooses the pick's parts again. Charging for today's order instead would need an order that is fixed under another catalogue, which may lack its parts.
The answer now says plainly that it compares wirings, and not parts that are already bought.
