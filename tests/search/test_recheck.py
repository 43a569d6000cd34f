import lzma
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import MATCH, matched_share, near_fastest
from fabricsearch.search.race.front import PROBES
from fabricsearch.search.race.rounds import LIMITED_WORK_S, LONG_SEARCH
from fabricsearch.search.recheck import Rechecks
from tests.open_bugs import open_bug
from tests.search.world import scored

COUNT = 4000


def two_stages(noise, bias):
    """A cloud behind a cost and time trade-off, and fine scores that err from it."""
    random, screen, fine = Random(1), [], {}
    for key in map(str, range(COUNT)):
        cost = 100 * (1 + random.random())
        step_time_s = 1000 / cost * (1 + 0.4 * random.random())
        resilience = 0.8 - 0.3 * random.random()
        screen.append(scored(key, cost, step_time_s, resilience))
        slower = bias * (1 + noise * random.uniform(-1, 1))
        fine[key] = scored(key, cost, step_time_s * slower, min(1, resilience / slower), "fine")
    return screen, fine


def recheck(screen, fine, rechecks=None):
    """The fine results that the policy asks for, and how many it asked for before the end."""
    rechecks, saved, early = rechecks or Rechecks(), [], 0
    exact = {result.key: replace(result, stage="screen") for result in screen}

    def drain(screens_to_come):
        rechecks.review(screens_to_come)
        while task := rechecks.take():
            if task.stage == "fine":
                saved.append(fine[task.key])
            rechecks.tell(saved[-1] if task.stage == "fine" else exact[task.key])
            rechecks.review(screens_to_come)

    for count, result in enumerate(screen, 1):
        early = len(saved)
        rechecks.tell(result)
        drain(len(screen) - count)
    assert rechecks.complete
    return saved, early


@pytest.mark.parametrize(
    ("noise", "bias", "most"), [(0, 1, 210), (0.02, 1, 700), (0.05, 1.2, 1250), (0.03, 0.8, 850)]
)
def test_the_rechecked_front_matches_the_true_fine_front(noise, bias, most):
    screen, fine = two_stages(noise, bias)
    saved, _ = recheck(screen, fine)
    assert matched_share(points_of(front_of(saved)), points_of(front_of(fine.values()))) >= 0.99
    assert len(saved) < most
    truth = points_of(front_of(fine.values()))
    near = truth[truth[:, 1] <= 1.1 * truth[:, 1].min()]
    assert matched_share(points_of(saved), near, MATCH.scaled(0.25)) >= 0.95


def test_of_a_real_search_it_matches_the_front_of_rechecking_everything():
    """The file has 3,000 wirings of the benchmark's `256-hashed`, with both stages' scores."""
    text = lzma.decompress((Path(__file__).parent / "both_stages.json.xz").read_bytes())
    rows = msgspec.json.decode(text, type=list[tuple[Genome, float, float, float, float, float]])
    screen = [scored(n, *row[1:4], design=row[0]) for n, row in enumerate(rows)]
    fine = {str(n): scored(n, row[1], *row[4:], "fine") for n, row in enumerate(rows)}
    parts = [[r for r in screen if random.random() < 0.8] for random in map(Random, range(4))]
    shares = []
    for some in (screen, screen[:2500], screen[:2000], *parts):
        saved = points_of(recheck(some, fine)[0])
        truth = points_of(front_of(fine[result.key] for result in some))
        near = matched_share(saved, truth[near_fastest(truth)], MATCH.scaled(0.25))
        shares.append((matched_share(saved, truth), near))
    assert (np.mean(shares, axis=0) >= (0.99, 0.97)).all()


def test_rechecking_only_the_screens_front_would_not_do():
    screen, fine = two_stages(0.05, 1)
    rechecked = [fine[member.key] for member in front_of(screen)]
    assert matched_share(points_of(rechecked), points_of(front_of(fine.values()))) < 0.9


def test_when_the_stages_agree_little_is_wasted_and_most_is_done_before_the_end():
    screen, fine = two_stages(0, 1)
    saved, early = recheck(screen, fine)
    assert len(saved) - PROBES < 0.7 * len(front_of(screen))
    assert early > 0.7 * len(saved)


def test_the_steep_cheap_end_matches_slightly_cheaper_wirings_that_were_never_found():
    """The cards cost most there, so each further 0.1% buys a tenth off the step."""
    screen = [scored(n, 100 + n / 10, 100 * 0.9**n, 0.8) for n in range(30)]
    saved, _ = recheck(screen, {each.key: replace(each, stage="fine") for each in screen})
    unfound = points_of(screen) * [0.993, 1, 1]
    assert matched_share(points_of(screen), unfound) == 1
    assert matched_share(points_of(saved), unfound) == 1


