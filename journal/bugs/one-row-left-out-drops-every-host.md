# "Left out" for one row drops every host's row

Kind: broken promise. Status: fixed.

Found in tests of pages. A list had the one further row `ufm-01,mlx5_0,leaf001,swp30`. Leaving it out gave "no device is called 'node*'".

Cause: The question about a form of ports is asked only of rows without a host, but its answer was applied to all rows, before the hosts were known.

Fix: It is applied once they are known, to the rows that it was asked about.

Test: `test_leaving_out_a_form_of_ports_keeps_the_hosts_that_have_it_too` in `tests/importing/test_hosts_ports.py`. No cost.
