# The default pick for a mixture of experts needs an overlap that the job cannot have

Kind: wrong answer. Status: fixed.

Found in a review of the defaults. For Mixtral 8x22B on 512 GPUs, with `pp: 8` and no virtual stages, the pick cost 954,400 and was scored at 9.51 s. Megatron-Core cannot overlap experts' traffic in that pipeline. Without the overlap the step is 11.20 s, and training costs 5.5% more than on the right pick, for 1,704,000.

Cause: `ep_overlap` was 1 and `dispatcher` was `deepep` [on purpose](../default-software.md), with a note in `check`.

Fix: Neither default is safe, since the opposite ones made 800G NICs look 26% faster for DeepSeek-V3, where they gain 1%. So where an expert group can span servers, packed or with hosts out of use, a new campaign states both, or fits the overlap. The same goes for a measured run. The refusal gives the lines to add. Stored campaigns have both values written out, and are not asked.

`submit` reads a file that names a `config.json` itself, and sends it with every default. A check on the server alone would have let that through.

Tests: `tests/campaign/test_software.py` holds the rule against the simulator's placements. `tests/cli/test_unstated_software.py` tries each command.

Cost: Such a file needs two more lines. The benchmark's campaigns state the old values, so their scores stand.
