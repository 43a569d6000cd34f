"""A search whose prices are floors ends only when nothing rests on one."""

from random import Random

import pytest
from msgspec.structs import replace

from fabricsearch.cli.client.audit_segments import segment_problems
from fabricsearch.decision.orders import Orders
from fabricsearch.fabric.assemble import assemble
from fabricsearch.search import passes
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import point_of, points_of
from fabricsearch.search.ledger import digest_of
from fabricsearch.search.race.rounds import LONG_SEARCH
from fabricsearch.search.trust import TrustTracker
from fabricsearch.simulate.result import SIMULATOR, BestCase, Result, SavedOrder
from tests.search.world import World, matches, scored, small_campaign


class WorldOfFloors(World):
    """Half of the orders cost up to 60% more than their prices, and a tenth fail.

    If it `gives_up`, a fifth of the wirings are slow, and are given up once a rival beats them.
    """

    def __init__(self, gives_up=False):
        super().__init__(small_campaign(), bounds=True)
        self.gives_up, self.given_up = gives_up, {}

    def carry_out(self, task, explorer):
        if task.stage != "order":
            self.task = task
            return super().carry_out(task, explorer)
        luck = Random(f"order {task.key}")
        cost = assemble(task.design, self.campaign).bill.cost * (
            1 + max(0, luck.uniform(-0.6, 0.6))
        )
        order = Result(
            key=task.key, stage="order", simulator=SIMULATOR["order"], design=task.design
        )
        if luck.random() < 0.1:
            return super().save(replace(order, outcome="failed", reason="no cages"), explorer)
        saved = SavedOrder(cost, True, (cost,))
        return super().save(replace(order, cost=cost, watts=1, order=saved), explorer)

    def save(self, result, explorer):
        self.given_up.pop(result.design, None)
        if self.gives_up and result.stage == "bound" and Random(result.key).random() < 0.2:
            self.given_up[result.design] = result
            best_case = BestCase(result.cost, result.step_time_s, result.resilience, 1)
            return explorer.unbuildable(self.task, "beaten", best_case=best_case)
        return super().save(replace(result, may_cost_more=True), explorer)

    def front(self):
        return Orders(self.log).front(self.results("screen"))


def is_beaten(result, front):
    own = point_of(result)
    others = (each for each in map(point_of, front) if each != own)
    return any(all(a <= b for a, b in zip(other, own, strict=True)) for other in others)


@pytest.mark.parametrize(
    ("killed_at", "is_long"), [(None, False), (150, False), (450, False), (None, True), (330, True)]
)
def test_the_front_and_the_rechecks_are_ordered_and_no_floor_prunes_a_bound(
    killed_at, is_long, monkeypatch
):
    monkeypatch.setattr(passes, "is_long", lambda _: is_long)
    world = WorldOfFloors()
    explorer = Explorer(world.campaign, 300)
    world.run(explorer, workers=10, until=lambda: len(world.log) == killed_at)
    if killed_at:
        explorer = Explorer(world.campaign, 300)
        for result in world.log:
            explorer.tell(result)
        world.run(explorer, workers=10)
    assert (explorer.stopped_because, explorer.spent) == ("budget", 300)
    orders, front = Orders(world.log), world.front()
    assert not any(r.may_cost_more for r in front + orders.payable(world.results("fine")))
    screened = {result.key for result in world.results("screen")}
    bounds = [bound for bound in world.results("bound") if bound.key not in screened]
    assert bounds and all(is_beaten(bound, front) for bound in orders.payable(bounds))
    rechecked = {result.key for result in world.results("fine")}
    offers = orders.payable(each for each in world.results("screen") if each.key in rechecked)
    assert all(matches(offers, member) for member in front)


def test_a_wiring_that_a_floor_made_it_give_up_is_counted_and_then_screened():
    world = WorldOfFloors(gives_up=True)
    world.run(explorer := Explorer(world.campaign, 300), workers=10)
    lacking = [each for each in world.given_up.values() if not matches(world.front(), each)]
    assert explorer.stopped_because == "budget" and not any(each.known_as for each in lacking)
    assert explorer.trust().too_slow == len(lacking) > 0
    explorer.extend(300 + len(lacking))
    world.run(explorer, workers=10)
    screened = {result.design for result in world.results("screen")}
    assert {each.design for each in lacking} <= screened


