# A measured cable list must be as large as the planned cluster

Kind: broken promise. Status: fixed.

Found in tests of files. A job of 64 GPUs was measured on a fabric of 64, for a cluster of 512. The list was refused because "the campaign has 64 hosts".

Cause: Without `gpus`, `design_gpus` defaulted to the cluster's, and not to the run's as the manual says.

Fix: It defaults to the run's servers, and a list's refusal says which size was assumed. The old default did keep the spares of a job that uses 64 GPUs of each rack's 72. Without them its expert groups would straddle racks, and the fit would be far off. So a run that could have been laid out either way must state `design_gpus`, unless it is the planned job on just the planned racks.

Tests: `test_the_measured_fabric_is_as_large_as_its_run` and the next, in `tests/calibration/test_as_measured.py`.

Cost: One more line for such a run.
