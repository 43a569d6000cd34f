"""Settle a campaign's own question, as far as possible while its last screens still run."""

from fabricsearch.report.filters import Question
from fabricsearch.report.question import Evidence
from fabricsearch.report.records import Proposal
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result, Stage

EARLY_BUDGET = 10_000
"""The best wirings of a shorter search change too fast to be scored before its end."""
_EARLY_ROUNDS: tuple[tuple[float, Stage], ...] = (
    (0.75, "screen"),
    (0.8, "fine"),
    (0.88, "final"),
    (0.92, "screen"),
    (0.96, "fine"),
    (1.0, "screen"),
)
"""The share of the budget at which the question asks for each round."""


class OwnQuestion:
    """Has the explorer ask for what the campaign's pick lacks."""

    def __init__(self, explorer: Explorer | OfferSearch) -> None:
        self._explorer, self._evidence = explorer, Evidence(explorer.campaign)
        self._proposals: list[Proposal] = []
        self._is_settled = False
        self._spent = 0

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self._evidence.add(result)
        self._is_settled = False

    def weigh(self, proposals: list[Proposal]) -> None:
        """Users' proposals are finalists too."""
        if proposals and proposals != self._proposals:
            self._proposals, self._is_settled = proposals, False
        for proposal in proposals:
            self._explorer.recheck(proposal.key, is_own=True)

    def anticipate(self) -> None:
        """Near the end of a long search, ask for the next round of the pick so far."""
        before, self._spent, budget = self._spent, self._explorer.spent, self._explorer.budget
        due = [stage for share, stage in _EARLY_ROUNDS if before < share * budget <= self._spent]
        if due and budget >= EARLY_BUDGET:
            self._request(due[0])

    def settle(self) -> bool:
        """Whether the pick is settled. If not, ask for its next round."""
        if not self._is_settled:
            self._is_settled = not self._request("screen")
        return self._is_settled

    def _request(self, least: Stage) -> bool:
        """Whether there was anything to ask for."""
        explorer, evidence = self._explorer, self._evidence
        plan = evidence.plan(Question(), self._proposals, explorer.abandoned, least)
        for key in plan.keys:
            if plan.stage == "final":
                explorer.want(Task.recheck("final", evidence.rechecks["fine"][key]))
            else:
                explorer.recheck(key)
        return bool(plan.keys)
