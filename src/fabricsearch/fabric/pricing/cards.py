"""Each GPU's cheapest NICs and cables from a quote that has no modules.

All the links in a NIC's cage take one model of cable, so more or dearer cards can pay for
themselves. In shares a switch's cages hold any mixture, and so every GPU chooses by itself.
"""

from collections import Counter
from functools import lru_cache
from itertools import accumulate, chain
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Kind, Part, Ports, share_off
from fabricsearch.fabric.pricing.hosts import host_cages, host_ports
from fabricsearch.fabric.pricing.terms import as_written
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Hashes, Int32s, Int64s, inner, wrap, zero_hashes, zeros

_DEAREST = 2**62


class Bought(NamedTuple):
    """What one phase buys for its GPUs."""

    cards: Counter[Part]
    cables: Counter[Part]
    steps: Counter[Part]
    """The total length of each model of cable."""


class Cabled(NamedTuple):
    """So many `links` of each `trunk` take the cable `parts[cable]`."""

    trunk: Int32s
    parts: list[Part]
    cable: Int32s
    links: Int32s


class _Choices(NamedTuple):
    """Sets of cards, the cheapest first. Set s has the cages from `first_cage[s]` up to the next.

    Cage c has the ports from `start[c]` up to `end[c]`. Port p may take the cables from
    `first_cable[p]` up to `end_cable[p]`, of which the coolest is first.
    """

    cost: Int64s
    milliwatts: Int64s
    first_cage: Int32s
    start: Int32s
    end: Int32s
    first_cable: Int32s
    end_cable: Int32s


class _Cables(NamedTuple):
    cost: Int64s
    per_step: Int64s
    milliwatts: Int64s
    reach: Int64s


def hosts_choose_alone(catalogue: Catalogue) -> bool:
    """Whether one more NIC or cable costs the same in shares, whatever else is bought."""
    own = (each for (kind, _), each in catalogue.products.items() if kind in ("nic", "cable"))
    discounts = chain(catalogue.discounts, *(each.discounts for each in own))
    return not (catalogue.modules or catalogue.splitters or any(each.least for each in discounts))


def cheapest_hosts(wanted: Wanted, catalogue: Catalogue) -> tuple[list[Bought], list[Cabled]]:
    """Return what each phase buys, and the cables of all links. Ties go to fewer watts.

    Raises OverflowError if one GPU could cost billions.
    """
    ports, timing = host_ports(wanted, catalogue), wanted.timed()
    phase = timing.of_rack.take(ports.rack)
    found = [Bought(Counter(), Counter(), Counter()) for _ in timing.worth]
    cabled = []
    for kind, own in enumerate(wanted.gpus.ports):
        sets, parts, choices, cables = _offer(catalogue, own)
        for index, bought in enumerate(found if own else ()):
            rows = np.flatnonzero((ports.kind == kind) & (phase == index))
            width, copies = len(choices.first_cable), ports.copies.take(rows)
            trunk = ports.trunk.take(rows, axis=0)[:, :width].ravel()
            like, example, _ = kinds_of_rows(table := wanted.plan.steps.take(trunk), width)
            gpus = np.bincount(like, copies).astype(np.int64)
            chosen, cable, links, lengths = _choose(table, example, gpus, choices, cables)
            cable = cable.reshape(-1, width).take(like, axis=0).ravel()
            cabled.append(Cabled(trunk, parts, cable, copies.repeat(width)))
            numbers = np.bincount(chosen, gpus, len(sets)).astype(np.int64)
            for cards, number in zip(sets, numbers.tolist(), strict=True):
                for card in cards:
                    bought.cards[card] += number
            bought.cables.update(dict(zip(parts, links.tolist(), strict=True)))
            bought.steps.update(dict(zip(parts, lengths.tolist(), strict=True)))
    return found, cabled


def cheapest_cards(
    catalogue: Catalogue, ports: Ports, steps: Integers
) -> tuple[list[Cards], Int32s]:
    """Some sets of cards, and the one that each GPU takes. `steps` has a row for each GPU."""
    (sets, _, choices, cables), table = _offer(catalogue, ports), steps.astype(np.int32).ravel()
    like, example, gpus = kinds_of_rows(table, steps.shape[1])
    return sets, _choose(table, example, gpus.astype(np.int64), choices, cables)[0].take(like)


