import numpy as np
import pytest

from fabricsearch.simulate.fine.routes.alike import alike_on_servers
from fabricsearch.simulate.fine.routes.resources import MESSAGE, OnServers, own_resources

SERVERS, OWN, TRANSFERS = 12, 6, 3


@pytest.mark.parametrize("share_apart", [0, 0.2, 1])
@pytest.mark.parametrize("seed", range(10))
def test_resources_share_a_number_just_when_they_have_the_same_speed_and_loads(seed, share_apart):
    random = np.random.default_rng(seed)
    speeds = random.choice([1.0, 2.0], (2, OWN))[random.integers(2, size=SERVERS)]
    parts, messages = [], np.zeros((TRANSFERS, SERVERS, OWN))
    for transfer in range(TRANSFERS):
        loads = random.integers(3, size=(2, OWN), dtype=np.uint64)
        server = np.flatnonzero(random.random(SERVERS) < 0.7).astype(np.int32)
        row = random.integers(2, size=len(server), dtype=np.int32)
        parts.append(OnServers(np.full_like(row, transfer), server, row, loads * MESSAGE))
        messages[transfer, server] = loads[row]
    apart = random.random(speeds.shape) < share_apart
    found = alike_on_servers(parts[::-1], own_resources(speeds, apart), TRANSFERS)
    messages = messages.reshape(TRANSFERS, -1)

    numbers, columns = {}, enumerate(zip(speeds.ravel(), *messages, strict=True))
    kinds = (resource if apart.flat[resource] else column for resource, column in columns)
    assert found.number.tolist() == [numbers.setdefault(kind, len(numbers)) for kind in kinds]
    table = np.zeros((TRANSFERS, len(numbers)))
    transfer = np.arange(TRANSFERS).repeat(np.diff(found.loads.first))
    np.add.at(table, (transfer, found.loads.resource), found.loads.usage)
    assert found.loads.usage.all()
    assert (table[:, found.number] == messages).all()
