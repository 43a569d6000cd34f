# The `nics` that a refusal offered put both of a GPU's ports in one plane

Kind: wrong answer. Status: fixed.

Found in tests of clients. Hosts had the ports `plane0_rail0` to `plane1_rail7`. The offered line paired `plane0_rail0` with `plane0_rail1`, and whoever pasted it scored another wiring.

Cause: The offer always paired neighbours in the order of names.

Fix: It is the pairing that gives a GPU's ports more leaves or, failing that, the same last number, or leaves under different spines.
The last was missing at first, and of the readers was offered `mlx5_0` with `mlx5_1` where `mlx5_0` to `mlx5_7` were one plane. The message shows the other pairing too.

Test: `test_the_proposed_nics_give_each_gpu_a_port_in_each_plane` in `tests/importing/test_mappings.py`.

Cost: None.
