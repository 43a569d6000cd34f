"""Settle a campaign's own question, as far as possible while its last screens still run."""

from collections import Counter

from msgspec.structs import replace

from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence, ScoringPlan, next_of
from fabricsearch.search.race.rounds import Round, is_long
from fabricsearch.search.task import Task
from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.simulate.result import Result, Stage

CHALLENGERS_FROM, FINALISTS_FROM = 0.7, 0.8
"""Shares of the budget. From then on they are planned with each round for a front."""
LIMITED_CHALLENGERS = 300
"""Past a user's limit, a campaign's own question gets so many re-checks. Otherwise it has all."""
_STRAGGLERS = 0.25
"""The next plan is also made once only this share of the last one's challengers is still out."""
_FEW_AT_FIRST, _FEW = 0.4, 0.15
"""Finalists are chosen once the re-checks that are out are this share of those that are in."""


class OwnQuestion:
    """Asks for what the campaign's pick lacks."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._has_news = False
        """Whether the finalists' scores or orders have come in since the last plan."""
        self._asked: set[str] = set()
        """The challengers of the last plan, and those that were still out."""
        self._owes_finalists = False
        """Whether too many re-checks were out for the last plan to choose any."""
        self._running: set[str] = set()
        """The finalists whose scores are not in."""
        self._requested: set[tuple[Stage, str]] = set()
        """Since the budget last changed."""
        self._budget = 0

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage, which the evidence has too."""
        if result.stage == "final":
            self._running.discard(result.key)
            self._has_news |= not self._running
        elif result.stage == "order" and result.key in self._evidence.rechecks["final"]:
            self._has_news |= not self._running

    def advise(self, brief: Brief, rounds: dict[str, Round]) -> Advice:
        """What the pick lacks, beside those rounds for the fronts."""
        out = {key for own in brief.situations.values() for key in own.rechecking + own.screening}
        is_idle = not brief.pending and all(each.is_over for each in rounds.values())
        share, fine = _share_done(brief), len(self._evidence.rechecks["fine"])
        is_in = bool(self._asked) and len(self._asked & out) <= _STRAGGLERS * len(self._asked)
        has_finalists = self._running or self._evidence.rechecks["final"]
        few = (_FEW if has_finalists else _FEW_AT_FIRST) * fine if share >= FINALISTS_FROM else -1
        new = {key for each in rounds.values() for key in each.keys}
        are_few = brief.pending_for_the_pick + len(new) <= few
        is_due = is_in or self._has_news or any(each.is_new for each in rounds.values())
        is_due |= self._owes_finalists and are_few
        if not (is_idle or (is_due and fine and share >= CHALLENGERS_FROM)):
            return Advice(rounds)
        plans = self._plans(brief, with_finalists=are_few)
        first, keys = next_of(plans), {*plans[0].keys, *plans[1].keys}
        self._has_news, self._asked = False, keys if keys - out else set()
        self._owes_finalists = brief.pending_for_the_pick + len(new | keys - out) > few
        if self._owes_finalists:
            return self._advice(rounds, plans[:2])
        self._running.update(plans[2].keys)
        advice, has_ended = self._advice(rounds, plans), not (first.keys or self._running)
        return replace(advice, is_settled=has_ended, unchecked=first.left if has_ended else 0)

    def _plans(self, brief: Brief, with_finalists: bool) -> list[ScoringPlan]:
        """One for each stage."""
        evidence, situations = self._evidence, brief.situations.values()
        abandoned = {key for each in situations for key in each.abandoned}
        self._running -= abandoned
        running = self._running if with_finalists else None
        plans = evidence.plans(Question(), brief.proposals, abandoned, running)
        if brief.budget != self._budget:
            self._budget, self._requested = brief.budget, set()
        if any(each.is_limited for each in situations):
            asked = Counter(stage for stage, _ in self._requested)
            plans = evidence.limited(plans, asked, LIMITED_CHALLENGERS, is_own=True)
            plans[0] = plans[0]._replace(tight=frozenset())  # Each re-check is counted.
        return plans

    def _advice(self, rounds: dict[str, Round], plans: list[ScoringPlan]) -> Advice:
        self._requested.update((plan.stage, key) for plan in plans for key in plan.keys)
        fine = self._evidence.rechecks["fine"]
        finalists = [Task.recheck(plan.stage, fine[key]) for plan in plans[2:] for key in plan.keys]
        tight = [key for key in plans[0].keys if key in plans[0].tight]
        return Advice(rounds, plans[0].keys + plans[1].keys, tight, finalists)


def _share_done(brief: Brief) -> float:
    """Of the search. A short one counts as not begun until it has ended."""
    if not (to_come := sum(each.screens_to_come for each in brief.situations.values())):
        return 1
    return brief.spent / (brief.spent + to_come) * is_long(brief.budget)
