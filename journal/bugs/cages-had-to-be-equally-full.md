# A switch with free cages was refused, or replaced by a dearer one

Kind: wrong answer. Status: fixed.

Found in tests of bills. A leaf of 32 cages had 32 GPUs on twin DACs and 8 uplinks on single-port modules, which is 24 cages. It was refused with a false sentence about reach.
With a larger switch in the quote the bill was 424,400 for 352,400. Refusals for a missing splitter or shuffle had the same cause, where free cages could have taken plain fibres.

Cause: Every cage, in every medium, had to hold the switch's links divided by its cages. Two speeds shared the cages pro rata.

Fix: A cell's cages may hold fewer, as far as the switch's spare ports allow (`End.slack`), and the packing decides whether all fits. If only some cells have room for such *sparse* modules,
`pricing/sparse.py` picks the set that saves most. A lack of cages is now `switch_ports`, and says so.

What failed:

- One search over both kinds of module. The bounds do not see cages, so it spent its effort on choices that cannot fit, and four tests of `test_tender.py` failed. Now the search with even cages runs first, as before,
  and sparse modules get a second one with a third of that effort, of their own.
- Leaving the choice of cells to the barring of rates. In random quote 0, a 5 m shuffle that is never bought split a cell in two. Each half had room for sparse modules, both together had not, and so the line added 0.86%.

Test: `tests/fabric/test_uneven_cages.py`, and the property `few_cages_are_used_well` of `validation/quotes`. The small quotes had cages enough for any choice, and the brute force did not count them. It does now.

Cost: A second search, only where a module with fewer links than the even share fits a switch with spare ports.
