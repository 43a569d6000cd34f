# Hosts with hexadecimal names were ranked wrongly

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. Where leaves split hosts, `cn0a` came before `cn08`, which gave another wiring with no question about their order. A first test with whole hosts under their leaves passed without the fix, since those cables give the order away.

Cause: Names were sorted by their runs of decimal digits, and that order was taken as sure if it kept like hosts together.

Fix: Names of one length that differ only in hexadecimal digits are sorted as text, which is their numbers' order in either base. A second tester found that the names which a `*` under `hosts` matches still had the old order, so every sorting of hosts now uses that one function.

Test: `test_hosts_with_hexadecimal_names_are_ranked_by_those_numbers`, in `tests/importing/test_hosts_ports.py`.

Cost: None.
