import os
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import front_of
from fabricsearch.search.handover import Handover
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import NO_FRONT
from tests.search.world import World, matches, scored, small_campaign

UNSEEDED = {"start_from_known": False}


def keys(results):
    return {result.key for result in results}


def front_is_covered(world):
    rechecked = [r for r in world.results("screen") if r.key in keys(world.results("fine"))]
    return all(matches(rechecked, member) for member in front_of(world.results("screen")))


@pytest.mark.parametrize(("budget", "workers"), [(50, 1), (500, 200)])
def test_it_saves_exactly_the_budget_and_covers_the_whole_front(budget, workers):
    world = World(small_campaign())
    explorer = Explorer(world.campaign, budget)
    asked = world.run(explorer, workers)
    assert explorer.stopped_because == "budget"
    assert len(world.results("screen")) == explorer.spent == budget
    assert len(set(asked)) == len(asked)
    assert front_is_covered(world)


@pytest.mark.parametrize(("budget", "workers"), [(1, 8), (5, 1), (10, 200)])
def test_a_budget_below_the_textbook_builds_screens_them_all_and_no_more(budget, workers):
    world = World(small_campaign())
    explorer = Explorer(world.campaign, budget)
    world.run(explorer, workers)
    assert explorer.stopped_because == "budget"
    builds = {build.candidate.wiring.key for build in baselines(world.campaign)}
    assert keys(world.results("screen")) == builds and len(builds) > budget
    assert front_is_covered(world)


def test_each_textbook_familys_own_front_is_rechecked_under_its_name():
    world = World(small_campaign())
    world.run(Explorer(world.campaign, 200), workers=30)
    screened = {result.key: result for result in world.results("screen")}
    builds = [screened[build.candidate.wiring.key] for build in baselines(world.campaign)]
    names = {result.key: result.known_as for result in world.results("fine")}
    for family in {build.known_as for build in builds}:
        front = front_of(result for result in screened.values() if result.known_as == family)
        assert family and all(names[member.key] == family for member in front)


