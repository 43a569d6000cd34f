"""Settle a campaign's own question, as far as possible while its last screens still run."""

from fabricsearch.report.filters import Question
from fabricsearch.report.question import Evidence
from fabricsearch.report.records import Proposal
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result, Stage

EARLY_BUDGET = 10_000
"""The best wirings of a shorter search change too fast to be scored before its end."""
EARLY_FROM: dict[Stage, float] = {"screen": 0.8, "fine": 0.8, "final": 0.9}
"""The share of the budget that is spent before the question asks for each stage."""
_EARLY_EVERY = 0.02
"""The share that is spent between two plans at least, since each takes about 0.1 s."""


class OwnQuestion:
    """Has the explorer ask for what the campaign's pick lacks."""

    def __init__(self, explorer: Explorer) -> None:
        self._explorer, self._evidence = explorer, Evidence(explorer.campaign)
        self._proposals: list[Proposal] = []
        self._is_settled = False
        self._awaited: set[tuple[Stage, str]] = set()
        self._due = min(EARLY_FROM.values())
        """The share of the budget at which to plan next."""
        self._budget = 0

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self._evidence.add(result)
        self._is_settled = False
        if self._awaited:
            self._awaited.discard((result.stage, result.key))

    def weigh(self, proposals: list[Proposal]) -> None:
        """Users' proposals are finalists too."""
        if proposals and proposals != self._proposals:
            self._proposals, self._is_settled = proposals, False
        for proposal in proposals:
            self._explorer.recheck(proposal.key, is_own=True)

    def anticipate(self) -> None:
        """Near the end of a long search, ask for the next round of the pick so far."""
        explorer = self._explorer
        if explorer.budget != self._budget:
            self._budget, self._due = explorer.budget, min(EARLY_FROM.values())
        if explorer.budget < EARLY_BUDGET or explorer.spent < self._due * explorer.budget:
            return
        if all(key in explorer.abandoned for _, key in self._awaited):
            share = explorer.spent / explorer.budget
            self._due = share + _EARLY_EVERY if share >= 1 else min(1, share + _EARLY_EVERY)
            self._request(share)

    def settle(self) -> bool:
        """Whether the pick is settled. If not, ask for its next round."""
        if not self._is_settled:
            self._request(1)
        return self._is_settled

    def _request(self, spent_share: float) -> None:
        explorer, evidence = self._explorer, self._evidence
        plan = evidence.plan(Question(), self._proposals, explorer.abandoned)
        self._is_settled = not plan.keys
        keys = plan.keys if spent_share >= EARLY_FROM[plan.stage] else []
        self._awaited = {(plan.stage, key) for key in keys}
        for key in keys:
            if plan.stage == "final":
                explorer.want(Task.recheck("final", evidence.rechecks["fine"][key]))
            else:
                explorer.recheck(key)
