# A test on machines that hold several NVLink domains is refused

Kind: broken promise. Status: fixed.

Found in tests of fits and defaults. With `gpus_per_server: 1`, a test on machines of eight PCIe cards, split by `MOD 8`, was refused for having more ranks than `gpus_per_host`, which cannot exceed a server. 0.6.0 fitted the right 0.9.

Cause: The fix that [simulates a test's own ranks](one-ring-is-fitted-as-eight.md) took each host name for one host.

Fix: Such a machine is several servers. A group that spans two of them is still refused, now with the split to run, since NCCL would use PCIe between them and not the fabric.

Test: `test_a_machine_may_hold_several_nvlink_domains` in `tests/calibration/test_as_measured.py`.

Cost: None.
