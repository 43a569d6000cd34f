"""What a question has scored before its pick is settled, in worlds whose true scores are known."""

import dataclasses
import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fabricsearch.decision import question as planning
from fabricsearch.decision.contest import FEWEST_PEERS
from fabricsearch.decision.filters import Filters, Question, figure
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.records import Proposal
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.report.overview import Overview
from fabricsearch.report.pages import front_page
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.search.front import front_of
from fabricsearch.simulate.result import SIMULATOR, Result
from tests.report import samples

PRICE = 100


def at(stage, result, slower=0.0, **fields):
    step_time_s = result.step_time_s * (1 + slower)
    simulator = SIMULATOR[stage]
    return replace(result, stage=stage, simulator=simulator, step_time_s=step_time_s, **fields)


def failed(stage, result):
    fields = {"outcome": "failed", "reason": "no route", "design": result.design}
    return Result(key=result.key, stage=stage, simulator=SIMULATOR[stage], **fields)


class Scores(dict):
    """By stage and key. Unless orders are given, each costs its wiring's price."""

    def __missing__(self, stage):
        return {key: samples.order(each) for key, each in self["screen"].items()}


class World:
    """A campaign that has re-checked the screen's front. Each stage errs less than the last."""

    def __init__(self, seed, wirings=400, price=PRICE, screen_error=0.03):
        draw, self.campaign = random.Random(seed), samples.campaign(gpu_price=price)
        self.scores = Scores(screen={}, fine={}, final={})
        for number in range(wirings):
            cost = draw.uniform(100, 1500)
            scores = cost, 1 + draw.uniform(30, 90) / cost, draw.uniform(0.3, 1)
            true = samples.result(number, *scores, watts=cost * draw.uniform(0.05, 0.2))
            errors = {"screen": draw.uniform(0, screen_error), "fine": draw.gauss(0, 0.002)}
            for stage, scored in self.scores.items():
                wobble = draw.gauss(0, 0.003) * (stage != "final")
                resilience = min(1, true.resilience + wobble)
                scored[true.key] = at(stage, true, errors.get(stage, 0), resilience=resilience)
        self.log = list(self.scores["screen"].values())
        self.log += [self.scores["fine"][member.key] for member in front_of(self.log)]

    def settle(self, question, proposals=()):
        """Returns the results that it took."""
        before, asked = len(self.log), Counter()
        while (plan := Evidence(self.campaign, self.log).plan(question, proposals, (), asked)).keys:
            self.log += map(self.scores[plan.stage].__getitem__, plan.keys)
            asked[plan.stage] += len(plan.keys)
        self.standing = plan.standing()
        return self.log[before:]

    def screen_too_slowly(self, keys, slower, stage="screen", **fields):
        """So they are far behind the screen's front, and have not been re-checked."""
        for scored in self.scores.values():
            scored |= {key: replace(scored[key], **fields) for key in keys}
        screens = self.scores["screen"]
        screens |= {key: at("screen", screens[key], slower) for key in keys}
        self.log = [at(stage, each) if key in keys else each for key, each in screens.items()]
        self.log += [
            self.scores["fine"][m.key] for m in front_of(screens.values()) if m.key not in keys
        ]

    def overview(self, question):
        fine = [result for result in self.log if result.stage == "fine"]
        front = samples.front(front_of(fine))
        overview = Overview(
            self.campaign,
            samples.status(final_position=front.upto),
            front,
            marked=[],
            every_result=fine,
            verdicts=[result for result in self.log if result.is_verdict],
            orders=[result for result in self.log if result.stage == "order"],
        )
        return overview if question.gpu_price is None else overview.at_gpu_price(question.gpu_price)

    def pick(self, question):
        rows = pick_rows(self.overview(question), question.filters)
        return rows[0].point if rows else None

    def regret(self, question):
        truth = Ranking(question.campaign_of(self.campaign), points(self.scores["final"].values()))
        best, pick = next(iter(truth.passing(question.filters)), None), self.pick(question)
        if not (best and pick):
            return float(bool(best or pick))
        ours, least = (truth.training_cost(point, truth.gpu_price) for point in (pick, best))
        return ours / least - 1


