"""Price a placed wiring by the pooled programme, in shares.

A new line of a quote only adds choices to that programme, so it never raises the price.
"""

from collections import defaultdict
from contextlib import suppress
from functools import partial
from math import ceil, floor

import numpy as np

from fabricsearch.campaign.parts import Cable
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.bill import Amounts
from fabricsearch.fabric.pricing.cages import within_cages
from fabricsearch.fabric.pricing.cards import cheapest_hosts, hosts_choose_alone
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, Part, PartKey
from fabricsearch.fabric.pricing.demand import Demand, demand_of, fitting_models
from fabricsearch.fabric.pricing.lacks import refusal
from fabricsearch.fabric.pricing.ledger import LEAST, Budget
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.fabric.pricing.plain import as_priced_in, coolest_price, plain_price
from fabricsearch.fabric.pricing.price import Filling, Instalment, Price
from fabricsearch.fabric.pricing.programme import Values, total_of
from fabricsearch.fabric.pricing.racks import RackKinds
from fabricsearch.fabric.pricing.statement import Statement
from fabricsearch.fabric.pricing.terms import CENT
from fabricsearch.fabric.pricing.vertex import Exact
from fabricsearch.fabric.pricing.wanted import Wanted, sums
from fabricsearch.fabric.pricing.ways import Ways


def price_of(wanted: Wanted, catalogue: Catalogue, budget: Budget, in_racks: bool = False) -> Price:
    """For one protocol: the least present cost within the budget, or else the nearest to that.

    Power comes first, so a price that draws too much is the coolest. Next, one whose order is too
    large has the smallest. It minds the racks' room only if it is `in_racks`. Raises Unbuildable.
    """
    plain, power, order = None, Budget(milliwatts=budget.milliwatts), Budget(order=budget.order)
    if not wanted.timing:  # The cheapest price is also the nearest to a limit on what it all costs.
        budget = budget._replace(
            cost=None, order=budget.order if catalogue.has_running_costs else None
        )
    with suppress(OverflowError):
        plain = plain_price(wanted, catalogue) if catalogue.is_plain else None
        if plain and not in_racks and (found := _without_the_solver(wanted, plain, budget)):
            return found
        if not (plain or in_racks) and hosts_choose_alone(catalogue):
            found = _with_settled_hosts(wanted, catalogue)
            if found and _keeps(found, budget):
                return found
    fitting = fitting_models(wanted, catalogue)
    racks = RackKinds(wanted, catalogue) if in_racks else None
    demand = demand_of(wanted, catalogue, racks.models(fitting) if racks else fitting, "pooled")
    demand = within_cages(demand, wanted, catalogue, fitting)

    def solved(within: Budget, is_coolest: bool = False) -> Price | None:
        statement = Statement(demand, catalogue, is_whole=False)
        if racks:
            racks.limit(statement.programme, demand, statement.switches)
        statement.ledger.close(within, wanted.compact.switch_count)
        if is_coolest:
            statement.ledger.charge_only_power()
        if not (values := statement.programme.in_shares()):
            return None
        price = _price(wanted, catalogue, statement, values)
        return price._replace(needs=plain.needs) if plain else price

    if not (price := solved(power)):
        if not (budget.milliwatts is not None and (price := solved(Budget(), is_coolest=True))):
            raise refusal(demand, catalogue, wanted.plan.steps)
    elif not _keeps(price, budget):  # A dearer present cost may pay less, or order less.
        least = None if _keeps(price, order) else solved(power._replace(order=LEAST))
        is_too_large = least and not _keeps(least, order)
        price = (None if is_too_large else solved(budget)) or least or price
    return price


def _without_the_solver(wanted: Wanted, plain: Price, budget: Budget) -> Price | None:
    """Return a plain quote's price, unless a mix of parts may keep the budget where it does not."""
    power, order = Budget(milliwatts=budget.milliwatts), Budget(order=budget.order)
    if _keeps(plain, budget._replace(cost=None)):
        return plain
    if not _keeps(plain, power):
        return None if _keeps(coolest := coolest_price(wanted, plain), power) else coolest
    leanest = plain_price(wanted, plain.catalogue.by_price)
    is_too_large = _keeps(leanest, power) and not _keeps(leanest, order)
    return as_priced_in(plain.catalogue, leanest) if is_too_large else None


def _with_settled_hosts(wanted: Wanted, catalogue: Catalogue) -> Price | None:
    """Return the price with no limits, or None if there is none. Each GPU chooses by itself.

    With many ports there are thousands of classes of hosts, which this spares the solver.
    """
    try:
        for band in _counting_bands(wanted, catalogue):
            catalogue.cable_for(band.gbps, band.longest)
    except Unbuildable:
        return None
    fitting, bought = fitting_models(wanted, catalogue), cheapest_hosts(wanted, catalogue)[0]
    demand = demand_of(wanted, catalogue, fitting, "pooled", bought)
    statement = Statement(demand, catalogue, is_whole=False)
    statement.ledger.close(Budget(), wanted.compact.switch_count)
    values = statement.programme.in_shares()
    return _price(wanted, catalogue, statement, values) if values else None


def _keeps(price: Price, budget: Budget) -> bool:
    pairs = zip(price.amounts(), budget, strict=True)
    return all(most is None or amount <= most for amount, most in pairs)


