# A sound dump cannot be read if one host numbers its adapters differently

Kind: broken promise. Status: fixed.

Found in tests of files. One host had `mlx5_1` to `mlx5_8`, and the others `mlx5_0` to `mlx5_7`. The advice was to set `uncabled_gpus`, which would have dropped a real link.

Cause: All hosts' port names were pooled, and one `nics` applied to all. No such list can be right, since `mlx5_1` serves GPU 0 there and GPU 1 elsewhere.

Fix: So the mapping has a new key, `other_nics`. A host that has as many ports as most, but lacks one of the usual names, is asked about, with its own ports
proposed in the order of their names.

Tests: `tests/importing/test_hosts_ports.py`. No cost.