def random_question(draw):
    bounds = {
        "max_cost": draw.uniform(150, 900),
        "max_step_time_s": draw.uniform(1.04, 1.2),
        "min_resilience": draw.uniform(0.5, 0.98),
        "max_watts": draw.uniform(10, 80),
    }
    chosen = {name: bound for name, bound in bounds.items() if draw.random() < 0.4}
    return Question(draw.choice([None, 5, 30, 400]), Filters(**chosen))


@pytest.mark.parametrize("seed", range(6))
def test_a_settled_pick_is_final_and_has_little_regret(seed):
    world, draw = World(seed), random.Random(seed)
    for question in (random_question(draw) for _ in range(6)):
        taken = world.settle(question)
        assert sum(result.stage == "final" for result in taken) <= 30
        assert world.regret(question) < 0.005
        listed = shortlist(world.overview(question).ranking_for(question.filters), question.filters)
        assert all(finalist.result.stage == "final" for finalist in listed)
    assert len({(result.stage, result.key) for result in world.log}) == len(world.log)


def test_a_power_limit_finds_the_wiring_that_was_only_screened():
    world = World(1)
    question = Question(filters=Filters(max_watts=20))
    assert world.regret(question) > 0.02
    world.settle(question)
    assert world.regret(question) == 0


@pytest.mark.parametrize("seed", range(4))
def test_bounds_that_a_question_makes_matter_are_screened_first(seed, monkeypatch):
    world, draw = World(seed, screen_error=0.005), random.Random(seed)
    on_front = {result.key for result in world.log if result.stage == "fine"}
    for place, result in enumerate(world.log):
        if result.key not in on_front:
            world.log[place] = at("bound", result, -draw.choice([0, 0.01, 0.1]))
    for question in [Question(filters=Filters(max_watts=20)), random_question(draw)]:
        world.settle(question)
        assert world.regret(question) < 0.005
    screened = {result.key for result in world.log if result.stage == "screen"}
    assert on_front < screened and len(screened) < 300
    assert {result.key for result in world.log if result.stage == "fine"} <= screened


def test_the_band_widens_to_the_largest_gap_that_was_seen():
    gaps = []
    for error in (0.001, 0.05):
        world = World(2, screen_error=error)
        world.settle(Question())
        gaps.append(Evidence(world.campaign, world.log).plan(Question()).gap)
        assert world.regret(Question()) == 0
    assert gaps[0] == pytest.approx(0.01) and 0.04 < gaps[1] < 0.06


@pytest.mark.parametrize("seed", range(4))
def test_a_settled_question_has_rechecked_all_that_its_plain_rules_name(seed):
    """One slow wiring has shed most of its delay, which no estimate expects of another."""
    world = World(seed, wirings=1500, price=5, screen_error=0.002)
    screens = world.scores["screen"]
    odd = max(screens.values(), key=lambda each: each.step_time_s)
    world.scores["fine"][odd.key] = at("fine", odd, -0.1 * (seed % 2), cost=odd.cost)
    world.log = [each for each in world.log if (each.stage, each.key) != ("fine", odd.key)]
    world.log.append(world.scores["fine"][odd.key])
    world.settle(Question())
    fine = Ranking(world.campaign, points(r for r in world.log if r.stage == "fine"))
    screened = Ranking(world.campaign, points(screens.values()))
    best, done = fine.training_cost(fine.order[0], 5), {point.key for point in fine.wirings}
    floor_s = 0.999 * min(point.step_time_s for point in fine.wirings)

    def delay(key):
        return math.log(max(1, screens[key].step_time_s / floor_s)) + 0.03

    def wins(point, share, margin):
        share = max(share, floor_s / point.step_time_s)
        return screened.training_cost(point, 5) * share < best * (1 - margin)

    gains = {p.key: math.log(screens[p.key].step_time_s / p.step_time_s) for p in fine.wirings}
    shed = max(gain / delay(key) for key, gain in gains.items())
    likely = [p.key for p in screened.order if wins(p, math.exp(-shed * delay(p.key)), 0.005)]
    firsts = [p.key for p in screened.order if wins(p, 1 - world.standing.gap, 0.001)][:60]
    assert world.standing.settled and firsts and done.issuperset(likely + firsts)
    assert likely or not seed % 2