def test_an_audit_makes_the_same_checkpoints_as_a_search_that_has_orders():
    world = WorldOfFloors()
    world.run(Explorer(world.campaign, 300), workers=10)
    log = [replace(result, position=number) for number, result in enumerate(world.log, 1)]
    explorer = Explorer(world.campaign, 300)
    for result in log:
        explorer.tell(result)
    assert not list(segment_problems([(len(log), digest_of(explorer.cut()))], [], log))


def order_of(result, cost):
    fields = {"key": result.key, "stage": "order", "simulator": "", "design": result.design}
    if cost is None:
        return Result(**fields, outcome="failed")
    return Result(**fields, cost=cost, watts=1, order=SavedOrder(result.cost, True, (cost,)))


@pytest.mark.parametrize("seed", range(5))
def test_only_an_order_that_can_move_the_front_has_the_whole_log_read_again(seed, monkeypatch):
    """Some orders come before their screens, and some fail or cost less than their prices."""
    dice, log, readings = Random(seed), [], []
    reprice = TrustTracker.reprice
    monkeypatch.setattr(TrustTracker, "reprice", lambda *both: readings.append(reprice(*both)))
    for number in range(200):
        scores = dice.uniform(100, 200), dice.uniform(1, 2), dice.uniform(0, 1)
        screen = scored(number, *scores, may_cost_more=True)
        times = dice.choice([1] * 10 + [1.3] * 8 + [0.7, 0])
        log += dice.sample([screen, order_of(screen, times * screen.cost or None)], 2)
    explorer, screens = Explorer(small_campaign(), 300), []
    for count, result in enumerate(log, 1):
        explorer.tell(result)
        screens += [result] * (result.stage == "screen")
        front = points_of(Orders(log[:count]).front(screens))
        assert explorer._front().tolist() == front.tolist()
    assert len(readings) < 50


def test_the_twins_that_one_order_lets_through_are_ordered_in_one_round():
    """Each is a little dearer than the last, and all rise by a tenth. The last five never lead."""
    explorer, rounds = Explorer(small_campaign(search={"start_from_known": False}), 0), []
    costs = [*range(1000, 1050), *range(1200, 1205)]
    twins = [scored(n, cost, 1, 1, may_cost_more=True) for n, cost in enumerate(costs)]
    for twin in twins:
        explorer.tell(twin)
    while True:
        explorer.review()
        asked = {task.key for task in iter(explorer._rechecks.take, None) if task.stage == "order"}
        if not asked:
            break
        rounds.append(len(asked))
        for twin in (twin for twin in twins if twin.key in asked):
            explorer.tell(order_of(twin, 1.1 * twin.cost))
    assert len(rounds) == 2 and 50 <= sum(rounds) < 55


def orders_and_screens(explorer):
    """What it asks for of the wirings that it has been told."""
    explorer.review()
    tasks = iter(explorer.rechecks_by_offer()[""].take, None)
    return {(task.stage, task.key) for task in tasks}


def test_a_long_search_orders_its_front_and_opens_its_bounds_before_its_last_screen():
    """The bounds are twins of the member. Of the floors, one rises as it does."""
    explorer, member = Explorer(small_campaign(), LONG_SEARCH), scored("member", 100, 1, 0.9)
    explorer.rechecks_by_offer()[""].plan_apart()
    keys = "rises", "stays", "sure"
    bounds = [scored(key, 101, 1, 0.9, "bound", may_cost_more=key != "sure") for key in keys]
    for result in [replace(member, may_cost_more=True), *bounds]:
        explorer.tell(result)
    fillers = (scored(n, 200 + n, 2, 0.5, "bound") for n in range(LONG_SEARCH))

    def search_to(share):
        while explorer.spent < share * LONG_SEARCH:
            explorer.tell(next(fillers))
        return orders_and_screens(explorer)

    assert not search_to(0.7)
    assert search_to(0.8) == {("order", "member")}
    explorer.tell(order_of(member, 110))
    assert search_to(0.9) == {("order", "rises"), ("order", "stays")}
    explorer.tell(order_of(bounds[0], 111))
    explorer.tell(order_of(bounds[1], 102))
    assert search_to(0.985) == {("screen", "sure"), ("screen", "stays")}
