# A rack's loss seemed to cut off fewer GPUs than one of its leaves

Kind: wrong answer. Status: fixed.

`explain` said that one leaf of a rail cuts off 192 GPUs, and the racks' export that the rack with seven such leaves cuts off 168. The worst rack was chosen by that count too.

Cause: A switch's count has all GPUs of each lost server. A rack's had only those that lost their own links, whatever `nic_failover` said.

Fix: A rack counts whole servers too.

Test: `tests/fabric/test_site.py`.

Cost: none.
