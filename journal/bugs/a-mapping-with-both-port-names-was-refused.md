# A mapping that lists both names of each port was refused

Kind: broken promise. Status: fixed.

Found in tests of the fixes to files. `nics: [[mlx5_0, ibp9], ...]` read a host with other port names in 0.6.0. It was now refused, with a proposed `other_nics` in another order than the buyer's.

Cause: A host counted as renumbered if it lacked a usual name, even though `nics` had its own.

Fix: It counts only if some GPU would be short of a port.

Tests: `tests/importing/test_hosts_ports.py`. No cost.
