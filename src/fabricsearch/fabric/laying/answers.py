"""The programmes that an order's search solves: at some grain, and with some of the choices."""

from collections.abc import Callable, Iterator
from itertools import chain, product
from math import inf, isclose
from operator import le
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.parts import Discounts
from fabricsearch.fabric.laying.housing import house
from fabricsearch.fabric.pricing.cages import models_with_cages
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, PartKey
from fabricsearch.fabric.pricing.demand import Grain, Models, demand_of, fitting_models, kinds_of
from fabricsearch.fabric.pricing.ledger import Budget
from fabricsearch.fabric.pricing.programme import Values, total_of
from fabricsearch.fabric.pricing.statement import Statement
from fabricsearch.fabric.pricing.ways import Medium, Way, Ways
from fabricsearch.fabric.siting import Sited, Sizes

Allows = Callable[[Way], bool]

_WORK_IF_FINER = 48_000
_MOST_CELLS = 6000
"""A programme with more, counting the classes of hosts, is stated only if it is pooled."""
_MS_A_VARIABLE, _MS_A_SQUARE = 0.04, 1e-5
"""To state a programme, and for the square of its variables to solve it in shares."""


class Effort:
    """The work that a search may still do. It is counted, in units of about a millisecond."""

    def __init__(self, left: float) -> None:
        self.left = left

    def spend(self, work: float) -> None:
        self.left -= work

    def affords(self, work: float) -> bool:
        """Spend it, unless it is over half of what is left."""
        if is_affordable := 2 * work <= self.left:
            self.spend(work)
        return is_affordable


class Answer(NamedTuple):
    statement: Statement
    values: Values

    def cost(self) -> float:
        """The present cost of its parts and their power."""
        paid = zip(self.statement.ledger.paid, self.statement.demand.worth, strict=True)
        return sum(float(total_of(terms, self.values)) * float(worth) for terms, worth in paid)

    def sits_on(self, discounts: Discounts) -> bool:
        """Whether some phase's order only just reaches one of these discounts on its total."""
        ledger = self.statement.ledger
        phases = zip(ledger.ordered, ledger.taken_off, strict=True)
        totals = [total_of(paid + off, self.values) for paid, off in phases]
        return any(isclose(total, d.least) for total in totals for d in discounts if d.least)

    def ways(self) -> Iterator[Way]:
        """Those that it uses."""
        fills = chain(*self.statement.fills.values())
        shares = chain(*self.statement.links, *(own for fill in fills for own in fill.connectors))
        return (way for way, terms in shares if total_of(terms, self.values))

    def parts(self) -> set[PartKey]:
        """Those that it installs."""
        lines = self.statement.ledger.quantities.items()
        return {(line.kind, line.part.name) for (line, _), own in lines if self.values(own)}

    def likeliest_models(self) -> list[Part]:
        """For each switch, the model that has the largest share of its class."""
        of_class = [
            max(fitted.models.items(), key=lambda each: total_of(each[1], self.values))[0]
            for fitted in self.statement.switches
        ]
        return [of_class[each] for each in self.statement.demand.class_of.tolist()]


