# The longest route was longer than the fabric allows

Kind: wrong answer. Status: fixed.

Noted in tests of advice. Between two ports of a two-tier fabric, `explain` said that "the longest route has 5 links".

Cause: The figure counts relays within servers, and the sentence before it speaks of paths from port to port.

Fix: It says what it counts, if any traffic is relayed.

Test: `test_a_relayed_route_s_length_says_that_it_is_not_from_port_to_port` in `tests/report/test_findings.py`.

Cost: None.
