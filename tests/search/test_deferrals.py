import msgspec
import pytest

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.deferrals import Deferrals
from fabricsearch.search.evidence import Unscored
from fabricsearch.search.explorer import Explorer
from fabricsearch.store.base import MAX_COMMIT_BYTES
from tests.search.world import World, small_campaign

HOPELESS = 1e12, 1e3, 0


class SlowWorld(World):
    """Puts off every wiring with a bundle, and gives it the best case that `hope` makes up."""

    def __init__(self, hope):
        super().__init__(small_campaign())
        self.hope = hope
        self.put_off = {}

    def carry_out(self, task, explorer):
        if task.rivals is not None and task.design.bundles:
            self.put_off[task.design] = self.hope(len(self.put_off))
            explorer.too_slow(task, self.put_off[task.design])
        else:
            super().carry_out(task, explorer)


def every_other(count):
    """Half can never be matched, not even by each other."""
    return (1.1**-count, 1.1**count / 1e30, 1) if count % 2 else HOPELESS


def test_slow_wirings_that_the_front_matches_are_counted_by_family_and_builds_by_name():
    world = SlowWorld(lambda _: HOPELESS)
    explorer = Explorer(world.campaign, 300)
    world.run(explorer, workers=10)
    trust = explorer.trust()
    assert explorer.stopped_because == "budget"
    assert not any(result.design.bundles for result in world.log)
    assert trust.too_slow == len(world.put_off) > len(trust.unscored)
    assert all(row.matched and row.design in world.put_off for row in trust.unscored)
    assert {row.known_as for row in trust.unscored} == {"zcube", None}


@pytest.mark.parametrize("hope", [every_other, lambda _: (1, 1, 1)])
@pytest.mark.parametrize("killed_at", [None, 60, 200])
def test_a_slow_wiring_that_the_front_may_lack_is_screened_even_by_a_successor(hope, killed_at):
    world = SlowWorld(hope)
    explorer = Explorer(world.campaign, 300)
    asked = world.run(explorer, workers=10, until=lambda: len(world.log) == killed_at)
    if killed_at:
        record = msgspec.msgpack.encode(explorer.trust().unscored)
        explorer = Explorer(world.campaign, 300)
        explorer.inherit(msgspec.msgpack.decode(record, type=list[Unscored]))
        for result in world.log:
            explorer.tell(result)
        asked += world.run(explorer, workers=10)
    assert explorer.stopped_because == "budget"
    assert all(row.matched for row in explorer.trust().unscored)
    retried = {task.design for task in asked if task.stage == "screen" and task.rivals is None}
    left = [case for design, case in world.put_off.items() if design not in retried]
    assert retried
    assert all(case == HOPELESS for case in left)
    assert explorer.trust().too_slow >= len(left)


def test_a_slow_wiring_holds_up_the_end_after_the_budget_is_spent_and_comes_again_if_lost():
    world = World(small_campaign())
    world.run(Explorer(world.campaign, 5))
    explorer = Explorer(world.campaign, 50)
    slow = list(iter(explorer.ask, None))[-1]
    explorer.too_slow(slow, (1, 1, 1))
    explorer.too_slow(slow, (1, 1, 1))
    successor = Explorer(world.campaign, 5)
    successor.inherit(explorer.trust().unscored)
    for result in world.log:
        successor.tell(result)
    successor.lost(retry := successor.ask())
    assert (retry.design, retry.rivals, successor.stopped_because) == (slow.design, None, None)
    assert world.run(successor)[0] == retry
    assert (successor.stopped_because, successor.trust().too_slow) == ("budget", 0)


def test_the_record_fits_a_commit_and_a_wiring_stays_in_it_from_its_naming_to_its_screen():
    deferrals, named, screened = Deferrals(), set(), set()
    designs = [Genome((Attached(400, group),)) for group in range(10_000)]
    for cheaper, design in enumerate(designs):
        scores = {"cost": 1e9 - cheaper, "step_time_s": 1, "resilience": 1}
        deferrals.add(Unscored(family="slow", design=design, **scores))
    for _ in range(5):
        rows = deferrals.rows()
        assert len(msgspec.msgpack.encode(rows)) < MAX_COMMIT_BYTES / 4
        assert named - screened <= {row.design for row in rows}
        named |= {row.design for row in rows}
        for design in (rows[0].design, *(task.design for task in deferrals.release())):
            assert named - screened <= {row.design for row in deferrals.rows()}
            assert deferrals.settle(design)
            screened.add(design)
    assert deferrals.waiting == len(designs) - len(screened)
