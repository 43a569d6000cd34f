"""Each wiring's regret in each future, and the scores that the safest one still lacks.

All of it depends on the saved results alone, so a what-if that is asked again scores nothing.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import deciding
from fabricsearch.decision.point import Point
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.records import Proposal
from fabricsearch.prose import text
from fabricsearch.simulate.result import SCORED_STAGES, Result, Stage

LEADERS, CHALLENGERS, FINALISTS = 20, 12, 3
"""So many of each future's best are screened in all, and so many with the least worst regrets get
fine and final scores in all."""
WORTH = 0.001
"""No wiring is scored further for a smaller gain in the worst regret."""
_DOUBTS: dict[Stage, float] = {"screen": 0.02, "fine": 0.003, "final": 0}
"""How far a regret by each stage's scores is taken to be from the final one."""
_FILTERED = {"cost": "cost", "step_time_s": "step", "resilience": "resilience", "watts": "power"}
_FILTERED["order_cost"] = "the order"


class Rating(NamedTuple):
    """A wiring's regret by its most precise scores. It is infinite if the wiring will not do."""

    stage: Stage
    regret: float


class Need(NamedTuple):
    """A score that is missing in the field at that place."""

    place: int
    stage: Stage
    key: str


@dataclass
class Field:
    """The known wirings under one campaign, at one GPU price and within filters."""

    best: Point | None
    best_cost: float = 0
    """Of the whole cluster with the best wiring."""
    ratings: dict[str, Rating] = field(default_factory=dict)
    finals: dict[str, Result] = field(default_factory=dict)
    problems: dict[str, str] = field(default_factory=dict)
    """Why each wiring whose regret is finally infinite will not do."""

    def rate(self, results: Iterable[Result], sound: Ranking, filters: Filters) -> None:
        """Take in one stage's results, after the earlier stages'. `sound` has those that count.

        They are held against the best wiring's scores of that stage, which cancels its bias.
        """
        saved, price = {result.key: result for result in results}, sound.gpu_price or 0
        wirings = {point.key: point for point in sound.wirings}
        for key in saved.keys() - wirings.keys():
            self.rule_out(key, saved[key].reason or "it could not be recommended")
        least = math.inf
        if self.best:
            least = sound.training_cost(wirings.get(self.best.key, self.best), price)
            self.best_cost = sound.gpus * price + self.best.cost
        for key, point in wirings.items():
            broken = [b.field for b in filters.bounds() if not b.keeps(getattr(point, b.field))]
            is_out = broken or not self.best
            regret = math.inf if is_out else sound.training_cost(point, price) / (least or 1) - 1
            self.ratings[key] = Rating(point.result.stage, regret if least else 0)
            if point.result.stage == "final":
                self.finals[key] = point.result
                if broken:
                    names = text.listed([_FILTERED[name] for name in broken])
                    self.problems[key] = f"it fails the filter on {names}"

    def rate_screens(self, costs: Mapping[str, float]) -> None:
        """The same for screens, by their training costs. This comes first."""
        least = costs.get(self.best.key, math.inf) if self.best else math.inf
        if self.best and not 0 < least < math.inf:
            least = min(costs.values(), default=1)
        for key, cost in costs.items():
            is_rated = math.isfinite(cost + least)
            self.ratings[key] = Rating("screen", cost / (least or 1) - 1 if is_rated else math.inf)

    def rule_out(self, key: str, problem: str) -> None:
        """That wiring cannot be built, scored or recommended here."""
        self.ratings[key], self.problems[key] = Rating("final", math.inf), problem

    def regret(self, key: str) -> float | None:
        """By final scores, if it has them and will do."""
        stage, regret = self.ratings.get(key, Rating("screen", math.inf))
        return regret if stage == "final" and math.isfinite(regret) else None

    def lacks(self, key: str, stage: Stage) -> bool:
        """Whether the wiring has no score of that stage or a later one."""
        rating = self.ratings.get(key)
        return not rating or SCORED_STAGES.index(rating.stage) < SCORED_STAGES.index(stage)

    def leaders(self) -> list[str]:
        """The re-checked wirings with the least regrets."""
        rated = ((r.regret, key) for key, r in self.ratings.items() if r.stage != "screen")
        return [key for regret, key in sorted(rated)[:LEADERS] if math.isfinite(regret)]


