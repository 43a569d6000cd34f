"""Settle a campaign's own question, as far as possible while its last screens still run."""

from collections import Counter, deque
from collections.abc import Container

from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence, next_of
from fabricsearch.search.race.rounds import Round
from fabricsearch.search.task import Task
from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.simulate.result import SCORED_STAGES, Result, Stage

EARLY_BUDGET = 10_000
"""The best wirings of a shorter search change too fast to be scored before its end."""
REHEARSAL, ENDGAME = 0.9, 0.98
"""Shares of the budget. At the first, the pick so far gets one round of each stage. From the
second, all stages are planned together and again and again, so that none waits for a straggler.
If the first round's challengers are not all in by then, its finalists come from those that are."""
LIMITED_CHALLENGERS = 300
"""Past a user's limit, a campaign's own question gets so many re-checks. Otherwise it has all."""
_MOST_PENDING = 200
"""A plan waits while more re-checks are out, since their scores would change it."""
_FEW = 0.06
"""The share of scores that may be outstanding when the next stage is chosen from them."""


class OwnQuestion:
    """Asks for what the campaign's pick lacks."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._has_news = False
        self._rehearsal = deque(SCORED_STAGES)
        self._awaited: set[tuple[Stage, str]] = set()
        self._asked = 0
        self._finalists: set[str] = set()
        self._requested: set[tuple[Stage, str]] = set()
        """Since the budget last changed."""
        self._budget = 0

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage, which the evidence has too."""
        if result.stage != "bound":
            self._has_news = True
            self._awaited.discard((result.stage, result.key))

    def advise(self, brief: Brief, rounds: dict[str, Round]) -> Advice:
        """What the pick lacks, beside those rounds for the fronts."""
        if not brief.pending and all(each.is_over for each in rounds.values()):
            return self._request(brief, rounds, None)
        spent, budget = brief.spent, brief.budget
        pending = brief.pending_for_the_pick + sum(len(each.keys) for each in rounds.values())
        fine = len(self._evidence.rechecks["fine"])
        if budget < EARLY_BUDGET or spent < REHEARSAL * budget or not fine:
            return Advice(rounds)
        knows_the_front = pending <= _FEW * fine
        if spent >= ENDGAME * budget:
            if self._has_news and pending <= _MOST_PENDING:
                has_finalists = list(self._rehearsal) == ["final"] or knows_the_front
                self._rehearsal = deque(SCORED_STAGES)  # For an extension.
                stages = SCORED_STAGES if has_finalists else ("screen", "fine")
                return self._request(brief, rounds, stages)
        elif self._rehearsal and (self._rehearsal[0] != "final" or knows_the_front):
            is_in = len(self._awaited) <= _FEW * self._asked
            if is_in:
                return self._request(brief, rounds, [self._rehearsal.popleft()])
        return Advice(rounds)

    def _request(
        self, brief: Brief, rounds: dict[str, Round], stages: Container[Stage] | None
    ) -> Advice:
        """With None, the first stage that lacks any."""
        evidence, situations = self._evidence, brief.situations.values()
        abandoned = {key for each in situations for key in each.abandoned}
        running = self._finalists - evidence.rechecks["final"].keys() - abandoned
        plans = evidence.plans(Question(), brief.proposals, abandoned, running)
        if brief.budget != self._budget:
            self._budget, self._requested = brief.budget, set()
        asked = Counter(stage for stage, _ in self._requested)
        if any(each.is_limited for each in situations):
            plans = evidence.limited(plans, asked, LIMITED_CHALLENGERS, is_own=True)
        first = next_of(plans)
        has_ended, self._has_news = not (first.keys or running), False
        stages = [first.stage] if stages is None else stages
        plans = [
            p for p in plans if p.stage in stages or (p.stage == "order" and "final" in stages)
        ]
        self._awaited = {(plan.stage, key) for plan in plans for key in plan.keys}
        self._requested |= self._awaited
        self._asked = len(self._awaited)
        self._finalists.update(key for stage, key in self._awaited if stage == "final")
        fine = evidence.rechecks["fine"]
        early = [key for plan in plans if plan.stage in ("screen", "fine") for key in plan.keys]
        late = [plan for plan in plans if plan.stage in ("final", "order")]
        finalists = [Task.recheck(plan.stage, fine[key]) for plan in late for key in plan.keys]
        return Advice(rounds, early, finalists, has_ended, first.left if has_ended else 0)
