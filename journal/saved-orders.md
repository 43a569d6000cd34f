# Saving orders, and picking by them

## The problem

Up to 0.7.0 a result stored only a cost, and each export worked the parts out again. That held while a hand-written search chose them.
A solver finds cheaper orders, but under three of its seeds 93 proved orders had equal totals and 13 different cable lists. So an order cannot be a score, and cannot be worked out twice.

Nothing checked an order before it was used either. A buyer's recommended order had 3,078 shuffles for 16,416 GPUs, where it needs 4,104, and its cable list named no assembly or leg.

## The checker

`fabric/order/check.py` takes the part of every device, cage and link. It seats each end in its cage and connector and each leg in its assembly, and checks lengths, phases and racks.
Then it counts the parts from those seats, and the money from the quote's own lines, in integers. It shares no code with the pricing, and was written before the solver's orders existed.

On 0.7.0's parts for that buyer, its first answer was "it has 3,078 of 'SH4-50', and needs 4,104".
It reduces each table to its distinct rows before any loop, so it needs no compiled code: 0.07 to 0.12 core-seconds at 16,384 GPUs, and 0.6 to 1.5 at 131,072. That is cheap enough to run at every use.

A shuffle is still taken to be made to order, so any two legs on opposite sides may be joined.

## The record

An order is a result of a fifth stage. It so gets all that results have: one for each key, a position and a cursor, run folders, archives, backups, and the fault harness's checks.

| Option | Why not |
| --- | --- |
| Inside the `final` result | Scores must have the same bits everywhere, and wirings that are no finalists are exported too. |
| A blob beside the log, as long cable lists are | It needs a second write before the result, and its own files and checks. The sizes below made it needless. |
| Only the solver's counts, seated again at each export | A later change to the seating would change the cable list. |

Bytes of the columns, on 0.7.0's parts, with zstd at level 9:

| Wiring | Links | As they are | Differences | Sorted, then differences |
| --- | --- | --- | --- | --- |
| `16k` rail-optimized | 49,152 | 1,441 | 630 | 616 |
| `16k-parts` dragonfly | 39,936 | 10,010 | 6,849 | 3,741 |
| The buyer's four planes | 99,360 | 4,457 | 1,695 | 1,424 |
| Random uplinks, 16,384 GPUs | 32,768 | 31,729 | 30,932 | 15,530 |
| `128k` multi-plane | 786,432 | 12,449 | 2,922 | 3,119 |
| Random uplinks, 131,072 GPUs | 262,144 | 204,594 | 213,497 | 68,899 |

Each column is sorted by those that mostly decide it, such as a link's part by its length. I expected to need that for every wiring, and it matters only for irregular ones.
LZMA was no smaller, and zstd at level 15 gained at most 15% on the regular ones. An order of over 640 KiB would not fit a commit, and keeps only its totals.

## The pick

Every finalist is ordered, at the same time as its final score. The order's cost and power then replace the price in that wiring's fine and final scores, and the planning of finalists runs on unchanged.
If another wiring now leads at its price, it becomes a finalist and is ordered in turn. No separate rule for "which wirings could beat the best order" was needed.

Ordering only the finalists whose price is a floor would have saved little, and would have left the usual quote's orders unsaved across releases.
A wiring that is no finalist is ordered when it is first exported, if its price is a floor. Otherwise its order follows from the wiring, and the export changes nothing, as before.

A new quote carries no order over, even at the same prices.

## What failed

- The set of abandoned re-checks went by key alone. A wiring's saved order then revived its crashed final score, and the campaign never ended. The simulation's test of crashing finalists found it.
- At first every pick showed its scores with the order attached. The second checker requires a shown result to be the saved one, and so would programs. Now scores that had the order's totals exactly stay as they were saved.
- `audit` first refused an order below its wiring's price. On a site the order may use parts that the placing had left out, and so be cheaper.

## Old orders

`fabric/old_pricing` kept 790 lines of 0.6.0's estimates, so that its orders could be exported byte for byte. Keeping 0.7.0's too would have meant keeping all that the solver replaces, with its miscounted shuffles.
Both are deleted. An old result keeps its cost, and its export is today's order, with a note if the totals differ. It is exported even if today's order passes the campaign's limit on cost or power.

## What it costs

Core-seconds with the solver's orders, on a shared machine and with the fabric's loops interpreted, as in a command:

| Wiring of 16,384 GPUs | Solve | Check | Pack | Bytes | `audit` | Cable list from the saved order |
| --- | --- | --- | --- | --- | --- | --- |
| `16k-parts` rail-optimized | 0.58 | 0.17 | 0.05 | 1,804 | 0.73 | 2.5 |
| `16k-parts` dragonfly | 0.30 | 0.10 | 0.05 | 4,177 | 0.16 | 1.3 |
| The buyer's pick | 0.48 | 0.07 | 0.03 | 1,539 | 0.11 | 1.1 |
| `growth` rail-optimized | 0.40 | 0.10 | 0.04 | 1,078 | 0.16 | 1.4 |

On `examples/superpod-h100.yaml`, 18 finalists' orders took 0.57 core-seconds in all. On three nodes, a page's first export of a wiring that was no finalist took 0.45 s, with the saving of its order.
The command then gave the same bytes, and so did a cluster that was restored from a backup and had no worker.

## Bills in the offline report

`report.html` has a bill for up to 400 wirings, and at first solved each as an order. A campaign of 256 GPUs with two halls, two phases and two media searched for 81 core-seconds,
and its report then took 156, mostly to prove bills that nobody would order. Only wirings that are shown in full now get that. The others stop within 3% of their floor and say that they are rough, unless that proves them.
The report then took 28 core-seconds. Saved orders are shown as they are, and an export never takes a rough one.
