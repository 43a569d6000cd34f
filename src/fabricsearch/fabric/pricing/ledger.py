"""What a programme pays for the parts that it installs: stock, spares, discounts and running."""

from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from math import ceil, inf
from typing import NamedTuple

from fabricsearch.campaign.parts import Discounts
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, PartKey
from fabricsearch.fabric.pricing.programme import Programme, Terms, Threshold, times
from fabricsearch.fabric.pricing.terms import as_written
from fabricsearch.fabric.pricing.vertex import Exact, exact
from fabricsearch.fabric.pricing.ways import Line

_TIE_PER_MILLIWATT, _TIE_PER_RANK = 1e-8, 1e-6
"""Charges that steer equal prices to fewer watts, and then to the first name. They are not paid."""
LEAST = -1
"""As a budget's order, it asks for the smallest order in place of the least cost."""


class Budget(NamedTuple):
    """The most of each of the `Amounts` that all phases may come to."""

    cost: int | None = None
    milliwatts: int | None = None
    order: int | None = None


class Ledger:
    """One order for each phase. Amounts of money are in the campaign's own currency."""

    def __init__(
        self, programme: Programme, catalogue: Catalogue, worth: Sequence[Decimal]
    ) -> None:
        self._programme, self._catalogue, self._worth = programme, catalogue, worth
        self._installed: dict[tuple[Line, int], Terms] = defaultdict(list)
        self._free: set[Line] = set()
        every = [
            catalogue.discounts,
            *(catalogue.products[k].discounts for k in catalogue.discounted),
        ]
        has_thresholds = any(each.least for offered in every for each in offered)
        self.may_pad = has_thresholds or (programme.is_whole and len(worth) > 1)
        """Whether an emptier part could pay, by reaching a discount or by saving a spare."""
        self.quantities: dict[tuple[Line, int], int] = {}
        """The variable for each line that each phase installs."""
        self.owned: dict[tuple[str, int], int] = {}
        """The variable for the owned switches of each model that each phase uses."""
        self.paid: list[Terms] = []
        self.ordered: list[Terms] = []
        """The part of that which goes to the vendor."""
        self.taken_off: list[Terms] = []
        """The discount on each order's total."""
        self.watts: list[Terms] = [[] for _ in worth]

    def install(self, line: Line, phase: int, terms: Terms, is_free: bool = False) -> None:
        """Optics that are built in are counted, but cost and draw nothing of their own."""
        self._installed[line, phase] += terms
        if is_free:
            self._free.add(line)

    def close(self, budget: Budget, most_switches: int, breaks_ties: bool = True) -> None:
        """State the orders, once all is installed, and charge their present cost."""
        programme, catalogue = self._programme, self._catalogue
        bought: list[dict[PartKey, list[tuple[Exact, Terms]]]] = [{} for _ in self._worth]
        upkeep: list[Terms] = [[] for _ in self._worth]
        names = sorted({(line.part.milliwatts, line.part.name) for line, _ in self._installed})
        rank = {name: at for at, (_, name) in enumerate(names, 1)}
        for (line, phase), terms in self._installed.items():
            (kind, part, steps), quantity = line, programme.variable(is_counted=False)
            self.quantities[line, phase] = quantity
            programme.require([*terms, (quantity, -1)], 0, 0)
            if kind == "switch":
                programme.whole_rows.append(programme.require([(quantity, 1)]))
            tie = part.milliwatts * _TIE_PER_MILLIWATT + rank[part.name] * _TIE_PER_RANK
            programme.cost[quantity] += tie * breaks_ties
            if line not in self._free:
                price = exact(part.price + part.cost_per_step * steps, MONEY_UNITS)
                lines = bought[phase].setdefault((kind, part.name), [])
                lines.append((price, self._bought(line, phase, quantity)))
                if part.milliwatts:
                    self.watts[phase].append((quantity, exact(part.milliwatts, POWER_UNITS)))
                if replaced := catalogue.upkeep(part):
                    upkeep[phase].append((quantity, exact(replaced, MONEY_UNITS)))
        for model, stock in catalogue.owned.items():
            programme.require(
                [(v, 1) for key, v in self.owned.items() if key[0] == model], 0, stock
            )
        per_watt = exact(catalogue.cost_per_milliwatt * POWER_UNITS, MONEY_UNITS)
        for own, watts, kept, worth in zip(bought, self.watts, upkeep, self._worth, strict=True):
            self._order(own, most_switches)
            self.paid.append(self.ordered[-1] + (times(watts, per_watt) if per_watt else []) + kept)
            if budget.order == LEAST:
                programme.charge(self.ordered[-1])
            else:
                programme.charge(self.paid[-1], float(worth))
        amounts = (MONEY_UNITS, self.paid), (POWER_UNITS, self.watts), (MONEY_UNITS, self.ordered)
        mosts = budget._replace(order=None) if budget.order == LEAST else budget
        for most, (units, by_phase) in zip(mosts, amounts, strict=True):
            if most is not None:
                programme.require([t for own in by_phase for t in own], -inf, exact(most, units))

    def charge_only_power(self) -> None:
        """In place of the cost, once the orders are closed."""
        self._programme.cost = [0.0] * len(self._programme.cost)
        for watts in self.watts:
            self._programme.charge(watts)

    def _bought(self, line: Line, phase: int, quantity: int) -> Terms:
        """Owned switches are not bought. Spares are a share of the rest, rounded up."""
        programme, name = self._programme, line.part.name
        bought: Terms = [(quantity, 1)]
        if line.kind == "switch" and name in self._catalogue.owned:
            self.owned[name, phase] = owned = programme.variable()
            programme.cost[owned] += _TIE_PER_RANK * phase
            programme.require(bought := [*bought, (owned, -1)])
        if share := self._catalogue.products[line.kind, name].spares:
            spares, (part, whole) = programme.variable(), as_written(share).as_integer_ratio()
            programme.require([(spares, whole), *times(bought, -part)], 0, whole - 1)
            bought = [*bought, (spares, 1)]
            if line.kind == "switch":  # One more can be a large share of a small order.
                programme.whole_rows.append(programme.require([(spares, 1)]))
        return bought

    def _order(self, bought: dict[PartKey, list[tuple[Exact, Terms]]], most_switches: int) -> None:
        catalogue, total, dearest = self._catalogue, Terms(), defaultdict[str, float](float)
        for (kind, name), lines in bought.items():
            product = catalogue.products[kind, name]
            money = [term for price, terms in lines for term in times(terms, price)]
            most = (most_switches if kind == "switch" else self._programme.most) * (
                1 + product.spares
            )
            most, price = ceil(most) + len(lines), float(max(price for price, _ in lines))
            rivals = name if kind == "extra" else kind
            dearest[rivals] = max(dearest[rivals], most * price)
            if product.discounts:
                volume = [term for _, terms in lines for term in terms]
                tiers = [(ceil(least), off) for least, off in _tiers(product.discounts)]
                money += times(self._discount(money, volume, tiers, most, price), -1)
            total += money
        off = self._discount(total, None, _tiers(catalogue.discounts), sum(dearest.values()), 1)
        self.taken_off.append(off)
        self.ordered.append(total + times(off, -1))

    def _discount(
        self,
        money: Terms,
        volume: Terms | None,
        tiers: Sequence[tuple[Exact, Exact]],
        most: float,
        price: float,
    ) -> Terms:
        """What is taken off. All the money lies in the one tier that the volume reaches.

        The volume is at `most` so much, each unit at up to this `price`. None means the money.
        """
        programme = self._programme
        if len(tiers) == 1:
            return times(money, tiers[0][1]) if tiers[0][1] else []
        shares = [programme.variable(is_counted=False) for _ in tiers]
        programme.require([*((share, 1) for share in shares), *times(money, -1)], 0, 0)
        if programme.is_whole:
            picks = [programme.variable() for _ in tiers]
            tops = [
                *(least - bool(volume) for least, _ in tiers[1:]),
                max(ceil(most), tiers[-1][0]),
            ]
            programme.require([(pick, 1) for pick in picks], 1, 1)
            for pick, share, top, (least, _) in zip(picks, shares, tops, tiers, strict=True):
                programme.require([(pick, ceil(top * price)), (share, -1)])
                if not volume:
                    programme.require([(share, 1), (pick, -least)])
            if volume:
                leasts = (least for least, _ in tiers)
                programme.require([*volume, *times(zip(picks, leasts, strict=True), -1)])
                programme.require([*times(volume, -1), *zip(picks, tops, strict=True)])
        else:
            row = programme.require(volume or money)
            for at, (least, _) in enumerate(tiers[1:], 1):
                gain, loss = (
                    programme.require([(share, 1) for share in own])
                    for own in (shares[at:], shares[:at])
                )
                programme.thresholds.append(Threshold(row, least - bool(volume), least, gain, loss))
        return [(share, off) for share, (_, off) in zip(shares, tiers, strict=True)]


def _tiers(offered: Discounts) -> list[tuple[Exact, Exact]]:
    """From a volume of 0 up, each volume from which more is taken off, and that share."""
    tiers: dict[Exact, Exact] = {0: 0}
    for each in sorted(offered, key=lambda each: each.least):
        if (off := as_written(each.off)) > max(tiers.values()):
            tiers[exact(Fraction(repr(each.least)))] = off
    return [*tiers.items()]
