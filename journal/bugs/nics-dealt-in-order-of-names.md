# NICs are dealt to GPUs in the order of their names

Kind: wrong answer. Status: open.

Found by the project's own journal. A host whose NICs are in another order was scored on the wrong rails.

The cause: a file without a column of GPUs does not say.

What was tried: a column of GPUs is read. Notes or labels that give the ports other GPUs are asked about, and
the campaign says nothing of ports. Also, a host that has its neighbour's leaves in another order is asked about.
So are a column of bare numbers that count each host's ports in another order, and rows that list every host's ports in an order that gives another wiring. If
all hosts have one other order that the file nowhere shows, and the leaves are not one to a rail, the file is the same as a sound one. Asking always
would refuse those, so the order is only printed.

The test is `one_host_numbers_its_ports_differently` in `tests/fabric/test_any_spelling.py` for what is fixed, and
`test_nics_whose_order_decides_the_wiring_are_asked_about` in `tests/fabric/test_odd_files.py` for what is open.
[Reading on evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
