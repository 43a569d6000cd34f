# A cap stays a future, and does not become a parameter of an order

## The problem

Testers of 0.8.0 showed ten bugs in the capped copy alone. It had a life of its own, and it lent its name and its limits to the answer.
The obvious cure was to delete it: save an order for each key and cap in the campaign's own log, and rank by those.

## Options

Only the second was built. The first was weighed by reading the code, and against the cases that the testers had shown.

| | An order for each key and cap | The copy, as one kind of future (chosen) |
| --- | --- | --- |
| What a cap can change | The parts | The parts, racks, halls, moved cables and failure rates, and so every score |
| The wiring that keeps a cap by moving 32 fewer cables, and trains for 10% less | Missed. An order keeps its wiring's delays and moves, or the saved scores would not be its own. | Found |
| A wiring that was only ever a bound, since one that is now over the cap beat it | It needs a price under each cap before the race can weigh it, so the race needs a column for each cap. | The copy prices it again, and races as any campaign does. |
| What is new | A third part in the identity of a result, in claims, partitions, the index, summaries, streams, audits and three checkers | Nothing that futures do not need too |
| What can be deleted | About 150 lines that make and find the copy. Those that open the copies of 0.8.0 must stay, and so must the life of futures. | The client's memory of capped picks, and the copy's own ways of starting and resuming |
| Room for each cap | A few orders | That of a new quote, until it is outdated |

So a cap would have to be a parameter of every stage, and not only of the order. A log of all stages under another limit is what a future already is.

Seven of the ten bugs were of the copy's life or its name, and futures had them too. They went with [one life for both](life-of-futures.md).
The other three were of the limit: its rounding, the scores that it makes stale, and the wirings that it hides from an offer's cut. An order for each cap would have had the first two as well.

## What it costs

Each cap that binds still costs a new quote's time and room. The copy does not search, so a wiring that is good only under the cap, and that the campaign never tried, [is not found](bugs/capped-copy-does-not-search.md).
