"""The audit passes an honest campaign, and catches each fault that is planted in one."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.cli.client.audit import audit, non_dominated
from fabricsearch.decision.records import Front, Status
from fabricsearch.fabric.design import CableList
from fabricsearch.search.evidence import LeftOut
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.simulate.result import Result
from tests.report import samples


def random_results(seed, count):
    draw = random.Random(seed)
    return [
        Result(
            key=f"{n:032x}",
            stage="screen",
            simulator="s",
            position=n + 1,
            design=CableList(),
            cost=draw.randint(1, 6),
            step_time_s=draw.randint(1, 6) / 7,
            resilience=draw.randint(-2, 3) / 3,
        )
        for n in range(count)
    ]


def naive_front(results):
    def dominates(a, b):
        gains = (b.cost - a.cost, b.step_time_s - a.step_time_s, a.resilience - b.resilience)
        return min(gains) >= 0 and max(gains) > 0

    return [r for r in results if not any(dominates(other, r) for other in results)]


class Records:
    def __init__(self):
        self.log = random_results(seed=1, count=40)
        self.members = naive_front(self.log)
        self.budget = self.counted = 40
        self.cursor, self.alter = None, {}

    def status(self):
        saved = {"screen": self.counted, "fine": 0}
        ending = {"state": "done", "stopped_because": "budget"}
        ending["cursor"] = self.cursor
        return Status(id="c", name="n", team="t", budget=self.budget, saved=saved, **ending)

    def front(self, stage):
        saved, members = (40, self.members) if stage == "screen" else (0, [])
        return Front(
            campaign="c", stage=stage, simulator="s", upto=40, saved=saved, members=members
        )

    def results(self, stage):
        return iter(self.log)

    def input(self):
        return samples.ranking([]).campaign

    def marked(self, stage):
        marked = [r for r in self.log if r.stage == stage and (r.known_as or r.is_own)]
        return self.alter.get("marked", list)(marked)

    def segments(self):
        return []

    def verdicts(self):
        return self.alter.get("verdicts", list)([r for r in self.log if r.is_verdict])

    def contenders(self, stage):
        return self.alter.get("contenders", list)([r for r in self.log if r.stage == stage])

    def dominated(self):
        return next(result for result in self.log if result not in self.members)


@pytest.mark.parametrize("seed", range(30))
def test_its_front_is_the_definition_s_with_ties(seed):
    results = random_results(seed, count=seed * 3)
    assert sorted(non_dominated(results), key=lambda r: r.key) == naive_front(results)


def test_an_honest_campaign_passes_even_while_it_saves_more():
    records = Records()
    records.log.append(replace(records.log[0], key="f" * 32, position=41, cost=0))
    assert audit(records).problems == []


PLANTED = {
    "misses": lambda r: r.members.pop(),
    "dominated or unsaved": lambda r: r.members.append(r.dominated()),
    "differ from the saved": lambda r: r.members.append(replace(r.members.pop(), cost=0)),
    "lists a member twice": lambda r: r.members.append(r.members[0]),
    "Saved twice": lambda r: r.log.append(replace(r.log[0], position=41)),
    "prefix has 39": lambda r: r.log.remove(r.dominated()),
    "Out of position order": lambda r: r.log.reverse(),
    "out of range": lambda r: r.log.append(replace(r.log.pop(), resilience=1.5)),
    "another simulator": lambda r: r.log.append(replace(r.log.pop(), simulator="t")),
    "stopped on its budget": lambda r: setattr(r, "budget", 41),
    "status counts 41": lambda r: setattr(r, "counted", 41),
}


@pytest.mark.parametrize("problem", PLANTED)
def test_it_catches(problem):
    records = Records()
    PLANTED[problem](records)
    found = audit(records)
    assert not found.ok
    assert problem in "\n".join(found.problems)


@pytest.mark.parametrize(
    ("faster", "is_screened", "is_marked", "problem"),
    [
        (-0.01, False, False, ""),
        (0, False, False, "Bounds that no screen dominates"),
        (0.01, True, True, ""),
        (0.01, True, False, "Screens that misstate whether they follow a bound"),
        (-0.01, True, True, "Screens that are better than their bounds"),
    ],
)
def test_each_bound_is_dominated_or_soundly_screened(faster, is_screened, is_marked, problem):
    records = Records()
    screen = replace(records.members[0], key="f" * 32, position=42)
    bound = replace(screen, stage="bound", position=41, step_time_s=screen.step_time_s - faster)
    records.log += [bound, *[replace(screen, after_bound=is_marked)] * is_screened]
    assert "".join(each.partition(":")[0] for each in audit(records).problems) == problem


@pytest.mark.parametrize(("offer", "open_bounds"), [("cheap", 0), ("dear", 1)])
def test_a_bound_is_beaten_only_within_its_offer(offer, open_bounds):
    records = Records()
    screen = replace(records.members[0], key="e" * 32, position=41, design=CableList(offer="cheap"))
    bound = replace(screen, key="f" * 32, stage="bound", cost=7, design=CableList(offer=offer))
    records.log += [screen, bound]
    found = audit(records)
    assert (found.open_bounds, found.ok) == (open_bounds, not open_bounds)


ALTERATIONS = {
    "differ from the saved results": lambda listed: [replace(r, watts=9) for r in listed],
    "are missing": lambda listed: [],
}


@pytest.mark.parametrize("problem", ALTERATIONS)
@pytest.mark.parametrize("copies", ["Marked results", "Verdicts", "Contenders"])
def test_it_holds_each_list_of_results_against_the_log(copies, problem):
    records = Records()
    records.log[-1] = last = replace(records.log[-1], known_as="fat-tree")
    records.log.append(replace(last, stage="final"))
    assert copies not in "".join(audit(records).problems)
    records.alter[copies.split()[0].lower()] = ALTERATIONS[problem]
    assert f"{copies} that {problem}" in "".join(audit(records).problems)


def test_the_cursor_shows_a_changed_score_off_the_front():
    records = Records()
    records.cursor = Prefix().plus_results(records.log).cursor
    assert audit(records).ok
    worse = records.dominated()
    records.log[records.log.index(worse)] = replace(worse, cost=99)
    assert "cursor differs" in "".join(audit(records).problems)


@pytest.mark.parametrize(("named", "ok"), [("f", True), ("e", False)])
def test_a_bound_that_no_worker_could_screen_passes_if_the_status_names_it(named, ok):
    records = Records()
    bound = replace(records.members[0], key="f" * 32, stage="bound", position=41)
    records.log.append(bound)
    left_out = [LeftOut.of(replace(bound, key=named * 32), "ran out of memory")]
    status = replace(records.status(), search=SimpleNamespace(left_out=left_out))
    records.status = lambda: status
    assert (audit(records).open_bounds, audit(records).ok) == (1, ok)


@pytest.mark.parametrize("lacking", [0, 1])
def test_a_long_log_s_past_front_is_checked_too(monkeypatch, lacking):
    class WithAPast(Records):
        def front(self, stage, upto=None):
            if upto is None:
                return super().front(stage)
            earlier = self.log[:31]
            assert upto == Prefix().plus_results(earlier).cursor
            members = naive_front(earlier)[lacking:]
            return replace(super().front(stage), upto=31, saved=31, members=members)

    monkeypatch.setattr("fabricsearch.cli.client.audit.LONG_LOG", 40)
    problems = audit(WithAPast()).problems
    assert [each.startswith("A past front misses") for each in problems] == [True] * lacking
