# Plain traffic of several sizes loses its latency in the screen

Kind: wrong answer. Status: fixed.

Found in tests of advice. Between halls 9 km apart, making three of four messages a few bytes larger cut their screened time from 165 to 105 microseconds.

Cause: each size is a collective, and only their mix has all the bytes. The mix had no latency.

Fix: plain traffic's mix has the hops and the propagation delay of its farthest message, as a round of one size has. If only a small message goes far, that is too slow by at most its latency.
A training job's mix still has none, since its other collectives use the links while one waits. Its missing latency had [another cause](overlapped-collectives-lose-latency.md).

Test: `test_messages_of_several_sizes_have_the_latency_of_one_size`, in `tests/simulate/workload/test_plain.py`.

Cost: one more pass over the messages, once a job. It was not measured.
