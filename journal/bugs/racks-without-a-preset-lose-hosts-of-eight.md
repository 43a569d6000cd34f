# Racks of 72 without a preset lose hosts of eight

Kind: wrong answer. Status: fixed.

With `gpus_per_server: 72` and no `gpu`, eight unjoined rails were accepted and scored. One missing tray of four leaves a job no route on them. No release had the drained placement.

Cause: Only the presets `gb200` and `gb300` made a host a tray of four, so ranks shifted by eight and stayed on their rails.

Fix: Any domain of a multiple of 36 GPUs has trays of four, unless `gpus_per_host` is stated.

Test: `test_the_drained_placements_defaults_fit_the_other_fields` in `tests/campaign/test_presets.py`.
