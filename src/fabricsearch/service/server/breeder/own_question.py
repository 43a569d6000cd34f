"""Settle a campaign's own question, as far as possible while its last screens still run."""

import math
from collections import Counter, deque
from collections.abc import Container

from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence, next_of
from fabricsearch.decision.records import Proposal
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import SCORED_STAGES, Result, Stage

EARLY_BUDGET = 10_000
"""The best wirings of a shorter search change too fast to be scored before its end."""
REHEARSAL, ENDGAME = 0.9, 0.98
"""Shares of the budget. At the first, the pick so far gets one round of each stage. From the
second, all stages are planned together and again and again, so that none waits for a straggler.
If the first round's challengers are not all in by then, its finalists come from those that are."""
_REPLAN_S, _USUAL_LOG = 0.3, 100_000
"""The least time between those plans. It grows with a longer log, as their cost does."""
_REST = 2
"""After such a plan, so many times as long as it took is left for the breeder's other work."""
LIMITED_CHALLENGERS = 300
"""Past a user's limit, a campaign's own question gets so many re-checks. Otherwise it has all."""
_MOST_PENDING = 200
"""A plan waits while more re-checks are out, since their scores would change it."""
_FEW = 0.06
"""The share of scores that may be outstanding when the next stage is chosen from them."""


class OwnQuestion:
    """Has the explorer ask for what the campaign's pick lacks."""

    def __init__(self, explorer: Explorer | OfferSearch) -> None:
        self._explorer, self._evidence = explorer, Evidence(explorer.campaign)
        self._proposals: list[Proposal] = []
        self._has_ended = self._has_news = False
        self._rehearsal = deque(SCORED_STAGES)
        self._awaited: set[tuple[Stage, str]] = set()
        self._asked = 0
        self._finalists: set[str] = set()
        self._replan_at = -math.inf
        self._planned_at: float | None = None
        """When the last step began, if it planned. Only the next one's time shows its cost."""
        self._requested: set[tuple[Stage, str]] = set()
        """Since the budget last changed."""
        self._budget, self._is_limited = explorer.budget, False
        self.unchecked = 0
        """The challengers that it may not ask for, as a user's limit is reached."""

    def limit(self, is_reached: bool) -> None:
        """Say whether the campaign has used up its minutes or core-hours."""
        self._is_limited = is_reached

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self._evidence.add(result)
        self._has_ended = False
        if result.stage != "bound":
            self._has_news = True
            self._awaited.discard((result.stage, result.key))

    def weigh(self, proposals: list[Proposal]) -> None:
        """Users' proposals are finalists too."""
        if proposals and proposals != self._proposals:
            self._proposals, self._has_ended = proposals, False
        for proposal in proposals:
            self._explorer.recheck(proposal.key, is_own=True)

    def anticipate(self, now: float) -> None:
        """Near the end of a long search, ask for what the pick so far lacks."""
        if self._planned_at is not None:
            self._replan_at = max(self._replan_at, now + _REST * (now - self._planned_at))
            self._planned_at = None
        spent, budget = self._explorer.spent, self._explorer.budget
        if (
            budget < EARLY_BUDGET
            or spent < REHEARSAL * budget
            or not self._evidence.rechecks["fine"]
        ):
            return
        if spent >= ENDGAME * budget:
            is_busy = self._explorer.pending_for_the_pick > _MOST_PENDING
            if self._has_news and now >= self._replan_at and not is_busy:
                has_finalists = list(self._rehearsal) == ["final"] or self._knows_the_front()
                self._rehearsal = deque(SCORED_STAGES)  # For an extension.
                self._replan_at = now + _REPLAN_S * max(1, spent / _USUAL_LOG)
                self._planned_at = now
                self._request(SCORED_STAGES if has_finalists else ("screen", "fine"))
        elif self._rehearsal and self._is_ready_for(self._rehearsal[0]):
            self._request([self._rehearsal.popleft()])

    def settle(self) -> bool:
        """Whether the pick is settled, or its limit of scores is reached. If not, ask for more."""
        if not self._has_ended:
            self._request(None)
        return self._has_ended

    def _is_ready_for(self, stage: Stage) -> bool:
        is_in = len(self._awaited) <= _FEW * self._asked
        return is_in and (stage != "final" or self._knows_the_front())

    def _knows_the_front(self) -> bool:
        """Whether enough fine scores are in to choose finalists by."""
        return self._explorer.pending_for_the_pick <= _FEW * len(self._evidence.rechecks["fine"])

    def _request(self, stages: Container[Stage] | None) -> None:
        """With None, the first stage that lacks any."""
        explorer, evidence = self._explorer, self._evidence
        running = self._finalists - evidence.rechecks["final"].keys() - explorer.abandoned
        plans = evidence.plans(Question(), self._proposals, explorer.abandoned, running)
        if explorer.budget != self._budget:
            self._budget, self._requested = explorer.budget, set()
        asked = Counter(stage for stage, _ in self._requested)
        if self._is_limited:
            plans = evidence.limited(plans, asked, LIMITED_CHALLENGERS, is_own=True)
        first = next_of(plans)
        self._has_ended, self._has_news = not (first.keys or running), False
        self.unchecked = first.left if self._has_ended else 0
        stages = [first.stage] if stages is None else stages
        plans = [
            p for p in plans if p.stage in stages or (p.stage == "order" and "final" in stages)
        ]
        self._awaited = {(plan.stage, key) for plan in plans for key in plan.keys}
        self._requested |= self._awaited
        self._asked = len(self._awaited)
        for plan in plans:
            for key in plan.keys:
                if plan.stage == "final":
                    self._finalists.add(key)
                    explorer.want(Task.recheck("final", evidence.rechecks["fine"][key]))
                elif plan.stage == "order":
                    explorer.want(Task.recheck("order", evidence.rechecks["fine"][key]))
                else:
                    explorer.recheck(key)
