# An export took a chassis for an absent port, and passed Junos's port 32 of 32

Kind: a wrong file. Status: fixed.

A model that tested 0.9.0 left it as a lead. `Ethernet101/1/1` made the export drop a vendor's port names, and `et-0/0/32` kept a port that the ordered switch lacks.

Cause: Every leading number counted as a cage, and every name was taken to count from 1.

Fix: The first of three numbers is not checked, and Junos's names count from 0.

Test: `test_no_cable_is_exported_in_a_port_that_the_ordered_switch_lacks`, in `tests/report/test_exported_parts.py`.

Cost: None.
