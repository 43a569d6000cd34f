"""Orders decide the pick, where they cost or draw more than their wirings' prices."""

import random

import pytest
from msgspec.structs import replace

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.report.pick import pick_section
from fabricsearch.report.progress import stage_note
from tests.report import samples
from tests.report.test_question import World, at, failed


def world_of_floors(seed, most_dearer=0.2):
    world, draw = World(seed, wirings=120), random.Random(seed)
    for scored in world.scores.values():
        scored |= {key: replace(each, may_cost_more=True) for key, each in scored.items()}
    world.log = [world.scores[each.stage][each.key] for each in world.log]
    world.scores["order"] = {
        key: samples.order(
            each, draw.uniform(0, most_dearer), watts=each.watts * draw.uniform(1, 1.2)
        )
        for key, each in world.scores["screen"].items()
    }
    return world


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("filters", [Filters(), Filters(max_cost=400), Filters(max_watts=40)])
def test_the_pick_is_the_best_by_orders_and_just_the_rechecked_are_ordered(seed, filters):
    world, question = world_of_floors(seed), Question(None, filters)
    world.settle(question)
    orders = Orders(world.scores["order"].values())
    truth = Ranking(world.campaign, points(map(orders.priced, world.scores["final"].values())))
    pick, best = world.pick(question), truth.passing(filters)[0]
    assert world.standing.settled and filters.admits(pick)
    assert truth.training_cost(pick, truth.gpu_price) < 1.005 * truth.training_cost(
        best, truth.gpu_price
    )
    for finalist in shortlist(world.overview(question).ranking_for(filters), filters):
        order = orders.by_key[finalist.result.key]
        assert (finalist.result.cost, finalist.result.watts) == (order.cost, order.watts)
    ordered, rechecked = ([r.key for r in world.log if r.stage == s] for s in ("order", "fine"))
    assert sorted(ordered) == sorted(rechecked)


def test_a_wiring_that_cannot_be_ordered_is_passed_over_with_a_note():
    (first := world_of_floors(1)).settle(question := Question())
    loser, world = first.pick(question), world_of_floors(1)
    world.scores["order"][loser.key] = failed("order", loser.result)
    world.settle(question)
    assert world.standing.settled and world.pick(question).key != loser.key
    said = " ".join(pick_section(world.overview(question)).sentences)
    assert f"{loser.key[:8]} is passed over, since it has no order" in said


def test_a_floor_is_called_one_until_it_is_ordered():
    world, question = world_of_floors(2), Question()
    assert "as a floor" in stage_note(world.overview(question).front)
    assert "floor" not in stage_note(World(2, wirings=20).overview(question).front)
    assert (
        "Its cost is a floor until it is ordered."
        in pick_section(world.overview(question)).sentences
    )
    world.settle(question)
    said = " ".join(pick_section(world.overview(question)).sentences)
    assert "until it is ordered" not in said and "not proved to be the cheapest" in said


@pytest.mark.parametrize("has_order", [True, False])
def test_a_budget_that_only_a_price_keeps_is_told_why_nothing_passes(has_order):
    world = world_of_floors(3)
    cheapest = min(world.scores["screen"].values(), key=lambda each: each.cost)
    world.scores["order"][cheapest.key] = (
        samples.order(cheapest, 0.1) if has_order else failed("order", cheapest)
    )
    world.settle(question := Question(None, Filters(max_cost=cheapest.cost)))
    section = pick_section(world.overview(question), question.filters)
    why = "passes by its price, but its order costs" if has_order else "has no order"
    assert section.sentences[0] == "Nothing passes the filters."
    assert cheapest.key[:8] in section.sentences[1] and why in section.sentences[1]


def test_a_probe_whose_order_is_dear_does_not_pass_its_place_to_the_next_twin():
    """Each of a slow family's twins is the cheapest of them until it is ordered."""
    world, rails = World(0, wirings=0), Genome((Attached(400, 8, stride=8),))
    wirings = [samples.result(n, 500 + n, 1 + n / 1e4, 0.8) for n in range(300)]
    floor = {"design": rails, "may_cost_more": True}
    wirings += [samples.result(1000 + n, 400 + n / 1000, 2, 0.8, **floor) for n in range(300)]
    for stage, scored in world.scores.items():
        scored |= {each.key: at(stage, each) for each in wirings}
    world.scores["order"] = {r.key: samples.order(r, 0.01 * r.may_cost_more) for r in wirings}
    world.log = [*world.scores["screen"].values(), world.scores["fine"][wirings[0].key]]
    taken = world.settle(Question())
    assert world.standing.settled
    assert sum(each.stage == "fine" and each.design == rails for each in taken) < 100
