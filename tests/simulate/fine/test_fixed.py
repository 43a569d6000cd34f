import numpy as np
import pytest

from fabricsearch.simulate.fine.fixed import FixedLoads
from fabricsearch.simulate.routing.network import NONE

LINKS, SERVERS, OWN, TRANSFERS = 30, 12, 6, 3


@pytest.mark.parametrize("varying", [0, LINKS, LINKS + SERVERS * OWN])
@pytest.mark.parametrize("seed", range(10))
def test_resources_share_a_number_just_when_they_are_as_busy_in_every_transfer(seed, varying):
    random = np.random.default_rng(seed)
    speeds = random.choice([1.0, 2.0], (2, OWN))[random.integers(2, size=SERVERS)]
    bytes_per_s = np.append(random.choice([1.0, 2.0], LINKS), speeds)
    gathered, messages = FixedLoads(bytes_per_s, LINKS, SERVERS), []
    for _ in range(TRANSFERS):
        on_links, rows = (random.choice([0.0, 1.0, 2.0], shape) for shape in (LINKS, (2, OWN)))
        row = random.integers(NONE, 2, SERVERS, np.int32)
        gathered.add(on_links, row, rows)
        messages.append(np.append(on_links, rows[row] * (row != NONE)[:, None]))
    fixed, busy_s = gathered.merged(varying), np.array(messages) / bytes_per_s

    numbers = {}
    kinds = (r if r < varying else tuple(column) for r, column in enumerate(busy_s.T))
    assert fixed.alike.tolist() == [numbers.setdefault(kind, len(numbers)) for kind in kinds]
    (first, number, amount), table = fixed.messages, np.zeros((TRANSFERS, len(numbers)))
    table[np.repeat(range(TRANSFERS), np.diff(first)), number] = amount
    assert amount.all()
    assert ((table / fixed.bytes_per_s)[:, fixed.alike] == busy_s).all()