class Programmes:
    """Those of one placed wiring and one protocol's catalogue."""

    def __init__(self, sited: Sited, catalogue: Catalogue, effort: Effort) -> None:
        self._effort = effort
        self._sited, self._catalogue, self._wanted = sited, catalogue, sited.deal.wanted
        self.models = models_with_cages(self._wanted, catalogue)

    def in_shares(
        self,
        budget: Budget,
        grain: Grain = "pooled",
        allows: Allows | None = None,
        models: Models | None = None,
    ) -> Answer | None:
        """None if there is no answer, or if the programme is too large for the effort left."""
        statement = self.stated(budget, grain, allows, models)
        if not statement:
            return None
        programme = statement.programme
        size, solve = len(programme.cost), programme.in_shares
        branches = min(1 + 2 * len(programme.thresholds), 1 + _WORK_IF_FINER // size)
        if grain == "pooled":
            self._effort.spend(size * size * _MS_A_SQUARE * branches)
        elif not self._effort.affords(size * size * _MS_A_SQUARE * branches):
            return None
        values = solve() if grain == "pooled" else solve(_WORK_IF_FINER)
        return Answer(statement, values) if values else None

    def stated(
        self,
        budget: Budget,
        grain: Grain,
        allows: Allows | None,
        models: Models | None,
        is_whole: bool = False,
    ) -> Statement | None:
        """None if it is too large."""
        catalogue, wanted = self._catalogue, self._wanted
        most = inf if grain == "pooled" else _MOST_CELLS
        if grain == "exact" and len(wanted.plan.steps) > most:
            return None
        demand = demand_of(wanted, catalogue, models or self.models, grain)
        if len(demand.cells) + len(demand.hosts) > most:
            return None
        statement = Statement(demand, catalogue, is_whole, allows)
        if grain == "exact":
            house(
                statement.programme,
                catalogue,
                self._sited.deal,
                statement.switches,
                demand.class_of,
            )
        statement.ledger.close(budget, len(demand.class_of), breaks_ties=not is_whole)
        self._effort.spend(len(statement.programme.cost) * _MS_A_VARIABLE)
        return statement

    def only(self, parts: set[PartKey]) -> "Programmes":
        """Those of a quote with just these parts, which are far smaller."""
        return Programmes(self._sited, self._catalogue.only(parts), self._effort)

    def with_higher_thresholds(self, share: float) -> "Programmes":
        """Those whose answers pass a discount on the whole order by this share, if at all."""
        return Programmes(self._sited, self._catalogue.with_higher_thresholds(share), self._effort)

    def choices_of_hosts(self) -> int:
        """The sets of cards that the pooled programme offers to all its classes of hosts."""
        demand = demand_of(self._wanted, self._catalogue, self.models, "pooled")
        return sum(len(self._catalogue.every_nics_for(own.gpus[0][0])) for own in demand.hosts)

    def within_room(self, budget: Budget) -> Answer | None:
        """The pooled programme sees no racks, but they hold the parts that were placed for."""
        wanted, (_, offered, room, _) = self._wanted, self._sited
        same = [each for each in offered.protocols if each.protocol == self._catalogue.protocol]
        if room is None or not same:
            return None
        own = Programmes(self._sited, same[0], self._effort)
        size = same[0].derived(Sizes).of
        kinds, table = kinds_of(own.models.of, wanted.switches.kind, *room)
        choices = [
            [
                model
                for model in own.models.choices[at]
                if all(map(le, size(model.name, wanted.switches.ports[kind]), most))
            ]
            for at, kind, *most in table
        ]
        return own.in_shares(budget, models=Models(kinds.of, choices))

    def with_alone(self, switch: int) -> Models:
        """Return the usual models, in such a way that this switch is a class of its own."""
        of, choices = self.models
        own = np.where(np.arange(len(of)) == switch, len(choices), of)
        return Models(own, [*choices, choices[of[switch]]])

    def each_model(self) -> Iterator[Models]:
        """With each model wherever it has the ports, those of the most cages first."""
        of, choices = self.models
        for model in sorted(
            {*chain(*choices)}, key=lambda m: (-self._catalogue.cages[m.name].number, m)
        ):
            yield Models(of, [[model] if model in own else own for own in choices])

    def media(self) -> list[Medium]:
        """Those of the switches, from the shortest reach up."""
        ways, reach = self._catalogue.derived(Ways), dict[Medium, int]()
        fitting = fitting_models(self._wanted, self._catalogue)
        for models, ports in zip(fitting.choices, self._wanted.switches.ports, strict=True):
            for model, (gbps, _) in product(models, ports):
                for plug in ways.in_switch(model.name, gbps):
                    reach[plug.medium] = max(plug.reach, reach.get(plug.medium, 0))
        return sorted(reach, key=lambda medium: (reach[medium], medium))


def only(models: list[Part]) -> Models:
    """Each switch may be only its own of these."""
    every = sorted({*models})
    return Models(np.array([*map(every.index, models)]), [[model] for model in every])
