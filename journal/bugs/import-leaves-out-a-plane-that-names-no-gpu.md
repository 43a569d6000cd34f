# `import` proposed to leave out a plane whose ports name no GPU

Kind: a wrong proposal. Status: fixed.

A model that tested 0.9.0 saw it once, with `gpuN` beside `ethN`. The quote's counts then refused the proposal.

Cause: Once every GPU had a port that named it, all other ports were taken for those of storage.

Fix: If the others are cabled alike, and are as many for each GPU, the file does not decide. `import` then asks and proposes nothing.

Test: `test_no_second_plane_is_left_out_for_naming_no_gpu`, in `tests/importing/test_hosts_ports.py`.

Cost: None.
