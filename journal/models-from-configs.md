# A model from its config.json

People describe a model by the file that a hub keeps beside its weights. In 0.5.0 they had to translate it by hand, and one wrong hint dropped 93% of the expert traffic.

## Which keys to refuse

| Option | Why not, or why |
| --- | --- |
| Depend on `transformers`, and ask its configuration classes | They keep unknown keys in silence, and Kimi's needs remote code. Not tried. |
| Read the known keys, and refuse a list of known dangers | A new architecture's new key is exactly the one that is on no list. DeepSeek-V3.2's `index_topk` is an example. |
| **Every key is read, known to change no size, or refused** | Chosen. A harmless private key costs the user one line of `ignore_keys`. |

The family must be a known one too, since `gated` and Llama 4's shared expert are stated nowhere in the file.

## What the model lacked

- **Tied embeddings.** Without them Llama 3.2 1B has 1.50 billion weights, for a published 1.23.
- **Sliding windows.** Half of GPT-OSS's layers look back 128 tokens. They enter as a share of the mean layer's scores, so stages stay equal. Ring attention still sends all keys and values, which errs on the slow side.
  Llama 4's chunks count as [the window that masks as many scores](bugs/chunked-attention-is-undercounted.md).

With both, 14 published counts hold within 2%, and four configs give their presets field for field. The test's sizes were written from memory of the makers' files.
Later, 26 public copies of the six families' files (from NVIDIA's `aiconfigurator`) were all read, with counts within 2%.
Kimi K2.5's was refused for 37 keys, of which 34 change nothing, being mostly defaults that Transformers writes into any nested config. Now only its three of vision are.
Qwen3-VL, Qwen3.5, DeepSeek from V3.2 and Kimi K3 are refused by their `model_type`.

## No default for `seq_len`

The file has only `max_position_embeddings`: 131,072 for Llama 3.1, which trained mostly at 8,192. Taking it would make each step compute at least 16 times as long for the same gradients, and buy far too thin a network.

## Where the file is opened

The sizes replace `config` as the campaign is loaded, so a stored campaign names no file and later changes to this reading cannot move its scores.
The client sends other campaigns' own bytes, so that a server's messages keep their line numbers.
