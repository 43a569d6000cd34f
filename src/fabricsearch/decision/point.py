"""A scored result as a point of the plot and a row of a table."""

import math
from collections.abc import Iterable, Mapping

from msgspec import Struct, structs

from fabricsearch.decision.proposed import UNCHECKED, Given, needs_counts
from fabricsearch.fabric.design import CableList
from fabricsearch.prose import text
from fabricsearch.prose.document import Table
from fabricsearch.search.family import family_of
from fabricsearch.simulate.result import Result, Stage

KEY_DIGITS = 8
FLOOR = "cost is a floor"
COLUMNS = ["Wiring", "Family", "Cost", "Step time", "Resilience", "Worst switch down", "Power"]

# Differences in step time below these shares mean nothing, even where no hashing is involved.
RESOLUTION: dict[Stage, float] = {"screen": 0.005, "fine": 0.001, "final": 0.001}


class Point(Struct, frozen=True):
    """The scores of a result that has them."""

    result: Result
    cost: float
    step_time_s: float
    resilience: float
    watts: float | None
    given_name: str | None = None
    """What users call it."""
    counts_checked: bool | None = None
    """By the proposals that gave it."""
    searched: bool = False
    is_on_its_own: bool = False
    """Whether it is named without those proposals, which may have meant another wiring."""

    @property
    def key(self) -> str:
        return self.result.key

    @property
    def order_cost(self) -> float:
        """What the vendor is paid."""
        return self.cost if self.result.order_cost is None else self.result.order_cost

    @property
    def origin(self) -> str | None:
        """Whose wiring it is, if it is not the search's own."""
        yours = "yours" if self.result.is_own else None
        if self.given_name:
            yours = f"yours: {self.given_name}"
        origins = [self.result.known_as, None if self.is_on_its_own else yours]
        return ", ".join(filter(None, origins)) or None

    @property
    def gpus_without_cable(self) -> int:
        """How many GPUs have no cable. The cost leaves out their NICs and cables."""
        if not isinstance(self.result.design, CableList):
            return 0
        from fabricsearch.fabric.pricing.needs import gpus_without_cable

        return gpus_without_cable(self.result.needs)

    @property
    def is_unchecked(self) -> bool:
        """Whether it may only be cheap because its list has lost rows."""
        return not (self.counts_checked or self.searched) and needs_counts(self.result)

    @property
    def is_barred(self) -> bool:
        """Whether no verdict may favour it."""
        return self.result.needs_second_class or self.is_unchecked

    @property
    def counts_mark(self) -> str | None:
        """A wiring that the search has found too is sound, but may not be the one proposed."""
        is_marked = self.is_unchecked or self.counts_checked is False
        return UNCHECKED if is_marked and not self.is_on_its_own else None

    def as_an_offer(self) -> "Point":
        """As a verdict names it. Praise of a wiring must not pass to a list that is not checked."""
        return structs.replace(self, is_on_its_own=True) if self.counts_mark else self

    @property
    def name(self) -> str:
        return self.key[:KEY_DIGITS] + self.notes

    @property
    def notes(self) -> str:
        """What follows its key, in brackets after a space, if anything does."""
        uncabled = self.gpus_without_cable
        warning = f"{text.count(uncabled, 'GPU')} with no cable" if uncabled else None
        offer = self.result.design.offer and f"offer {self.result.design.offer}"
        classes = "needs 2 lossless classes" * self.result.needs_second_class
        apart = (
            f"{count:,} unconnected networks" if (count := self.result.networks or 1) > 1 else ""
        )
        floor = FLOOR if self.result.may_cost_more else None
        marks = offer, self.origin, self.counts_mark, warning, classes, apart, floor
        notes = "; ".join(filter(None, marks))
        return f" ({notes})" if notes else ""

    @property
    def error(self) -> float:
        """The standard error of its step time, as a share."""
        return (self.result.step_time_error_s or 0) / self.step_time_s

    @property
    def resilience_error(self) -> float:
        """Standard, and as an amount. It is exact where it counts the GPUs that are cut off."""
        if not self.survives:
            return 0.0
        return self.resilience * (self.result.failure_error or self.error)

    @property
    def survives(self) -> bool:
        """Whether every GPU stays connected, whichever switch fails."""
        return not self.result.gpus_cut_off and self.resilience >= 0

    def cells(self) -> list[str]:
        """Its row under `COLUMNS`."""
        return [
            self.name,
            family_of(self.result.design),
            text.money(self.cost),
            text.seconds(self.step_time_s),
            text.resilience(self.resilience),
            text.harm(self.result.failure_slowdown, self.result.gpus_cut_off or 0),
            text.power(self.watts),
        ]

    def difference(self, base: "Point") -> list[str]:
        """A row under `COLUMNS` that says how it differs from another."""
        step = "tie" if self.as_fast_as(base) else text.change(self.step_time_s, base.step_time_s)
        cost, power = text.change(self.cost, base.cost), text.MISSING
        if self.watts is not None and base.watts is not None:
            power = text.change(self.watts, base.watts)
        return [
            "Difference",
            "",
            cost,
            step,
            f"{self.resilience - base.resilience:+.3f}",
            "",
            power,
        ]

    def noise(self, other: "Point") -> float:
        """The share by which two step times can differ through the simulator's error alone."""
        least = max(RESOLUTION[self.result.stage], RESOLUTION[other.result.stage])
        return max(2 * math.hypot(self.error, other.error), least)

    def resilience_noise(self, other: "Point") -> float:
        """The amount by which two resiliences can differ through the simulator's error alone."""
        if not (self.survives and other.survives):
            return 0.0
        least = RESOLUTION[self.result.stage] * max(self.resilience, other.resilience)
        return max(2 * math.hypot(self.resilience_error, other.resilience_error), least)

    def as_resilient_as(self, other: "Point") -> bool:
        """Whether the simulator cannot tell their resiliences apart."""
        return abs(self.resilience - other.resilience) <= self.resilience_noise(other)

    def as_fast_as(self, other: "Point") -> bool:
        """Whether the simulator cannot tell their step times apart."""
        return math.isclose(self.step_time_s, other.step_time_s, rel_tol=self.noise(other))

    def is_faster_than(self, other: "Point") -> bool:
        """Whether its step is shorter, and no tie. Every view means this by "faster"."""
        return self.step_time_s < other.step_time_s and not self.as_fast_as(other)

    def matches(self, other: "Point") -> bool:
        """Whether it is as fast and as resilient as another, within the simulator's error."""
        is_as_resilient = self.resilience >= other.resilience - self.resilience_noise(other)
        return is_as_resilient and not other.is_faster_than(self)

    def ties_with(self, other: "Point") -> bool:
        """Whether it can tell neither step time nor resilience apart. Cost has no error."""
        return self.as_fast_as(other) and self.as_resilient_as(other)