def field_of(
    evidence: Evidence, proposals: Collection[Proposal], question: Question, keys: Collection[str]
) -> Field:
    """Of its screens, which may be a million, it rates only those with these keys."""
    filters, (fine, finals) = question.filters, evidence.rankings(question, proposals)
    found = Field(next(iter(deciding(fine, finals, filters).passing(filters)), None))
    found.rate_screens(evidence.screened(keys, question, proposals))
    failed = evidence.failed_screens
    found.rate((failed[key] for key in keys if key in failed), fine.of([]), filters)
    found.rate(evidence.rechecks["fine"].values(), fine, filters)
    unordered = (each for each in evidence.orders.by_key.values() if each.outcome == "failed")
    found.rate([*evidence.rechecks["final"].values(), *unordered], finals, filters)
    return found


def needs(fields: Sequence[Field], pick: str) -> list[Need]:
    """The next round's scores. The first field is today's.

    The pick gets final scores everywhere. Each future's best is screened today, so that it can be
    exported by its key. Today's finalists are screened everywhere, since some may be newer than a
    future. The other scores go to the wirings that could be the safest. Final scores take longest,
    so they wait until they can share a round.
    """
    judged = {place: each for place, each in enumerate(fields) if each.best}

    def lacking(stage: Stage, keys: Iterable[str]) -> list[Need]:
        return [Need(n, stage, k) for k in keys for n, f in judged.items() if f.lacks(k, stage)]

    def worst(key: str, doubt: float = 0) -> float:
        ratings = filter(None, (each.ratings.get(key) for each in judged.values()))
        return max(regret + doubt * _DOUBTS[stage] for stage, regret in ratings)

    bests = [each.best.key for each in fields if each.best]
    owed = [Need(0, "screen", key) for key in bests if fields[0].lacks(key, "screen")]
    finalists = [(n, f, key) for key in sorted(fields[0].finals) for n, f in enumerate(fields)]
    owed += [Need(n, "screen", key) for n, each, key in finalists if each.lacks(key, "screen")]
    known = _known_in_all(list(judged.values()))
    bar = min((worst(key, 1) for key in known), default=math.inf) - WORTH
    leaders = (key for each in judged.values() for key in each.leaders())
    ranked = sorted(known, key=lambda key: (worst(key), key))[:CHALLENGERS]
    more = lacking("screen", (key for key in leaders if worst(key, -1) < bar))
    more += lacking("fine", (key for key in ranked if worst(key, -1) < bar))
    more += [Need(n, "fine", pick) for n, each in enumerate(fields) if each.lacks(pick, "fine")]
    if not more:
        more = [Need(n, "final", pick) for n, f in enumerate(fields) if f.lacks(pick, "final")]
        more += lacking("final", (key for key in ranked[:FINALISTS] if worst(key, -1) < bar))
    return list(dict.fromkeys(owed + more))


def safest(fields: Sequence[Field], pick: str) -> tuple[str, float] | None:
    """Of the wirings with final scores everywhere, the one with the least worst regret, and that.

    There is none unless it will do in every field.
    """
    rated = []
    for key in _known_in_all(fields):
        regrets = [regret for each in fields if (regret := each.regret(key)) is not None]
        if len(regrets) == len(fields):
            rated.append((max(regrets), key != pick, math.fsum(regrets), key))
    return (min(rated)[-1], min(rated)[0]) if rated else None


def _known_in_all(fields: Sequence[Field]) -> set[str]:
    return set(fields[0].ratings).intersection(*(f.ratings for f in fields)) if fields else set()
