# An earlier phase refuses plain traffic, or loses its messages

Kind: wrong answer. Status: fixed.

Found in tests of files and of clients. With a first phase of half the size, the chain `from: 0-126, to: 1-127` and the pair `from: 100, to: 101` were refused, with advice on `pp` and `ep`.
Mending that showed two silent cases. `0-125` to `1-126` became `0-62` to `0-63`, in which all GPUs but one send only to themselves. And sets of one size could round to two sizes, so that one GPU had two messages.

Cause: Each range was rounded outwards by itself.

Fix: Starts and sizes are scaled apart, and sets that differed are kept different. A first fix only reworded the refusal.

Tests: `test_a_chain_a_pair_and_a_shuffle_stay_so_in_an_earlier_phase` and the next, in `tests/campaign/test_variants.py`.

Cost: An earlier phase's scores change where a range does not scale exactly.
