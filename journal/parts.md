# A link as an assembly of parts

## The problem

Switch counts matched NVIDIA's published designs, but the bill could not be ordered. Folding modules into a price for each link moved orders by $2.8M to $13M:
see [the cases](bugs/links-were-fractions-of-parts.md). Pricing is on the screen's path, so parts were to add at most 0.5 ms at 16,384 GPUs.

Parts are no longer chosen by policies and ranked switches: see [choosing parts by their orders](tender.md).

## The model

| Question | Choice | Why not the other |
| --- | --- | --- |
| Co-packaged optics | A module with `built_in` | A section on the switch would repeat every field of a module. |
| When is a splitter needed? | A module's links over its `connectors` are its width, and widths m and n need a fibre with `ends: [n, m]`. | A splitter that is merely a cheaper fibre would be bought where it cannot be plugged in, and `check` could not name the missing one. |
| Hosts' cages | Nodes of the existing upgrade loop, each with one cage | A second loop for tied links would be the same logic twice. |
| Like servers in a rack | One node for all of them | A node for each cage is up to 131,072 links through six passes. The price is that four servers may be upgraded where one would do. |
| Which switch? | A few whole assignments, compared on *cells* of like links | The cheapest bare switch is what gave pluggables with bare fibres. |
| Plain catalogues | Keep their bands of length | A new quote prices those from a few dozen numbers, with no graph. Whole modules and spares cannot be told from such a summary, so those wirings are built again. |

A test holds the two paths to the same bill: an extra that costs nothing changes no textbook build's.
Plain bills, cable lists and NetBox files were byte for byte the same as before, for every second textbook build of three campaigns.

## Speed

`benchmarks/16k-parts.yaml` is a hard catalogue: two media, eight modules, and eighteen fibres, splitters and shuffles. Times are mean processor time in `purchase`, on a machine whose other cores were busy.
The same code varied by a factor of two between runs, so each is beside the plain catalogue's of the same run.

| Step | Wirings | Plain, ms | Parts, ms |
| --- | --- | --- | --- |
| First version | Textbook builds | 0.43 | 1.62 |
| Choices remembered by what a cage must carry, counting layouts cached, both sides of an even shuffle pooled, upgrades stored only where they rise | Textbook builds | 0.37 | 1.16 |
| The same | A search's first 900 proposals | 0.23 | 1.46 |
| Count first and upgrade only on overflow, racks as nodes where no cage is shared, one look-up for all policies | The same, in two runs | 0.22, 0.26 | 0.98, 1.32 |
| The same, later in a search | Proposals 500 to 1,500, in three runs | 0.28, 0.27, 0.23 | 1.05, 0.87, 0.77 |
| Bands of length and families of fibres kept, a lone protocol checked once | The same, in three runs | 0.21, 0.23, 0.23 | 0.85, 0.81, 1.00 |

So parts add 0.58 to 0.77 ms in the mean, which misses the aim, and 0.36 to 0.46 ms in the median. With one medium and no splitters they add 0.49 to 0.63 ms.
In turn with those last runs, the plain catalogue took 0.30, 0.31 and 0.34 ms before this work, and its 1,289 bills had the same sum.

In the run of 0.77 ms, the floor was the passes over a wiring's 7,000 trunks: splitting them by cage, finding cells, tallying and packing took 0.19 ms together, and upgrades 0.10 ms, nearly all in one wiring of six.
The other 0.48 ms is Python, in no place more than 0.08 ms. Going further means choosing among policies inside a kernel.

## What failed

- Remembering choices by a switch's exact ports looked fine on textbook builds, which repeat them. A search seldom does.
- Owned switches broke ties by a kind's number, which follows the design and not the key, so one wiring had two bills. Checking 2,000 wirings under random catalogues found it.
- Adding up runs of like trunks before writing them to the tally gained nothing that could be measured.
- The upgrade loop marked a node outside its stack by 0, which had always been a rack. With hosts as nodes, it never ended.
- Counting the two sides of a 2 x 2 shuffle apart left half-used connectors on full switches. 66 textbook builds needed 87 tries, and one was refused.

## Limits

- Shuffles are counted by connectors. Nothing checks that the same m devices meet the same n.
- Upgrades do not know that a connector holds only one kind of splitter or shuffle. A full switch that needs both may then fall back to one medium, or be refused: 4 of 1,289 proposals were.
- Under `max_watts` with `max_cost`, like devices get unlike models only with a plain catalogue.
- Failures are still counted for each optical end of a link, so a twin-port module counts twice.
