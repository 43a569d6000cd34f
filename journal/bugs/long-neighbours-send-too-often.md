# A neighbour with very many micro-batches sent its gradients too often

Kind: wrong answer. Status: fixed.

A step of over 80,000 tasks is run with fewer micro-batches, and its own time is extrapolated. As another tenant's neighbour it is only shortened, so it reduces its gradients more often than it should.
Beside a job of 40,000 micro-batches on one shared link, a light job's final step is 0.237 s. With the whole neighbour it is 0.219 s, so it is 8% too slow. A job whose step is nearly as long as the neighbour's was not changed.

Fix: the bytes that a shortened neighbour sends once a step are scaled by the share of its step that is run, over the tenant's own share. So two jobs that are shortened alike still meet each other's whole gradients. The mean load is right, though the bursts are too short. That light job now takes 0.2188 s, and 0.2189 s beside the whole neighbour.

Test: `test_a_neighbour_of_very_many_micro_batches_sends_its_gradients_once_a_step` in `tests/simulate/test_tenants.py`.
