# A neighbour with very many micro-batches sends its gradients too often

Kind: wrong answer. Status: open.

A step of over 80,000 tasks is run with fewer micro-batches, and its own time is extrapolated. As another tenant's neighbour it is only shortened, so it reduces its gradients more often than it should.
Beside a job of 40,000 micro-batches on one shared link, a light job's final step is 0.237 s. With the whole neighbour it is 0.219 s, so it is 8% too slow. A job whose step is nearly as long as the neighbour's was not changed.

To try: scale the bytes that a shortened neighbour sends once a step by the share of its micro-batches that are run. Its mean load would then be right, in bursts that are too short.

Test: `test_a_neighbour_of_very_many_micro_batches_sends_its_gradients_once_a_step` in `tests/simulate/test_tenants.py`, which is expected to fail.