def _price(wanted: Wanted, catalogue: Catalogue, statement: Statement, values: Values) -> Price:
    ledger, demand = statement.ledger, statement.demand
    copper = [defaultdict[bool, Exact](int) for _ in demand.worth]
    modules, used = list[Exact]([0] * len(copper)), set()
    counts = [defaultdict[PartKey, Exact](int) for _ in demand.worth]
    for ((kind, part, _), phase), variable in ledger.quantities.items():
        if quantity := values(variable):
            used.add((kind, part.name))
            if catalogue.has_own_rates:
                counts[phase][kind, part.name] += quantity
            if isinstance(cable := catalogue.products[kind, part.name], Cable):
                copper[phase][cable.is_copper] += quantity * cable.links
            modules[phase] += quantity * (kind == "module")
    host_ends, shared = _host_optics(statement, catalogue, values)
    in_hosts = [sum(own.values()) for own in host_ends]
    instalments, laid = (
        [],
        sums((wanted.timed().of_trunk,), (len(copper),), wanted.plan.trunks.links),
    )
    for phase, (paid, watts) in enumerate(zip(ledger.paid, ledger.watts, strict=True)):
        cost = order = _money(total_of(paid, values))
        if catalogue.has_running_costs:
            order = _money(total_of(ledger.ordered[phase], values))
        amounts = Amounts(cost, floor(total_of(watts, values) * POWER_UNITS), order)
        in_switches = modules[phase] + 2 * copper[phase][False] - in_hosts[phase]
        optics = round(in_hosts[phase]), round(in_switches), round(shared[phase])
        instalments.append(
            Instalment(
                amounts,
                min(round(copper[phase][True]), int(laid[phase])),  # A splitter may not be full.
                optics if any(modules) else None,
                counts[phase],
                host_ends[phase],
            )
        )
    off = tuple(_money(total_of(terms, values)) // CENT for terms in ledger.taken_off)
    needs = wanted.needs(_counting_bands(wanted, catalogue))._replace(cents_off=off * any(off))
    models, model_of = rounded_models(statement, values)
    filling = partial(_filling, statement, catalogue, values, models)
    parts = {key for key in used if key[0] in ("cable", "module", "fibre")}
    return Price(catalogue, needs, instalments, parts, models, model_of, filling)


def _money(amount: Exact) -> int:
    """In money units. A share that is no whole number of those is rounded down to a cent."""
    units = amount * MONEY_UNITS
    return int(units) if units == int(units) else units // CENT * CENT


def _host_optics(
    statement: Statement, catalogue: Catalogue, values: Values
) -> tuple[list[dict[PartKey, Exact]], list[Exact]]:
    """By phase, the transceivers in hosts, and the GPUs whose several links are all in one.

    A module counts once, and so does each end of an optical cable.
    """
    in_hosts: list[dict[PartKey, Exact]] = [defaultdict(int) for _ in statement.demand.worth]
    shared: list[Exact] = [0] * len(in_hosts)
    for cage, fills in statement.fills.items():
        for plug, number, _ in fills:
            if count := total_of(number, values):
                if plug.module:
                    in_hosts[cage.phase]["module", plug.module.part.name] += count
                elif plug.medium.name not in catalogue.copper:
                    in_hosts[cage.phase]["cable", plug.medium.name] += count * len(cage.ports)
                shared[cage.phase] += count * bool(plug.module) * cage.whole_gpus
    if settled := statement.demand.settled:
        for own, bought in zip(in_hosts, settled.bought, strict=True):
            optical = (each for each in +bought.cables if each.name not in catalogue.copper)
            own.update({("cable", each.name): bought.cables[each] for each in optical})
    return in_hosts, shared


def _counting_bands(wanted: Wanted, catalogue: Catalogue) -> tuple[Band, ...]:
    """One for each speed. They count the links, and cannot be priced."""
    (_, _, speed, links, _), steps, found = wanted.plan.trunks, wanted.plan.steps, []
    for at, gbps in enumerate(catalogue.speeds.tolist()):
        if number := int(links.dot(is_own := speed == at)):
            found.append(Band(gbps, 0, int((steps * is_own).max()), number, 0))
    return tuple(found)


def rounded_models(statement: Statement, values: Values) -> tuple[list[Part], Integers]:
    """Some models, and each switch's. In each class, the rarer ones are rounded up."""
    demand: Demand = statement.demand
    models: dict[Part, int] = {}
    in_turn: list[int] = []
    for switches, fitted in zip(demand.switches, statement.switches, strict=True):
        left = switches.number
        for share, model in sorted((total_of(t, values), m) for m, t in fitted.models.items()):
            if number := min(left, ceil(share)):
                in_turn += [models.setdefault(model, len(models))] * number
                left -= number
    model_of = np.empty_like(demand.class_of)
    model_of[np.argsort(demand.class_of, kind="stable")] = in_turn
    return [*models], model_of


def _filling(
    statement: Statement, catalogue: Catalogue, values: Values, models: list[Part]
) -> Filling:
    """If all the links of each cell took its commonest way."""
    usual = [max(own, key=lambda each: total_of(each[1], values))[0] for own in statement.links]
    families: dict[object, int] = {}
    family = [
        families.setdefault(way if way.widths[1] > 1 else way.medium, at)
        for at, way in enumerate(usual)
    ]
    links = [
        [
            max(1, catalogue.derived(Ways).held(model.name, way.need(1))) * way.widths[1]
            for way in usual
        ]
        for model in models
    ]
    return Filling(np.take(family, statement.demand.cell_of), links)