@pytest.mark.parametrize(("odd_s", "is_peer"), [(1.015, True), (1.08, False)])
def test_a_large_gain_calls_for_rechecks_only_of_wirings_that_screen_no_faster(odd_s, is_peer):
    """A thousand wirings are within 1% of the best. One that costs more has gained 1.5%."""
    world = World(0, wirings=0, price=1000)
    rows = [(5000 + n, 1) for n in range(FEWEST_PEERS)] + [(6000, odd_s), (100, 1.015)]
    rows += [(101 + n / 100, 1.02 + n / 1e6) for n in range(1000)]
    for number, row in enumerate(rows):
        true = samples.result(number, *row, 0.9)
        for stage, scored in world.scores.items():
            gain = 0.015 * (row[0] == 6000 and stage != "screen")
            scored[true.key] = at(stage, true, -gain)
    world.log = [*world.scores["screen"].values()]
    world.log += [*world.scores["fine"].values()][: FEWEST_PEERS + 2]
    rechecks = sum(result.stage == "fine" for result in world.settle(Question()))
    assert world.standing.settled and world.regret(Question()) == 0
    assert rechecks == 1000 if is_peer else rechecks < 200


def test_a_tight_bound_gets_its_fine_score_beside_its_screen():
    world = World(1, screen_error=0.005)
    on_front = {result.key for result in world.log if result.stage == "fine"}
    world.log = [r if r.key in on_front else at("bound", r) for r in world.log]
    plan = Evidence(world.campaign, world.log).plan(Question(filters=Filters(max_watts=20)))
    assert plan.stage == "screen" and {("fine", key) for key in plan.keys} <= {*plan.alongside}


def test_the_plan_does_not_depend_on_the_order_of_the_log_or_on_its_parts():
    world, question = World(3), Question(30, Filters(max_watts=40))
    whole = Evidence(world.campaign, world.log).plan(question)
    random.Random(3).shuffle(world.log)
    parts = Evidence(world.campaign, world.log[:150])
    parts.extend(Evidence(world.campaign, world.log[150:]))
    assert whole.keys and parts.plan(question) == whole


def test_no_more_than_so_many_challengers_are_scored(monkeypatch):
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 8)
    world = World(4, screen_error=0.2)
    assert sum(result.stage == "fine" for result in world.settle(Question())) <= 16
    assert Evidence(world.campaign, world.log).plan(Question()).beyond > 0


@pytest.mark.parametrize("stage", ["fine", "final"])
@pytest.mark.parametrize("price", [None, PRICE])
def test_a_wiring_whose_later_stage_failed_is_never_recommended(stage, price):
    world = World(5, price=price)
    world.settle(Question())
    loser = world.pick(Question()).key
    world.scores[stage][loser] = failed(stage, world.scores[stage][loser])
    world.log = [world.scores[r.stage][r.key] for r in world.log]
    for _ in "provisional", "settled":
        overview = world.overview(Question())
        for ranking in overview.ranking, overview.ranking_for():
            assert loser not in {point.key for point in ranking.wirings}
        world.settle(Question())
    assert world.pick(Question()).result.stage == "final"


def test_one_that_no_worker_can_score_is_passed_over():
    evidence = Evidence((world := World(6)).campaign, world.log)
    first, *rest = evidence.plan(Question()).keys
    assert evidence.plan(Question(), unscorable={first}).keys[: len(rest)] == rest


def test_proposals_are_finalists_however_poor_but_challengers_are_no_proposals():
    world = World(7)
    named, own, challenger = sorted(world.scores["screen"].values(), key=lambda r: -r.step_time_s)[
        :3
    ]
    world.log.append(replace(own, source="user"))
    world.log.append(
        replace(world.scores["screen"][challenger.key], source="user", challenger=True)
    )
    taken = world.settle(Question(), [Proposal(named.key, "vendor", 0)])
    finalists = {result.key for result in taken if result.stage == "final"}
    assert {named.key, own.key} <= finalists
    assert challenger.key not in finalists


