# Offers that compete in one campaign

## The problem

Routing was one setting of a campaign, so an InfiniBand bid that sprays and an Ethernet bid that hashes needed a campaign each, and `compare` refused to cross them.
For 1,152 B300 GPUs, a comparison by hand found that the Ethernet bid had to cut $1.27M of $6.12M (20.8%).

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Buy each wiring from its cheapest offer, as with protocols | One key would have a score for each routing, and a loser would never be priced. |
| The offer is a gene of one search, with one front | A dearer offer is dominated everywhere. Its wirings would end as bounds, with no children and no re-checks, and its best is just what the buyer asks for. Every operator that builds a genome would have to carry the gene. |
| A search for each offer, behind a dispatcher | Chosen |

`Campaign.for_offer` gives a plain campaign, so the evaluator, the space and the explorer did not change. The dispatcher takes a design's offer off on the way in and puts it on again on the way out.
The key's digest ends with the offer's name, and an empty name adds no byte, so stored keys stand.

Three other places would have lost a loser's best without notice:

- A running or archived campaign keeps only the wirings that could be the pick. Two more columns now stop one offer from dominating another there.
- A question settled only the winner. It now plans for each offer too.
- The finalists decided a question once half its shortlist had final scores. They must now include each offer's best.

## Result

The two bids above, with one budget of 2,000, on three nodes and two evaluators that shared two cores: done in 94 s, with 479 re-checks and 25 finalists.
InfiniBand wins at $5.107M. Ethernet's best costs $5.959M and would win below $4.905M. The figure by hand was $4.85M, for another wiring under the earlier model, and its step times give $4.849M here.

## What it costs

- Each offer has its share of the budget, so three need three times the evaluations for fronts as good as one's. Offers with like switches learn nothing from each other.
- Re-checks and finalists grow with the number of offers.
- Workers do not breed for such a campaign, and a successor reads the whole log before it leases anything, since only that tells each offer's spending.

## Reuse when weights change

A screen saves each workload's times, so new weights give its objectives to the last bit. Re-checks looked the same, but are not: their draws and replays are shared out by weight.
A reweighted one would differ from a fresh one, and one key has one score, so they are made again.

## The report for a vendor

Taking prices out of the full report would mean its embedded data, its plot, its roles and the order of its rows. It is a separate page, built from what may be shown.
Its test asks for the same bytes under two sets of prices.
