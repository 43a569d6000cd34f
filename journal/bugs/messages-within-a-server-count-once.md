# A GPU's several messages within its server are timed as one

Kind: wrong answer. Status: fixed.

Found in tests of scores. Eight GPUs of a rack each sent eight plain messages to the other 64. The screen gave 0.020 s where the scale-up link needs 0.090 s.
The fine step was right, but its resilience was 0.222, though no message crossed a switch.

Cause: the time within servers was that of the largest single row of a collective. It ignored a GPU's other rows, what it receives, and the other sizes, which are collectives of their own.
That time is also the step on an infinitely fast fabric, which is the numerator of every stage's resilience.

Fix: `bytes_within_servers` adds up each GPU's bytes, in each direction, over all the traffic that it is given.

Training jobs were suspected too. On 300 random ones with 200 Gbps of scale-up, no screened or fine step beat its links. But on 12 the infinitely fast fabric did, by up to 21%,
where pipeline sends stay in a server beside other traffic. That step now has the same floor, from the same function.

Test: `tests/simulate/workload/test_plain.py` and `tests/attack/test_scale_up.py`, which count each link's bytes message by message.

Cost: none that we could measure. Only a job whose pipeline sends stay within a server adds up its traffic.
