"""Try outages of one design, by the names that its exports use."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from math import comb
from typing import TypeVar

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.down import Down
from fabricsearch.report.sketch import names_of
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.explanation import Outage, WorstPairs
from fabricsearch.simulate.pieces import Spread, in_turn
from fabricsearch.simulate.result import Result, ScoredStage
from fabricsearch.simulate.worst_pairs import PairSearch

T = TypeVar("T")


class Trials:
    """A built design. `saved` is its result in that campaign, with any order."""

    def __init__(self, campaign: Campaign, design: Design, saved: Result | None = None) -> None:
        self.campaign, self._saved = campaign.for_offer(design.offer), saved
        self.evaluator = _evaluator(self.campaign.model_dump_json())
        self.candidate = self.evaluator.rebuild(design)
        self.names = names_of(self.campaign, self.candidate)

    def outage(
        self, down: Sequence[str], stage: ScoredStage = "screen", spread: Spread = in_turn
    ) -> Outage:
        """Raises InputError if the wiring lacks something that is named."""
        named = Down(down, self.campaign, self.candidate, self.names, self._saved)
        outages = self.evaluator.outages(self.candidate)
        outages.spread = spread
        return named.named(outages.of(named.graph, stage, named.dead))

    def worst_pairs(self) -> WorstPairs:
        """By the screen. `outage` gives the same for each pair that it names."""
        search, graph = (
            PairSearch(self.evaluator.outages(self.candidate)),
            self.candidate.wiring.graph,
        )
        worst = []
        for pair, outage in search.worst().items():
            names = [self.names[graph.gpus + switch] for switch in pair]
            worst.append(replace(outage, down=names, switches=names))
        return WorstPairs(search.tried, comb(graph.switches, 2), worst)


def tried(ask: Callable[[Trials], T], campaign: Campaign, saved: Result) -> T:
    """What is asked of a saved wiring, which has its whole design."""
    return ask(Trials(*as_saved(campaign, saved), saved))


@lru_cache(maxsize=2)
def _evaluator(campaign_json: str) -> Evaluator:
    """An evaluator keeps the campaign's traffic, so the next design starts sooner."""
    return Evaluator(Campaign.model_validate_json(campaign_json))