def test_a_long_search_matches_wirings_that_it_never_found_and_that_lead_by_half_a_tolerance():
    screen = [scored(n, 100 * 1.002**n, 100 * 0.999**n, 0.8) for n in range(600)]
    fine = {each.key: replace(each, stage="fine") for each in screen}
    rechecks, saved = Rechecks(), []
    for result in screen + [scored(f"bad-{n}", 900 + n, 900, 0.1) for n in range(LONG_SEARCH)]:
        rechecks.tell(result)
    while rechecks.review(0) or (task := rechecks.take()):
        saved.append(fine.get(task.key) or scored(task.key, 900, 900, 0.1, "fine"))
        rechecks.tell(saved[-1])
    unfound = points_of(screen) * [0.994, 0.997, 1]
    assert matched_share(points_of(saved), unfound) == 1
    assert matched_share(points_of(recheck(screen, fine)[0]), unfound) < 0.8


def test_a_dearer_twin_is_rechecked_as_if_its_screen_did_not_tie():
    screen, fine = two_stages(0.05, 1)
    twins = [replace(r, key=f"twin-{r.key}", cost=r.cost * 1.001) for r in front_of(screen)]
    fine |= {t.key: replace(t, stage="fine", step_time_s=0.96 * t.step_time_s) for t in twins}
    slower = [replace(twin, step_time_s=twin.step_time_s * 1.0001) for twin in twins]
    truth = points_of(front_of(fine.values()))
    for others in twins, slower:
        assert matched_share(points_of(recheck(screen + others, fine)[0]), truth) >= 0.99


def test_a_wiring_that_only_ties_with_an_unlike_one_is_rechecked_if_such_are_faster():
    screen, fine = two_stages(0, 1)
    rails = Genome((Attached(400, 8, stride=8),))
    twins = [replace(r, key=f"rails-{r.key}", cost=r.cost * 1.001, design=rails) for r in screen]
    twins[:100] = [replace(twin, known_as=twin.key) for twin in twins[:100]]
    fine |= {t.key: replace(t, stage="fine", step_time_s=0.981 * t.step_time_s) for t in twins}
    saved, _ = recheck(twins[:100] + screen + twins[100:], fine)
    assert matched_share(points_of(saved), points_of(front_of(fine.values()))) >= 0.99


def test_a_gap_that_follows_the_build_is_learnt_and_costs_few_rechecks():
    """On rails the fine stage is 3% faster, and the screen's scores give no sign of which are."""
    screen, fine = two_stages(0, 1)
    alike = len(recheck(screen, fine)[0])
    for index in range(0, COUNT, 2):
        screen[index] = replace(screen[index], design=Genome((Attached(400, 8, stride=8),)))
        result = fine[screen[index].key]
        fine[result.key] = replace(result, step_time_s=0.97 * result.step_time_s)
    saved, _ = recheck(screen, fine)
    assert matched_share(points_of(saved), points_of(front_of(fine.values()))) == 1
    assert len(saved) < 1.5 * alike


@pytest.mark.parametrize("count", [1, 2, 5])
@pytest.mark.parametrize("resilience", [-1.0, 0.0, 0.7])
def test_a_few_wirings_that_cost_nothing_or_lose_servers_are_covered(count, resilience):
    screen = [scored(key, key, 9 - key, resilience) for key in range(count)]
    screen.append(scored("list", 3, 20, resilience, design=CableList()))
    with np.errstate(all="raise", under="ignore"):
        saved, _ = recheck(screen, {r.key: replace(r, stage="fine") for r in screen})
    assert matched_share(points_of(saved), points_of(screen)) == 1


def test_a_bound_that_the_fine_stage_may_favour_is_screened_and_rechecked():
    screen, fine = two_stages(0.05, 1)
    members = {member.key for member in front_of(screen)}
    saved, _ = recheck([r if r.key in members else replace(r, stage="bound") for r in screen], fine)
    assert matched_share(points_of(saved), points_of(front_of(fine.values()))) >= 0.99


@pytest.mark.parametrize("to_come", [0, LONG_SEARCH])
def test_a_build_that_is_a_bound_gets_its_screen_and_its_fine_score_at_once(to_come):
    rechecks = Rechecks()
    rechecks.tell(scored("best", 100, 1, 0.8))
    rechecks.tell(scored("slow", 200, 3, 0.8, "bound", known_as="bcube"))
    rechecks.tell(scored("beaten", 300, 4, 0.8, "bound", known_as="bcube"))
    rechecks.review(to_come)
    asked = {(task.stage, task.key, task.known_as) for task in iter(rechecks.take, None)}
    assert {("screen", "slow", "bcube"), ("fine", "slow", "bcube")} <= asked
    assert not to_come or len(asked) == 2


