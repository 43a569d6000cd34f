"""Settle a campaign's own question, as far as possible while its last screens still run."""

from collections import Counter

from msgspec.structs import replace

from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence, Plan, next_of
from fabricsearch.search.race.rounds import Round, is_long
from fabricsearch.search.task import Task
from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.simulate.result import Result, Stage

CHALLENGERS_FROM, FINALISTS_FROM = 0.85, 0.9
"""Shares of the budget. From then on they are planned again and again, side by side."""
LIMITED_CHALLENGERS = 300
"""Past a user's limit, a campaign's own question gets so many re-checks. Otherwise it has all."""
_STRAGGLERS = 0.25
"""A plan waits until only this share of the re-checks that were out is left."""
_FEW_AT_FIRST, _FEW = 0.4, 0.15
"""Finalists are chosen once the re-checks that are out are this share of those that are in."""
_STEP = 0.03
"""While the search runs, a plan that asked for nothing holds for this share of the budget."""


class OwnQuestion:
    """Asks for what the campaign's pick lacks."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._has_news = False
        """Whether a re-check has come since the last plan."""
        self._planned_at = self._most_pending = 0
        """What was spent at the last plan, and the most re-checks that have been out since."""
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
        elif not result.spends:
            self._has_news |= result.stage != "order" or not self._running

    def advise(self, brief: Brief, rounds: dict[str, Round]) -> Advice:
        """What the pick lacks, beside those rounds for the fronts."""
        pending = brief.pending_for_the_pick + sum(len(each.keys) for each in rounds.values())
        is_idle = not brief.pending and all(each.is_over for each in rounds.values())
        share, fine = _share_done(brief), len(self._evidence.rechecks["fine"])
        is_in = brief.pending_for_the_pick <= _STRAGGLERS * self._most_pending
        has_moved = brief.spent >= self._planned_at + (1 if share == 1 else _STEP * brief.budget)
        self._most_pending = max(self._most_pending, pending)
        is_due = share >= CHALLENGERS_FROM and fine and is_in and (self._has_news or has_moved)
        if not (is_idle or is_due):
            return Advice(rounds)
        has_finalists = self._running or self._evidence.rechecks["final"]
        few = (_FEW if has_finalists else _FEW_AT_FIRST) * fine if share >= FINALISTS_FROM else -1
        plans = self._plans(brief, with_finalists=pending <= few)
        first, pending = next_of(plans), pending + len(plans[0].keys + plans[1].keys)
        self._has_news, self._planned_at, self._most_pending = False, brief.spent, pending
        if pending > few:
            return self._advice(rounds, plans[:2])
        self._running.update(plans[2].keys)
        advice, has_ended = self._advice(rounds, plans), not (first.keys or self._running)
        return replace(advice, is_settled=has_ended, unchecked=first.left if has_ended else 0)

    def _plans(self, brief: Brief, with_finalists: bool) -> list[Plan]:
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
        return plans

    def _advice(self, rounds: dict[str, Round], plans: list[Plan]) -> Advice:
        self._requested.update((plan.stage, key) for plan in plans for key in plan.keys)
        fine = self._evidence.rechecks["fine"]
        finalists = [Task.recheck(plan.stage, fine[key]) for plan in plans[2:] for key in plan.keys]
        return Advice(rounds, plans[0].keys + plans[1].keys, finalists)


def _share_done(brief: Brief) -> float:
    """Of the search. A short one counts as not begun until it has ended."""
    if not (to_come := sum(each.screens_to_come for each in brief.situations.values())):
        return 1
    return brief.spent / (brief.spent + to_come) * is_long(brief.budget)