def test_the_finalists_of_another_question_do_not_decide_this_one():
    world = World(8)
    world.settle(Question())
    question = Question(filters=Filters(max_cost=300))
    overview = world.overview(question)
    assert any(question.filters.admits(point) for point in overview.ranking_for().wirings)
    assert world.pick(question) == overview.ranking.passing(question.filters)[0]


def test_an_unsettled_pick_is_called_provisional_with_the_command_that_settles_it():
    world, filters = World(9), Filters(max_watts=figure("0.03 kW"))
    world.settle(Question())
    assert "provisional" not in " ".join(pick_section(world.overview(Question())).sentences)
    said = " ".join(pick_section(world.overview(Question(35_000)), filters).sentences)
    assert "provisional" in said
    assert "`fabricsearch shortlist c1 --gpu-price 35000 --max-watts '0.03 kw'`" in said


@pytest.mark.parametrize(
    "question",
    [
        Question(35_000.5, Filters(6e7, 1.234, 0.912, 12.345)),
        Question(1.234, Filters(figure("$60.00M"), min_resilience=figure("0.900", small=True))),
        Question(0, Filters(min_resilience=-0.25, max_watts=0)),
    ],
)
def test_a_question_is_the_same_after_it_has_been_sent(question):
    read = Question.read(**question.typed())
    assert read == question
    for ours, theirs in zip(question.filters.bounds(), read.filters.bounds(), strict=True):
        for share in 0.9996, 0.99999, 1, 1.00001, 1.0004:
            assert ours.keeps(ours.limit * share) == theirs.keeps(ours.limit * share)


def test_wirings_just_short_of_a_limit_are_not_tried_a_few_at_a_time():
    world = World(10)
    for scored in world.scores.values():
        for key, result in scored.items():
            scored[key] = replace(result, resilience=0.9 if result.cost > 1400 else 0.895)
    world.log = [world.scores[result.stage][result.key] for result in world.log]
    question = Question(filters=Filters(min_resilience=0.9))
    assert sum(result.stage == "final" for result in world.settle(question)) <= 20
    assert world.regret(question) < 0.005


def test_a_screen_that_is_too_fast_does_not_have_its_challengers_tried_one_at_a_time():
    world, rounds = World(11, screen_error=0.005), 0
    world.log = [at("screen", r, -0.05) if r.stage == "screen" else r for r in world.log]
    while (plan := Evidence(world.campaign, world.log).plan(Question())).keys:
        world.log += [world.scores[plan.stage][key] for key in plan.keys]
        rounds += plan.stage != "order"
    assert rounds <= 3 and world.regret(Question()) == 0


def test_a_late_twin_of_a_finalist_needs_a_final_score_only_if_it_leads():
    world = World(12)
    world.settle(Question())
    fine = Ranking(world.campaign, points(r for r in world.log if r.stage == "fine"))
    for point in fine.order[:3]:
        twin = replace(point.result, key=f"twin-{point.key}", cost=point.cost * 0.9999)
        world.log += [at("screen", twin), twin]
    plan = Evidence(world.campaign, world.log).plan(Question())
    assert (plan.stage, plan.keys) == ("final", [f"twin-{fine.order[0].key}"])


def test_a_resilience_that_only_the_screen_finds_does_not_have_every_wiring_rechecked(monkeypatch):
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 20)
    world = World(13)
    for stage, scored in world.scores.items():
        for key, result in scored.items():
            scored[key] = replace(result, resilience=0.868 if stage == "screen" else 0.862)
    world.log = [world.scores[result.stage][result.key] for result in world.log]
    assert len(world.settle(Question(filters=Filters(min_resilience=0.866)))) <= 100
    assert not world.standing.settled and "limit" in world.standing.problem


def best_keys(world, question):
    truth = Ranking(question.campaign_of(world.campaign), points(world.scores["final"].values()))
    return [point.key for point in truth.passing(question.filters)]