def test_one_slow_challenger_does_not_hold_up_the_next_round():
    screen, fine = two_stages(0, 1)
    rechecks = Rechecks()
    done = {result.key for result in recheck(screen, fine, rechecks)[0]}
    for key in [key for key in fine if key not in done][:20]:
        rechecks.request_screened(key)
    rechecks.tell(scored("unbuilt", 1, 1, 1, "fine"))
    rechecks.review(0)
    _slow, *others = iter(rechecks.take, None)
    rechecks.name_build("rails", late := [key for key in fine if key not in done][-1])
    for task in others:
        rechecks.tell(fine[task.key])
        rechecks.review(0)
    assert late in [task.key for task in iter(rechecks.take, None)]


@open_bug("race-doubles-the-re-checks")
@pytest.mark.parametrize(
    ("noise", "bias", "most"),
    [(0, 1, 120), (0.02, 1, 330), (0.05, 1.2, 580), (0.03, 0.8, 440), (0.03, 1, 440)],
)
def test_the_true_fine_front_takes_few_rechecks(noise, bias, most):
    assert len(recheck(*two_stages(noise, bias))[0]) < most


@open_bug("race-doubles-the-re-checks")
def test_when_the_stages_agree_little_is_wasted_on_probes_either():
    screen, fine = two_stages(0, 1)
    assert len(recheck(screen, fine)[0]) < 0.7 * len(front_of(screen))


def with_work(fine, work_s):
    return {key: replace(result, work_s=work_s) for key, result in fine.items()}


@pytest.mark.parametrize("work_s", [0.01, 0.5, 2, 6])
def test_rechecks_go_on_until_the_fine_front_stops_gaining_however_dear(work_s):
    screen, fine = two_stages(0.03, 1)
    truth, rechecks = points_of(front_of(fine.values())), Rechecks()
    saved = points_of(recheck(screen, with_work(fine, work_s), rechecks)[0])
    assert matched_share(saved, truth) >= 0.99 and not rechecks.unchecked
    assert matched_share(saved, truth[near_fastest(truth)]) >= 0.99 and len(saved) < 900


def test_a_users_limit_ends_dear_rechecks_and_counts_what_they_left():
    screen, fine = two_stages(0.05, 1.2)
    rechecks = Rechecks()
    rechecks.limit(True)
    saved, _ = recheck(screen, with_work(fine, 3), rechecks)
    assert 0.9 < 3 * len(saved) / LIMITED_WORK_S < 1.2 and rechecks.unchecked
    rechecks.limit(False)
    rechecks.review(0)
    assert rechecks.pending and not rechecks.unchecked


@pytest.mark.parametrize("work_s", [0.5, 5])
@pytest.mark.parametrize("bounds", [{"fast", "lavish"}, {"slow", "fast", "lavish", "poor"}])
def test_a_textbook_familys_whole_front_is_rechecked_however_dear_or_beaten(work_s, bounds):
    builds = {"slow": (200, 9), "fast": (300, 5.01), "lavish": (400, 5), "poor": (300, 9)}
    screens = {k: replace(scored(k, *each, 0.5), known_as="tree") for k, each in builds.items()}
    rechecks, saved = Rechecks(), set()
    screens["best"] = scored("best", 100, 4, 0.9)
    for key, result in screens.items():
        rechecks.tell(replace(result, stage="bound") if key in bounds else result)
    rechecks.review(100)
    assert not rechecks.take()
    while not rechecks.complete:
        rechecks.review(0)
        while task := rechecks.take():
            saved.add((task.stage, task.key))
            rechecks.tell(replace(screens[task.key], stage=task.stage, work_s=work_s))
    assert {key for stage, key in saved if stage == "fine"} == {"best", "slow", "fast", "lavish"}
    assert {key for stage, key in saved if stage == "screen"} == bounds - {"poor"}


@pytest.mark.parametrize("was_a_bound", [True, False])
def test_a_build_that_the_log_does_not_name_spares_no_other_its_recheck(was_a_bound):
    own, named = scored("own", 100, 4, 0.9), replace(scored("named", 200, 5, 0.5), known_as="tree")
    rechecks, screens, saved = Rechecks(), {"own": own, "named": named}, set()
    if was_a_bound:
        rechecks.tell(replace(own, stage="bound", step_time_s=3, known_as="tree"))
    rechecks.tell(replace(own, source="user"))
    rechecks.name_build("tree", "own")
    rechecks.tell(named)
    while not rechecks.complete:
        rechecks.review(0)
        while task := rechecks.take():
            saved.add(task.key)
            rechecks.tell(replace(screens[task.key], stage=task.stage))
    assert saved == {"own", "named"}


def test_a_build_whose_screen_names_it_though_its_bound_did_not_is_rechecked():
    own, named = scored("own", 100, 4, 0.9), replace(scored("named", 200, 5, 0.5), known_as="tree")
    rechecks = Rechecks()
    rechecks.tell(replace(named, stage="bound", known_as=None))
    rechecks.tell(own)
    for key in "named", "own":
        rechecks.name_build("tree", key)
    rechecks.tell(named)
    rechecks.tell(replace(own, stage="fine"))
    rechecks.review(0)
    assert [task.key for task in iter(rechecks.take, None)] == ["named"]