def test_seeds_come_first_and_once_unless_they_are_outside_the_space():
    earlier = World(small_campaign())
    earlier.run(Explorer(earlier.campaign, 300))
    front = front_of(earlier.results("screen"))
    uppers = [Upper(parent=n, gbps=400, uplinks=1, switches=1) for n in range(9)]
    too_deep = Genome(tiers=(Attached(gbps=400, group=8), *uppers))
    seeds = [
        Task("screen", design, rivals=NO_FRONT) for design in (too_deep, *(r.design for r in front))
    ]
    world, asked = World(small_campaign(search=UNSEEDED)), []
    for budget in (len(front) // 2, len(front), len(front) + 50):  # Each is a new breeder.
        explorer = Explorer(world.campaign, budget)
        explorer.start_from(seeds)
        for result in world.log:
            explorer.tell(result)
        asked += world.run(explorer, workers=1)
    screened = [(r.key, r.source, r.known_as) for r in world.results("screen")]
    assert screened[: len(front)] == [(r.key, "search", None) for r in front]
    assert len(screened) == len(set(screened)) == len(front) + 50
    assert seeds[0] not in asked


@pytest.mark.parametrize("workers", [1, 200])
@pytest.mark.parametrize("budget", [10, 50, 100])
def test_seeds_leave_the_textbook_its_places_in_the_budget(budget, workers):
    earlier, world = World(small_campaign(search=UNSEEDED)), World(small_campaign())
    earlier.run(Explorer(earlier.campaign, 100))
    seeds = [Task("screen", result.design) for result in earlier.results("screen")]
    explorer = Explorer(world.campaign, budget)
    explorer.start_from(seeds)
    world.run(explorer, workers)
    builds = {build.candidate.wiring.key for build in baselines(world.campaign)}
    assert builds <= keys(world.results("screen")) <= builds | keys(earlier.results("screen"))
    assert (explorer.stopped_because, explorer.spent) == ("budget", max(budget, len(builds)))
    explorer.extend(200)
    world.run(explorer)
    assert keys(world.results("screen")) >= keys(earlier.results("screen"))


def test_without_start_from_known_nothing_comes_from_the_textbook():
    world = World(small_campaign(search=UNSEEDED))
    world.run(Explorer(world.campaign, 100))
    assert {(result.source, result.known_as) for result in world.log} == {("search", None)}


@pytest.mark.parametrize(
    ("budget", "spent", "cap"),
    [
        (10, 0, 10),
        (10**4, 0, 64),
        (10**5, 0, 500),
        (10**5, 200, 1200),
        (20_000, 900, 800),
        (20_000, 2000, 1000),
        (4000, 2400, 800),
    ],
)
def test_screens_in_flight_are_capped_by_what_is_known(budget, spent, cap):
    explorer = Explorer(small_campaign(), budget)
    for n in range(spent):
        explorer.tell(scored(n, 1, 1, 1))
    assert len(list(iter(lambda: explorer.ask(fine=False), None))) == cap


def test_a_lost_task_comes_again_once_however_often_it_is_reported():
    explorer = Explorer(small_campaign(), 3)
    tasks = list(iter(explorer.ask, None))
    explorer.lost(tasks[1])
    explorer.lost(tasks[1])
    assert list(iter(explorer.ask, None)) == [tasks[1]]


def test_a_lost_recheck_comes_again_and_holds_up_the_end():
    world = World(small_campaign(search=UNSEEDED))
    explorer = Explorer(world.campaign, 1)
    while not world.log:
        world.carry_out(explorer.ask(), explorer)
    assert explorer.ask(fine=False) is None
    recheck = explorer.ask()
    explorer.lost(recheck)
    assert explorer.stopped_because is None
    assert world.run(explorer) == [recheck]
    assert explorer.stopped_because == "budget"


def test_failed_results_count_but_users_and_reused_ones_do_not():
    explorer = Explorer(small_campaign(search=UNSEEDED), 1)
    explorer.tell(scored("own", 1, 1, 1, source="user"))
    explorer.tell(scored("old", 2, 2, 0, source="reused"))
    task = explorer.ask(fine=False)
    assert explorer.spent == 0
    explorer.tell(replace(scored("bad", None, None, None, design=task.design), outcome="failed"))
    assert explorer.spent == 1
    assert [task.key for task in iter(explorer.ask, None)] == ["own"]


def test_a_users_genome_of_any_shape_leaves_breeding_unharmed():
    rails = Attached(400, 8, stride=8), Upper(2, 400, 4, 4)
    odd = Genome((Attached(400, 8), Upper(0, 400, 4, 4), *rails))
    world = World(small_campaign(search=UNSEEDED))
    explorer = Explorer(world.campaign, 600)
    explorer.tell(
        scored(assemble(odd, world.campaign).wiring.key, 1, 1, 1, design=odd, source="user")
    )
    world.run(explorer, workers=10)
    assert explorer.stopped_because == "budget"


def test_a_tiny_space_is_saved_whole_and_ends_as_exhausted():
    world = World(small_campaign(gpus=8, server=2, ports=5, nic_ports=1, max_tiers=1))
    explorer = Explorer(world.campaign, 100_000)
    world.run(explorer, workers=8)
    every_key = set()
    for genome in filter(None, Space(world.campaign).everything()):
        try:
            every_key.add(assemble(genome, world.campaign).wiring.key)
        except Unbuildable:
            continue
    assert explorer.stopped_because == "exhausted"
    assert len(every_key) > 20
    assert sorted(result.key for result in world.results("screen")) == sorted(every_key)


@pytest.mark.parametrize("limit", [{"max_cost": 1000}, {"max_switches": 2}, {"max_watts": 50}])
def test_with_nothing_buildable_the_message_names_the_limit(limit):
    world = World(small_campaign(nic_ports=1, max_tiers=2, **limit))
    explorer = Explorer(world.campaign, 100)
    world.run(explorer)
    assert explorer.stopped_because == "stalled"
    assert next(iter(limit)) in explorer.message


def test_a_long_run_of_refusals_does_not_show_that_nothing_is_left():
    explorer = Explorer(small_campaign(), 100)
    while task := explorer.ask():
        explorer.unbuildable(task, "max_cost")
    assert explorer.stopped_because == "stalled"


@pytest.mark.parametrize("seed", range(3))
def test_wirings_just_over_a_tight_limit_lead_to_one_that_keeps_it(seed):
    shape = {"gpus": 2048, "ports": 32, "nic_ports": 1}
    spines = Upper(0, 400, 1, 1, pod_size=29, dimensions=(Dimension("mesh", 400, 3),))
    cheap = assemble(Genome((Attached(400, 31), spines)), small_campaign(**shape))
    world = World(small_campaign(**shape, search={"seed": seed}, max_cost=cheap.bill.cost))
    asked = world.run(Explorer(world.campaign, 1), workers=20, until=lambda: world.log)
    assert world.log and len(asked) < 5000


def test_a_search_says_what_keeps_wirings_out_before_it_ends():
    explorer = Explorer(small_campaign(), 100)
    for _ in range(100):
        explorer.unbuildable(explorer.ask(), "max_cost", problem="it costs too much")
    assert explorer.stopped_because is None
    assert explorer.message.endswith("they broke: max_cost. Most often, it costs too much")


def test_a_successor_breeds_on_from_the_log_and_repeats_nothing():
    world = World(small_campaign())
    world.run(Explorer(world.campaign, 900), workers=20, until=lambda: len(world.log) >= 600)
    successor = Explorer(world.campaign, 900)
    for result in world.log:
        successor.tell(result)
    saved = {(result.stage, result.design) for result in world.log}
    asked = world.run(successor, workers=20)
    assert not saved & {(task.stage, task.design) for task in asked}
    assert len(world.results("screen")) == 900
    assert successor.stopped_because == "budget"


@pytest.mark.parametrize("budget", [600, 610, 900])
def test_a_successor_works_before_it_is_told_the_log_and_keeps_to_the_budget(budget):
    world = World(small_campaign(search=UNSEEDED))
    first = Explorer(world.campaign, 600)
    while task := first.ask(fine=False):
        world.carry_out(task, first)
    handover, log = first.hand_over(), list(world.log)
    successor = Explorer(world.campaign, budget)
    successor.start_early(handover, spent=600)
    early = list(iter(successor.ask, None))
    assert [task for task in early if task.stage == "fine"] == handover.rechecks != []
    room = min(budget // 5, budget - 600)
    assert room / 4 <= len(early) - len(handover.rechecks) <= room / 4 + 1
    for result in log:
        successor.tell(result)
    early += iter(successor.ask, None)
    screens = {task.design for task in early if task.stage == "screen"}
    assert len(screens - {result.design for result in log}) == room
    assert successor.stopped_because is None
    successor.caught_up()
    for task in early:
        world.carry_out(task, successor)
    assert not set(early) & set(world.run(successor, workers=20))
    assert successor.stopped_because == "budget"
    assert len(world.results("screen")) == budget
    assert front_is_covered(world)


def test_an_early_start_leaves_room_for_textbook_builds():
    explorer = Explorer(small_campaign(), 5)
    explorer.start_early(Handover([scored("parent", 1, 1, 1)], []), spent=1)
    assert explorer.ask() is None
    explorer.caught_up()
    assert explorer.ask().source == "textbook"


def test_after_a_long_log_the_first_children_are_bred_from_its_best():
    campaign = small_campaign(search=UNSEEDED)
    space, random = Space(campaign), Random(1)
    best = space.snap(Genome((Attached(400, 7, stride=4), Upper(0, 400, 5, 7))))
    successor = Explorer(campaign, 10_000)
    successor.tell(scored("best", 1, 1, 1, design=best))
    for n, genome in enumerate(filter(None, (space.draw(random) for _ in range(8000)))):
        successor.tell(scored(n, 2, 2 + n, 0, design=genome))
    children = [successor.ask(fine=False).design for _ in range(40)]
    assert successor.spent > 2500
    assert any(child.tiers[0] == best.tiers[0] for child in children)


def test_a_finished_log_needs_nothing_more_until_it_is_extended():
    world = World(small_campaign())
    world.run(Explorer(world.campaign, 300), workers=20)
    successor = Explorer(world.campaign, 300)
    for result in world.log:
        successor.tell(result)
    assert successor.ask() is None
    assert successor.stopped_because == "budget"
    successor.extend(400)
    assert successor.stopped_because is None
    world.run(successor, workers=20)
    assert len(world.results("screen")) == 400
    assert front_is_covered(world)


def test_proposals_depend_on_the_seed_and_not_on_string_hashing():
    script = (
        "import sys; from fabricsearch.search.explorer import Explorer;"
        "from tests.search.world import World, small_campaign;"
        "campaign = small_campaign(search={'seed': int(sys.argv[1])});"
        "print(World(campaign).run(Explorer(campaign, 200), workers=10))"
    )

    def proposals(seed, hash_seed):
        environment = {**os.environ, "PYTHONHASHSEED": hash_seed}
        command = [sys.executable, "-c", script, seed]
        return subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[2])

    assert proposals("1", "1") == proposals("1", "2") != proposals("2", "1")
