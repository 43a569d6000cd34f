# An order bought two copper cables for one cage, and a splitter cable could not be quoted

Kind: a wrong answer. Status: fixed for a quote that states its cables' `ends`.

A model acting as a buyer on 0.8.0 quoted a cable with one 800G plug and two 400G legs, for a switch of 64 ports in 32 cages. The order had 64 of them, "proved to be the cheapest". `ends: [1, 2]` on a cable was refused.

Cause: A cable was always one link. The programme and the checker asked only that a cage has one model of cable.

Fix: A cable may state `ends`. It is then laid as a splitter fibre is, with a medium of its own and plugs that need no modules. Its one plug may be in a switch or in a NIC, and each plug fills a cage. The checker seats its legs, the bill counts pieces, and the cable list gives `assembly` and legs.

| Choice | Why |
| --- | --- |
| A cable without `ends` is still one link's share | Stored campaigns and the examples price links so, optics included. Taking each for a plug would leave half of their switches' ports unusable. `ends: [1, 1]` says that a cable is one plug. |
| Not free modules and a fibre, made up behind the user's back | The bill would call it a fibre, and it would have no watts, no failure rate and no protocol. |
| In a rack, each plug is given half of the cable's watts | The programme counts connectors and not their links. That is exact for a straight cable, and errs on the safe side for a splitter. |

Left: `import` still refuses NetBox's export of a breakout cable, which has one port and two far ends. A splitter fails as its links would, each alone.

Tests: `tests/fabric/test_splitter_cables.py`. Cost: a quote with `ends` is priced by the solver, as one with modules is.
