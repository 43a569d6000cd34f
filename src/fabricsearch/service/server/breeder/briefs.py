"""What passes between a breeder and its planner, and the breeder's side of that."""

from typing import NamedTuple

from msgspec import Struct

from fabricsearch.decision.records import Proposal
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.race.rounds import Round, Situation
from fabricsearch.search.task import Task


class Heard(NamedTuple):
    """The planner's part of a step."""

    segment: bytes
    results: bytes
    wants_cut: bool


class Brief(Struct, frozen=True):
    """How a search stands, once it has been told the same results as its planner."""

    situations: dict[str, Situation]
    """By offer."""
    spent: int
    budget: int
    pending: int
    """Re-checks of all stages that are queued or running."""
    pending_for_the_pick: int
    proposals: list[Proposal]


class Advice(Struct, frozen=True):
    """The answer to a brief."""

    rounds: dict[str, Round] = {}
    """By offer."""
    challengers: list[str] = []
    tight: list[str] = []
    """Those of them that are bounds, and get their fine scores beside their screens."""
    finalists: list[Task] = []
    """Their final scores and their orders."""
    is_settled: bool = False
    """Whether the campaign's own pick is, or has reached its limit of scores."""
    unchecked: int = 0
    """The challengers that a user's limit has left out."""
    error: str | None = None
    """The planner has raised an error, so the campaign has failed."""


class Briefing:
    """Briefs the planner whenever there is news, one brief at a time, and follows its advice."""

    def __init__(self, explorer: Explorer | OfferSearch) -> None:
        self._explorer, self._rechecks = explorer, explorer.rechecks_by_offer()
        for rechecks in self._rechecks.values():
            rechecks.plan_apart()
        self._proposals: list[Proposal] = []
        self._news = 0
        self._briefed: list[int] = []
        self._advice: Advice | None = Advice()
        """The answer to the last brief, once that has come."""
        self.unchecked = 0

    @property
    def is_settled(self) -> bool:
        """Whether the pick is, by advice that knew of everything."""
        return bool(self._advice and self._advice.is_settled and self._briefed == self._changes())

    def hear(self, has_results: bool, proposals: list[Proposal], advice: Advice | None) -> None:
        """Take in a step. Users' proposals are re-checked, and are finalists too."""
        self._news += has_results
        if proposals and proposals != self._proposals:
            self._proposals, self._news = proposals, self._news + 1
        for proposal in proposals:
            self._explorer.recheck(proposal.key, is_own=True)
        if not advice:
            return
        self._advice, self.unchecked = advice, advice.unchecked
        for task in advice.finalists:
            self._explorer.want(task)
        for key in advice.challengers:
            self._explorer.recheck(key)
        for offer, answer in advice.rounds.items():
            self._rechecks[offer].follow(answer)
            for key in advice.tight:
                self._rechecks[offer].request_fine(key)

    def brief(self) -> Brief | None:
        """None if the last has had no answer, or nothing has changed since."""
        if not self._advice:
            return None
        explorer, each = self._explorer, self._rechecks.values()
        explorer.review()
        if self._briefed == (changes := self._changes()):
            return None
        self._advice, self._briefed = None, changes
        situations = {offer: own.situation() for offer, own in self._rechecks.items()}
        pending = sum(own.pending for own in each), sum(own.pending_for_the_pick for own in each)
        return Brief(situations, explorer.spent, explorer.budget, *pending, self._proposals)

    def _changes(self) -> list[int]:
        return [self._news, *(own.changes for own in self._rechecks.values())]
