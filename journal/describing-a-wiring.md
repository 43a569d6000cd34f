# Describing and drawing a wiring

**Problem.** A buyer has to recognise a design as "two planes of 128 leaves", and see it, when it has
16,384 GPUs and up to 260,000 cables.

## From the genome, or from the graph

The genome nearly spells out the sentence, and would cost nothing. But a vendor's cable list has no
genome, and two genomes can build one wiring, which would then have two descriptions. So
`report/anatomy.py` reads the graph: 20 to 130 ms for the textbook designs at 16,384 GPUs. Tables keep
the genome's family name, since they can't afford a graph for each row.

- A level is the distance from the GPUs. That alone puts ZCube's two kinds of switch in one tier and
  calls their links side links, which is true but unrecognisable. So leaves are also split by how
  they take GPUs: the gap between them, the speed and the number.
- Split by number, a partly filled last leaf (1,016 GPUs) would be a tier of its own, and an irregular
  list would have dozens. A kind must therefore serve over half of the GPUs, or it joins the most
  alike one that does. Ranges, such as "24-32 x 400G", show the unevenness.
- Planes are the connected parts of the switch graph, and pods the same without the top level.
- **A mistake:** the first version counted side links as uplinks, and so called a dragonfly with 8
  ports down and 23 across "not oversubscribed". Only 1 in 23 of those links leads any one way. The
  ratio is now given only where there is a tier above.

## The diagram

| Option | Why not, or why |
| --- | --- |
| Every switch and link | 49,152 lines are a grey block. |
| One box for each tier, or for each pod and plane | Readable, but top-of-rack, rails and ZCube differ exactly in how GPUs meet leaves, which it hides. |
| A sample of the real graph (chosen) | Four servers, their leaves, and a few switches above each. It looks like the figures in vendors' guides, needs no regularity, and can be tested: the lines are exactly the links among the drawn nodes. |

Drawn nodes take turns to bring in an upper neighbour, the most widely shared first, so that every
plane and pod of the sample appears and the lines converge. **A mistake:** taking each server's first
four GPUs drew only one plane of a fabric that puts GPUs 0-3 on one plane and 4-7 on the other. It now
takes the first two and the last two. With eight rails, four planes are still not drawn; the sentence
beside the diagram counts them.