@lru_cache(maxsize=2**10)
def _offer(catalogue: Catalogue, ports: Ports) -> tuple[list[Cards], list[Part], _Choices, _Cables]:
    """What a GPU with these ports may take, as parts and as a loop reads them."""

    def cost_of(cards: Cards) -> int:
        return sum(_with_terms("nic", card, catalogue).cost for card in cards)

    sets = sorted(catalogue.every_nics_for(ports), key=cost_of)
    cages = [host_cages(catalogue, ((ports, cards),)) for cards in sets]
    offered, spans = list[tuple[Part, int]](), list[tuple[int, int]]()
    for gbps, links in ports:
        own = sorted(catalogue.cables[gbps], key=lambda each: each[0][1:])
        spans += [(len(offered), len(offered) + len(own))] * links
        offered += own
    costs, paid = (
        [*map(cost_of, sets)],
        [(_with_terms("cable", p, catalogue), n) for p, n in offered],
    )
    dearest = max((part.cost + part.cost_per_step * reach for part, reach in paid), default=0)
    if max(costs) + len(spans) * dearest >= _DEAREST:
        raise OverflowError
    choices = _Choices(
        np.array(costs, np.int64),
        np.array([sum(card.milliwatts for card in cards) for cards in sets], np.int64),
        np.array([*accumulate(map(len, cages), initial=0)], np.int32),
        np.array([cage.ports[0][1] for own in cages for cage in own], np.int32),
        np.array([cage.ports[-1][1] + 1 for own in cages for cage in own], np.int32),
        *np.array(spans, np.int32).reshape(-1, 2).T.copy(),
    )
    table = [(part.cost, part.cost_per_step, part.milliwatts, reach) for part, reach in paid]
    cables = _Cables(*np.array(table, np.int64).reshape(-1, 4).T.copy())
    return sets, [part for part, _ in offered], choices, cables


def _with_terms(kind: Kind, part: Part, catalogue: Catalogue) -> Part:
    """Return the part with its share of spares and its discounts in its costs."""
    product = catalogue.products[kind, part.name]
    share = 1 + as_written(product.spares)
    for offered in product.discounts, catalogue.discounts:
        share *= 1 - as_written(share_off(offered))
    cost = part.cost - part.price + round(part.price * share)
    return part._replace(cost=cost, cost_per_step=round(part.cost_per_step * share))


@loop
def _choose(
    table: Int32s, example: Int32s, gpus: Int64s, choices: _Choices, cables: _Cables
) -> tuple[Int32s, Int32s, Int32s, Hashes]:
    """Return each row's set of cards and its ports' cables, and each cable's links and length.

    Row `example[k]` of the table has the lengths of the links of `gpus[k]` GPUs.
    """
    width, chosen = len(choices.first_cable), zeros(len(example))
    taken = zeros(len(example) * width)
    links, lengths = zeros(len(cables.cost)), zero_hashes(len(cables.cost))
    for like in range(len(example)):
        steps, floor = table[example[like] * width : (example[like] + 1) * width], 0
        for port in range(width):
            floor += _cheapest(steps, port, port + 1, choices, cables)[1]
        best, least, coolest = 0, _DEAREST, 0
        for choice in range(len(choices.cost)):
            cost, milliwatts = choices.cost[choice], choices.milliwatts[choice]
            if cost + floor > least:
                break
            for cage in range(choices.first_cage[choice], choices.first_cage[choice + 1]):
                start, end = choices.start[cage], choices.end[cage]
                cable, own = _cheapest(steps, start, end, choices, cables)
                cost, milliwatts = cost + own, milliwatts + (end - start) * cables.milliwatts[cable]
            if cost < least or (cost == least and milliwatts < coolest):
                best, least, coolest = choice, cost, milliwatts
        chosen[like] = best
        for cage in range(choices.first_cage[best], choices.first_cage[best + 1]):
            cable = _cheapest(steps, choices.start[cage], choices.end[cage], choices, cables)[0]
            for port in range(choices.start[cage], choices.end[cage]):
                taken[like * width + port] = cable
                links[cable] += gpus[like]
                lengths[cable] += wrap(gpus[like] * steps[port])
    return chosen, taken, links, lengths


@inner
def _cheapest(
    steps: Int32s, start: int, end: int, choices: _Choices, cables: _Cables
) -> tuple[int, int]:
    """The one cable that costs least for some ports, and that cost. Some cable must reach."""
    total = longest = 0
    for port in range(start, end):
        total, longest = total + steps[port], max(longest, steps[port])
    best, least = 0, _DEAREST
    for cable in range(choices.first_cable[start], choices.end_cable[start]):
        if cables.reach[cable] >= longest:
            cost = (end - start) * cables.cost[cable] + total * cables.per_step[cable]
            if cost < least:
                best, least = cable, cost
    return best, least
