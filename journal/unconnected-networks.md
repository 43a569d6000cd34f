# A pick that is several unconnected networks

**The problem.** In a trial purchase for 16,416 GB300 GPUs, the pick was two networks of 8,208 GPUs, with no route from gpu0 to gpu73. The stated job never needed one, and a connected wiring cost 0.02% more to train on.
Neither the recommendation nor the section on routing said so. The only hint was "Each GPU is on 2 of them", among the planes.

**What counts.** A wiring is one network if every two cabled GPUs touch one island of switches, where GPUs that may forward join islands. A hop inside a server does not count, since stock software takes one only in some collectives.
Counting islands was wrong: two planes that each reach every GPU are two islands and one network. So was counting connected components: with one plane of rows and one of columns, all is connected and most pairs have no route.
The test therefore looks at pairs of kinds of GPU, as bit sets, and returns at once if one island touches every GPU.

| Option | Why, or why not |
| --- | --- |
| Work it out when a page is made | Servers would build every wiring on a front, and programs that read results would not see it. |
| A sentence beside the pick alone | The shortlist, the rows beside the pick and a filter's pick would lack it. |
| **A field of the result, shown in the wiring's name** | Every table, title and mark already uses the name. Descriptions and exports have the wiring at hand, so they also say it of earlier releases' results. |
| `any_to_any` on by default | It would refuse the rail-only family, which people buy on purpose, and change what existing files ask. |

The limit is checked in `assemble`, for each phase, so the search, textbook designs and proposals all keep it. It changes no score, so a new quote with it reuses the results that pass.

**Why `random-pairs` scored both alike.** It shuffles whole hosts, and a GPU keeps its place in its host, as a KV cache's shards do between like instances. That pick split the GPUs by that place, so no message crossed.
The scores were right for that traffic, but the manual did not say that it keeps to rails. Changing the pattern would have changed stored campaigns and refused wirings that serve such traffic well.
So the manual says it, and `random-gpus` shuffles single GPUs.

Test: `tests/fabric/test_networks.py`, which holds random wirings against NetworkX.
