# Two fits rested on traffic that was not measured

Kind: wrong answer. Status: fixed.

Both were leads of tests of calibration.

- **`ep_overlap` was fitted from two runs whose experts stayed in their servers.** It then replaced a stated value, or excused the campaign from stating one, for traffic on a fabric that neither run had used.
  The fit asked only whether the model has experts. Now the experts of one of the two runs must cross the fabric.
- **A measured `fat-tree` cabled one port of the catalogue's only NIC, which has two.** If both were in use, the fit was 0.7 for a true 0.35. The family has one port a GPU by definition, and a bare name was questioned
  only if there was a choice of NICs. It is now also refused if it leaves a port unused, and the message gives the full name.

Tests: the last two of `tests/calibration/test_as_measured.py`.

Cost: none in time. Such campaigns must state the overlap, or the build's full name.
