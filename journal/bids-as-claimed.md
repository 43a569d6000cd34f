# Bids as they will run and cost

## The problem

A buyer with three bids for 16,416 GPUs could not state what any vendor claimed, had to turn five years of power into a price by hand, and then could not cap the order, since that price was in the cost. Nothing compared two campaigns, and a link to a page lost its question.

## The order apart from the cost

Running belongs in the cost, since it must steer the choice of parts and the front. So each part's cost has its power and its expected replacements, and the programme has one more row for a limit on the order.

| Where a filter gets the order from | Verdict |
| --- | --- |
| The cost less watts times their price | It needs no field, but replacements differ by part, and phases discount. |
| The stored `needs` | They do not name a pooled price's parts. |
| A field of each result (chosen) | It is null where the order is the cost. The race's table has eight more bytes a row. |

A limit on the order is not a limit on the cheapest parts: a hotter, cheaper cable may keep it. A plain quote is priced without running first, and calls the solver only if that fits and its usual parts do not.
A part's failure rate had the same problem of storage. Results hold the mean rate for each of six places, and only if some part states one. One mean for all optics would have hidden the case that matters, of engines in the switches against modules in the hosts.
The known wirings' digest did not change.

## Which claim decides

| Option | Cost on those three bids, with six claims | Verdict |
| --- | --- | --- |
| A future for each value that is tried | 870 core-seconds for one value, and a claim needs three or four | Kept to confirm a close call. The usual futures have one in which the pick's offer is no better than its rivals. |
| Each final score also saves its slope for every claim | Not built | It would put the claims into the scores, so that a rival's revised bid could not reuse them. |
| Screen the offer's best few wirings again, and scale their saved scores (chosen) | 18 core-seconds for all six, 6.4 s on a few cores | It saves nothing, so it works for viewers and archives, and in every recommendation. |

A step is nearly straight in the inverse of the efficiency, and the time lost is nearly straight in a rate, so secants need three or four tries.
I expected the screen's ratio to be too rough. With final scores in its place the winner changed at 0.788 against 0.788 in one campaign, and at 0.784 against 0.793 in another, for 8 to 14 times the work. A seeded test changes each claim in the file, and finds the winner on both sides of the stated value.

I first held each claim against the campaign's own value. But the default efficiency is 1, so every vendor's claim was a concession, and none could decide. The reference is now the rival's value.

Holding the wirings fixed is the weak point. The one future that I ran at full size confirmed nothing, because its short search found a wiring of the losing offer that won even as claimed: the campaign had only 600 evaluations. The first sentence had said not to order.

## Comparing and sharing

`diff` scores each pick under the other campaign without saving it. Saving would have made it a user's proposal there, and barred viewers and archives. Final scores are the same bits either way, which a test checks.

| On busy cores | 64 GPUs | 16,384 GPUs or so |
| --- | --- | --- |
| Claims | 2.8 s, mostly loading kernels | 6.4 s |
| `diff`, if each pick is a finalist of both | 0.06 s | 0.3 s |
| `diff` of two archives of 100,000 wirings, with new final scores | | 17 s |
| The client's `explain` | 2.0 s | 4.1 to 9.3 s |
| Its `export` of the cables | 1.0 s | 1.6 to 2.9 s |
| Characters that a pick prints as, which were 29,074 | 823 | 1,072 |

## Pages

Three faults had been mended one by one, by remembering what a redraw destroyed, and a test of labels failed when the plot was replaced under it. Every redraw now goes through one function that changes only what differs. A node is reused only for one with the same tag, id and `data-` attributes, so a focused button never comes to open another wiring.
A library would do the same, but the offline report would have to carry it, and the function has forty lines.

That was not enough by itself. A refresh could still close the wiring, when the campaign ran again or moved to fine scores. Now only the user closes one that is in use, and the page says if its scores are of the other stage.
