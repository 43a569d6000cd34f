# Layers that were added to a config's or a preset's model had no experts

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. `model: {config: …, layers: 120}` kept the file's 94 layers of experts, so its all-to-alls were a fifth too few. The preset `deepseek-v3` kept its 58 in the same way, and fewer layers were refused.

Cause: `moe_layers` was counted over the file's own layers, before the stated ones replaced those.

Fix: It is counted over the stated layers, by the config's rule or the preset's three dense layers. A stored campaign has its value written out, and so keeps it. It no longer has its config, so a future that changes only its layers says that `moe_layers` does not follow.

Test: `test_another_number_of_layers_has_as_many_dense_ones`, in `tests/campaign/test_configs.py`, and the last of `tests/campaign/test_future.py`.

Cost: Such a file now describes another model than in 0.8.0. Stating `moe_layers` gives the old one.