@pytest.mark.parametrize("stage", ["screen", "bound"])
@pytest.mark.parametrize("filters", [Filters(max_cost=300), Filters(max_step_time_s=1.1)])
def test_a_kind_of_wiring_that_screens_far_too_slowly_still_wins(stage, filters, monkeypatch):
    world, question = World(14), Question(filters=filters)
    best, rails = best_keys(world, question)[0], Genome((Attached(400, 8, stride=8),))
    world.screen_too_slowly({best}, 1.5, stage, design=rails)
    world.settle(question)
    assert world.standing.settled and world.pick(question).key == best


@pytest.mark.parametrize("seed", range(4))
def test_a_sample_shows_that_some_of_one_kind_screen_far_too_slowly(seed, monkeypatch):
    world, question = World(seed, wirings=1500), Question(filters=Filters(max_cost=400))
    keys = best_keys(world, question)
    world.screen_too_slowly(set(keys[::5]), 0.4, "bound")
    world.settle(question)
    assert world.standing.settled and world.regret(question) < 0.005


def test_a_question_with_likely_challengers_left_is_not_settled_until_asked_again(monkeypatch):
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 8)
    world = World(4, screen_error=0.2)
    world.settle(Question())
    assert not world.standing.settled and world.standing.left and world.standing.stage == "fine"
    while world.settle(Question()):
        assert world.standing.settled != bool(world.standing.problem)
    assert world.standing.settled and world.regret(Question()) < 0.005


def world_of(*rows):
    """All are re-checked. A row is a cost, a fine step, a final step and any other fields."""
    world = World(0, wirings=0, price=1000)
    for number, (cost, fine_s, final_s, fields) in enumerate(rows):
        true = samples.result(number, cost, final_s, 0.9, **fields)
        for stage, scored in world.scores.items():
            scored[true.key] = at(stage, true, (fine_s / final_s - 1) * (stage != "final"))
    world.log = [*world.scores["screen"].values(), *world.scores["fine"].values()]
    return world


def settled_rows(world, filters):
    """The costs of the wirings with each role, and of those beside the pick."""
    world.settle(Question(filters=filters))
    assert world.standing.settled
    overview = world.overview(Question())
    listed = shortlist(overview.ranking_for(filters), filters)
    roles = {role: each.result.cost for each in listed for role in each.roles}
    return roles | {row.why: row.point.cost for row in pick_rows(overview, filters)}


LEADERS = [(1000 + place, 1 - place / 1e5, 1 - place / 1e5, {}) for place in range(12)]


@pytest.mark.parametrize(
    ("most_s", "filters"), [(1.2, Filters(max_step_time_s=1.2)), (1.25, Filters())]
)
def test_the_cheapest_is_replaced_if_its_final_step_is_too_long(most_s, filters):
    broken = [(100 + n, most_s - 0.001 * (1 + n), most_s + 0.005, {}) for n in range(3)]
    steps_s = {cost: most_s - cost / 1e4 for cost in (110, 120, *range(200, 900, 50))}
    others = [
        (cost, s - 0.05 * (cost > 110), s - 0.05 * (cost > 110), {}) for cost, s in steps_s.items()
    ]
    assert settled_rows(world_of(*LEADERS, *broken, *others), filters)["cheapest"] == 110


def test_the_next_cheapest_is_scored_in_the_same_round_as_one_that_may_be_too_slow():
    noisy = {"step_time_error_s": 0.01}
    edge = (100, 1.2495, 1.252, noisy), (110, 1.2, 1.2, noisy)
    others = [(cost, 1.2 - cost / 6000, 1.2 - cost / 6000, {}) for cost in range(200, 900, 50)]
    world = world_of(*LEADERS, *edge, *others)
    plan = Evidence(world.campaign, world.log).plan(Question())
    assert {100, 110} <= {world.scores["final"][key].cost for key in plan.keys}


@pytest.mark.parametrize("leader_s", [0.98, 1.03])
def test_no_finalist_stands_in_for_the_best_textbook_design(leader_s):
    """Fine scores may have another leader, which is not of the pick's family."""
    world = world_of(
        *LEADERS,
        (1000, 0.99, 0.9, {"known_as": "hpn"}),
        (1000, leader_s, 1.03, {}),
        (1400, 1.01, 1.01, {"known_as": "hpn"}),
        (1500, 1.02, 1.02, {"known_as": "fat-tree"}),
        (1600, 1.04, 1.04, {"known_as": "multi-plane"}),
    )
    world.log += [r for r in world.scores["final"].values() if r.cost not in (1400, 1500)]
    assert settled_rows(world, Filters())["Best other textbook design"] == 1500