def points(results: Iterable[Result], names: Mapping[str, Given] = {}) -> list[Point]:
    """The scored results, cheapest first. `names` are users' own, by key."""
    scored = [
        Point(r, r.cost, r.step_time_s, r.resilience, r.watts, *names.get(r.key, ()))
        for r in results
        if r.cost is not None and r.step_time_s is not None and r.resilience is not None
    ]
    return sorted(scored, key=lambda p: (p.cost, p.step_time_s, -p.resilience, p.key))


def table_of(results: Iterable[Result]) -> Table:
    """A row for each scored result, cheapest first."""
    return Table(COLUMNS, [point.cells() for point in points(results)], words=(0, 1))


def barred_notes(wirings: Iterable[Point]) -> list[str]:
    """Why some of these cannot be called the better buy, if any cannot."""
    notes = _unchecked_notes(wirings := list(wirings))
    if needy := [each for each in wirings if each.result.needs_second_class]:
        notes.append(second_class_note(_listed(needy)))
    return notes


def second_class_note(names: str) -> str:
    """The warning about wirings that could deadlock on one lossless class."""
    return (
        f"{names} would need a second lossless class against deadlock, and so cannot be "
        "recommended. If your switches can change a packet's class, state "
        "limits.lossless_classes: 2."
    )


def network_notes(count: int | None) -> list[str]:
    """The warning about a wiring that is so many `networks`, if they are several."""
    if not count or count == 1:
        return []
    return [
        f"It is {count:,} unconnected networks: some GPUs cannot reach each other through the "
        "fabric, so other jobs than those stated may not run. limits.any_to_any rules that out."
    ]


def _listed(wirings: list[Point]) -> str:
    names = [each.given_name or each.key[:KEY_DIGITS] for each in wirings]
    return text.listed(names[:3] + [f"{len(names) - 3:,} more"] * (len(names) > 3))


def _unchecked_notes(wirings: Iterable[Point]) -> list[str]:
    """Why those whose counts are not checked cannot be called the better buy, if there are any."""
    marked = [each for each in wirings if each.counts_mark]
    if not marked:
        return []
    until = "it is not recommended until you " * any(each.is_unchecked for each in marked)
    return [
        f"The counts of {_listed(marked)} are not checked. A list that has lost rows looks "
        f"cheaper, so {until}score it with the quote's numbers of switches and links."
    ]


def evenly_spaced(row: list[Point], most: int) -> list[Point]:
    """Up to `most` of them, with the first and the last."""
    if len(row) <= most:
        return row
    return [row[round(i * (len(row) - 1) / (most - 1))] for i in range(most)]
