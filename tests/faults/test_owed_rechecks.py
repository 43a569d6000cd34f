"""The checker of histories knows the rule of peers, which no short history reaches."""

from types import SimpleNamespace

import msgspec
import pytest

from fabricsearch.decision.filters import Question
from tests.report import samples
from tests.report.test_question import World, at
from validation.history.checks.picks import FEWEST_PEERS, _owed

PRICE = 1000


def owed(world):
    log = [msgspec.to_builtins(each) for each in world.log]
    record = SimpleNamespace(
        log=log,
        upto=lambda _, stage=None: [r for r in log if stage in (None, r["stage"])],
        submit={"scores": str(world.campaign.cluster.gpus)},
        complete_to=1,
    )
    stages = "screen", "fine"
    return _owed(record, {"upto": 1}, {"gpu_price": PRICE}, stages, 0, only_likely=True)


@pytest.mark.parametrize(
    ("odd_s", "slower", "is_owed"),
    [(1.015, 0, True), (1.04, 0, False), (1.04, 20, True)],
    ids=["a faster peer", "no peer", "a peer among the fastest"],
)
def test_a_gain_is_owed_to_the_wirings_whose_peer_has_it(odd_s, slower, is_owed):
    """Ten wirings would win by 0.6% if they gained the 2% that the odd one has."""
    world = World(0, wirings=0, price=PRICE)
    gpus_cost = PRICE * world.campaign.cluster.gpus
    rows = [(1.5 * gpus_cost, 2)] * slower + [(0.05 * gpus_cost, 1)] * (FEWEST_PEERS + 10 - slower)
    rows += [(0.06 * gpus_cost, odd_s)] + [(0.034 * gpus_cost, 1.03)] * 10
    for number, row in enumerate(rows):
        true = samples.result(number, row[0] + number / 1000, row[1], 0.9, links=0, switches=0)
        for stage, scored in world.scores.items():
            scored[true.key] = at(stage, true, -0.02 * (row[1] == odd_s and stage != "screen"))
    world.log = [*world.scores["screen"].values(), *[*world.scores["fine"].values()][:-10]]
    assert len(owed(world)) == 10 * is_owed
    world.settle(Question())
    assert world.standing.settled and not owed(world)