def test_rows_stand_beside_a_pick_that_passes_by_its_final_scores_alone():
    """As when its step, as it is shown, is typed as the limit."""
    world = world_of(
        *LEADERS,
        (100, 1.02, 1.01, {"known_as": "fat-tree"}),
        (1100, 1.0, 1.0, {"known_as": "fat-tree"}),
        (1200, 1.005, 1.005, {"known_as": "hpn"}),
        (1600, 1.0, 1.0, {"known_as": "multi-plane"}),
    )
    world.log += [r for r in world.scores["final"].values() if r.cost not in (1100, 1200)]
    rows = settled_rows(world, Filters(max_step_time_s=1.015))
    assert (rows["Recommended"], rows["Best other textbook design"]) == (100, 1200)


def test_the_way_to_spend_more_is_replaced_if_it_buys_nothing_by_final_scores():
    dearer = [(cost, 1 - cost / 2e5, 1 - cost / 2e5, {}) for cost in range(2100, 4000, 100)]
    idle = [(cost, 1 - cost / 2e5, 1.001, {}) for cost in range(1500, 2100, 100)]
    world = world_of(*LEADERS, *idle, *dearer)
    world.campaign = samples.campaign(gpu_price=10)
    assert settled_rows(world, Filters())["To spend more"] == 2100


@pytest.mark.parametrize(("pick_s", "idle", "most_rounds"), [(0.97, 0, 4), (1, 60, 9)])
def test_the_way_to_spend_more_takes_few_rounds(pick_s, idle, most_rounds):
    """Either the pick's final step beats all dearer wirings, or the first ones' buy nothing."""
    steps_s = {1500 + 10 * n: 0.995 - n / 15_000 for n in range(300)}
    dearer = [(c, s, 1.001 if c < 1500 + 10 * idle else s, {}) for c, s in steps_s.items()]
    world, rounds = world_of(*((c, s, s * pick_s, {}) for c, s, *_ in LEADERS), *dearer), 0
    world.campaign = samples.campaign(gpu_price=10)
    while (plan := Evidence(world.campaign, world.log).plan(Question())).keys:
        world.log += [world.scores[plan.stage][key] for key in plan.keys]
        rounds += 1
    assert rounds <= most_rounds
    assert settled_rows(world, Filters()).get("To spend more") == (2100 if idle else None)


def test_lucky_fine_scores_keep_no_better_wiring_from_its_final_score():
    """Of 300 twins, the luckiest 25 beat a wiring that is truly 0.7% faster than them all."""
    draw, rails = random.Random(1), Genome((Attached(400, 8, stride=8),))
    noisy = {"step_time_error_s": 0.005}
    twins = [(1000 + n / 100, draw.gauss(1, 0.005), 1, noisy) for n in range(300)]
    world = world_of(*twins, (1004, 0.9935, 0.993, {"design": rails}))
    world.log = [at("screen", r) for r in world.scores["final"].values()] + world.log[301:]
    assert len(world.settle(Question())) < 60 and world.pick(Question()).cost == 1004


def test_a_page_says_which_wirings_it_shows_by_their_final_scores():
    """Only the contenders' fine scores are at hand once a campaign is archived."""
    world = world_of((100, 1.0, 1.01, {}), (101, 1.001, 0.99, {}))
    world.settle(Question())
    whole = world.overview(Question())
    assert "final scores" not in front_page(whole).parts["heading"]
    page = front_page(dataclasses.replace(whole, every_result=whole.front.members))
    assert [(mark.cells[0], mark.step_time_s) for mark in page.marks] == [
        ("00000001, by final scores", 0.99),
        ("00000000", 1.0),
    ]
    assert "final scores" in page.parts["heading"] and "00000001" in page.parts["heading"]
