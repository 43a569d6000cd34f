# A `config.json` is refused in place, or as its library now saves it

Kind: broken promise. Status: fixed.

Found in tests of files.

Cause: A campaign keeps scalars as text, so a pasted `"is_encoder_decoder": false` counted as on. Transformers 5 also writes `swiglu_alpha` for GPT-OSS, and
gives two of Mistral's models types of their own.

Fix: The text `false` is off, and the key and the two types are known. Transformers 5.27.1's default file for each of 14 types was tried both ways. The only other
refusal was of Llama 4's `vision_config`, which is meant.

Tests: `tests/campaign/test_configs_in_place.py`. No cost.