def test_a_member_stands_in_for_others_only_if_its_recheck_gave_scores():
    alike = [scored(key, 100 - key / 100, 5 + key / 10_000, 0.8) for key in range(3)]
    rechecks = Rechecks()
    for result in alike:
        rechecks.tell(result)
    rechecks.review(0)
    [first] = rechecks.queued()
    rechecks.abandon(rechecks.take())
    rechecks.review(0)
    [second] = rechecks.queued()
    assert second.key != first.key and not rechecks.complete


@pytest.mark.parametrize("screen_s", [8.805, 8.8])
def test_a_lone_wiring_that_the_screen_underrates_reaches_the_fine_front(screen_s):
    screen = [scored(n, 100 + n, 10 - n / 100, 0.8) for n in range(200)]
    fine = {result.key: replace(result, stage="fine") for result in screen}
    screen.append(scored("underrated", 250, screen_s, 0.8))
    fine["underrated"] = scored("underrated", 250, 8.1, 0.8, "fine")
    assert fine["underrated"] in recheck(screen, fine)[0]


def test_late_finds_do_not_wait_for_the_last_screen_or_behind_slow_wirings():
    rechecks = Rechecks()
    early = [scored(n, 200 + n, 7 if n else 5, 0.5) for n in range(988)]
    for result in [scored("slow", 50, 9, 0.5), *early]:
        rechecks.tell(result)
    rechecks.review(11)
    for number in range(10):
        rechecks.tell(scored(f"late-{number}", 300 + number, 7 if number else 4.5, 0.5))
    rechecks.review(1)
    rechecks.request(replace(rechecks.queued()[0], stage="final"))
    assert (rechecks.pending, rechecks.pending_for_the_pick) == (4, 2)
    taken = [(task.stage, task.key) for task in iter(rechecks.take, None)]
    assert taken == [("final", "0"), ("fine", "0"), ("fine", "late-0"), ("fine", "slow")]


def finish(rechecks, screens):
    """Run all that it asks for. Returns those results."""
    saved = []
    while not rechecks.complete:
        rechecks.review(0)
        while task := rechecks.take():
            result = replace(screens[task.key], stage=task.stage, known_as=task.known_as)
            rechecks.tell(result)
            saved.append(result)
    return saved


def test_a_bound_with_a_users_fine_score_is_screened_before_it_spares_a_build_its_recheck():
    tree = {"cheap": scored("cheap", 200, 5, 0.5), "dear": scored("dear", 300, 5, 0.5)}
    screens, rechecks = tree | {"best": scored("best", 100, 4, 0.9)}, Rechecks()
    screens["cheap"] = replace(tree["cheap"], step_time_s=6)
    rechecks.tell(screens["best"])
    rechecks.tell(replace(tree["cheap"], stage="bound", known_as="tree"))
    rechecks.tell(replace(tree["dear"], known_as="tree"))
    rechecks.tell(replace(screens["cheap"], stage="fine", source="user"))
    saved = {(result.stage, result.key) for result in finish(rechecks, screens)}
    assert saved == {("screen", "cheap"), ("fine", "dear"), ("fine", "best")}


@pytest.mark.parametrize("seed", range(40))
def test_each_build_is_rechecked_or_beaten_by_a_rechecked_screen_whatever_users_saved(seed):
    """A user's result may be of any stage, may fail, and may name another family or none."""
    dice, rechecks, screens, log = Random(seed), Rechecks(), {}, []
    log.append(screens.setdefault("best", scored("best", 1, 1, 1)))
    for key in map(str, range(12)):
        build = scored(key, dice.randint(2, 6), dice.randint(3, 7), 0.5, known_as=dice.choice("ab"))
        screens[key] = replace(build, outcome="failed") if dice.random() < 0.15 else build
        bound = replace(build, stage="bound", step_time_s=build.step_time_s - dice.choice([0, 2]))
        log.append(first := dice.choice([bound, bound, screens[key]]))
        users = replace(screens[key], source="user", known_as=dice.choice([None, "a", "b"]))
        stages = ["fine", "screen"] if first is bound else ["fine"]
        log += (replace(users, stage=stage) for stage in stages if dice.random() < 0.3)
    for result in log:
        rechecks.tell(result)
    log += finish(rechecks, screens)
    fine = {result.key for result in log if result.stage == "fine"}
    standing = {result.key: result for result in log if result.stage != "fine"}
    for family in "ab":
        builds = [r for r in standing.values() if r.known_as == family and r.outcome == "scored"]
        assert all(r.stage == "screen" and r.key in fine for r in front_of(builds))
