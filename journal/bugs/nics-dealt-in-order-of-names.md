# NICs are dealt to GPUs in the order of their names

Kind: wrong answer. Status: fixed.

Found by the project's own journal. A host whose NICs are in another order was scored on the wrong rails.

The cause: a file without a column of GPUs does not say.

What was tried: a column of GPUs is read. Notes or labels that give the ports other GPUs are asked about, and
the campaign says nothing of ports. Also, a host that has its neighbour's leaves in another order is asked about.
So are a column of bare numbers that count each host's ports in another order, and rows that list every host's ports in an order that gives another wiring. If
all hosts have one other order that the file nowhere shows, and the leaves are not one to a rail, the file is the same as a sound one. Asking always
would refuse those, so the order is only printed.

Fix: In [an explicit reading](../explicit-reading.md) the wiring is built again with two ports swapped, and with all rotated. Those generate every order. If the key stays, no order
matters and nothing is asked. Otherwise the mapping must give `nics`.

Test: `test_the_order_of_nics_is_asked_about_exactly_if_it_changes_the_key` in `tests/importing/test_mappings.py`.
