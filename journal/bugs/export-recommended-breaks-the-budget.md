# `export recommended` bills another wiring than `shortlist` picked

Kind: wrong answer. Status: fixed.

Found in the project's own journal and documents. After `shortlist --max-cost` or `--gpu-price`, it billed the unfiltered pick,
and did not say which.

Cause: The role was ranked apart, with no options. Fix: `export` takes the shortlist's options, uses the same ranking, and says
which wiring it wrote and its cost. See [one recommendation](../one-recommendation.md).

The test is in `tests/cli/test_names.py`. Cost: Other commands still take a role without options.
