# Chunked attention is undercounted on sequences of few chunks

Kind: wrong answer. Status: fixed.

Found in tests of files. With Llama 4's `attention_chunk_size: 8192` and sequences of 8,192 tokens, attention is full. A small such model had 5% fewer FLOP than without the key.

Cause: a chunk was read as a sliding window of half its size. A window's formula also allows for its short start, so the two agree only on sequences of many chunks.

Fix: the window is the one that masks as many scores as the chunks do, at the stated `seq_len`. Stored campaigns hold their window, and keep it.

Test: `test_chunks_save_the_scores_that_they_mask`, in `tests/campaign/test_configs.py`, which counts them token by token.

Cost: none.
