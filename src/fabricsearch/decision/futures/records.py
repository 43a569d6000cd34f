"""The answer to a what-if."""

from msgspec import Struct

from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.prose.shown import Shown
from fabricsearch.simulate.result import Result


class Future(Struct, frozen=True, kw_only=True):
    """How the pick and the safest wiring fare under one campaign. Its results have final scores."""

    name: str
    campaign: str
    """The ID under which its results are saved."""
    gpu_price: float
    best: Result | None = None
    """The known wiring that trains for least. None if none passes the filters."""
    pick: Result | None = None
    """Today's pick, as it scores here."""
    regret: float | None = None
    """How much more training costs on the pick than on the best, as a share."""
    extra_cost: float | None = None
    """The same as money: the further cluster that the pick needs for the same work."""
    safest_regret: float | None = None
    problem: str | None = None
    """Why the pick has no regret here, as when it cannot be built or fails a filter."""
    notes: list[str] = []
    """The warnings that `check` would give of this future, and today's campaign lacks."""


class WhatIf(Shown, frozen=True, kw_only=True):
    """A pick's futures, or how far their scoring has got."""

    settled: bool = False
    """Whether each future's best is settled, and the safest wiring has its final scores."""
    problem: str | None = None
    """Why it is not, once the request has ended."""
    stopped: bool = False
    """Whether its work was cancelled or deleted meanwhile. A repeat would begin that again."""
    doing: str | None = None
    """What the request is at, until it has ended."""
    scored: int = 0
    """The results that have been saved since the request began."""
    question: dict[str, str] = {}
    """The GPU price and the filters, as they were typed."""
    basis: str = ""
    """Names what the campaign had searched and been proposed by then. Up to 0.8.0 it is empty."""
    is_price_guessed: bool = False
    """With no GPU price, regrets are at that of the likely best value."""
    pick: Result | None = None
    earlier_pick: str | None = None
    """The key of the pick when the request began, if a future has found a better one for today."""
    today: Future | None = None
    """The campaign as it was asked."""
    futures: list[Future] = []
    safest: Result | None = None
    """The wiring whose worst regret, today or in any future, is least. It has today's scores."""
    worst_regret: float | None = None
    """That of the safest wiring."""

    def sections(self) -> list[Section]:
        def name(result: Result | None) -> str:
            return result.key[:KEY_DIGITS] if result else "none"

        rows = [
            [each.name, name(each.best), each.problem or text.change(1 + (each.regret or 0), 1)]
            for each in self.futures
        ]
        title = f"The pick is {name(self.pick)}, and the safest wiring {name(self.safest)}"
        table = Table(["If", "Best then", "Pick's extra training cost"], rows, words=(0, 1))
        notes = [f"Under “{each.name}”: {note}" for each in self.futures for note in each.notes]
        return [Section(title, [*filter(None, [self.doing, self.problem]), *notes], table)]
