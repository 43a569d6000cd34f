"""The choices of switches and NICs from which the search for a wiring's parts starts."""

from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from itertools import islice, permutations, product
from math import inf, prod

import numpy as np

from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.cages import always_fits
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Part, Ports
from fabricsearch.fabric.pricing.deliveries import Deliveries, Wanted
from fabricsearch.kernels.portable import Int32s

Models = tuple[Part, ...]
"""One for each group of switches."""

_MOST_PAIRED = 6
"""The cheapest models, each of which is tried for the leaves with each for the other switches."""
_MOST_CARDS = 32
_MOST_PERMUTED = 4


class SwitchGroups:
    """Switches that all get one model. Switch v is in group `of[v]`.

    They have the same ports, are all leaves or none, and are all owned or none.
    """

    def __init__(self, wanted: Wanted, catalogue: Catalogue, deliveries: Deliveries) -> None:
        switches, is_leaf = wanted.switches, wanted.compact.tier == 1
        self._catalogue = catalogue
        self._owned = [
            p for name in catalogue.owned for p, _ in catalogue.switches if p.name == name
        ]
        # Numbered by their first switches, since the kinds' own numbers depend on the design.
        self.of, example, size = kinds_of_rows(switches.kind * 2 + is_leaf, 1)
        self.ports = [switches.ports[kind] for kind in switches.kind[example].tolist()]
        self._sources = [[0] * len(example)]
        """For each way to use the owned switches, each group's model among those, from 1."""
        if self._owned:
            sources = np.column_stack([self.of, *self._uses_of_stock(size.tolist())])
            self.of, example, _ = kinds_of_rows(sources.ravel(), sources.shape[1])
            self.ports = [switches.ports[kind] for kind in switches.kind[example].tolist()]
            self._sources = [*sources[example, 1:].T.tolist(), [0] * len(example)]
        self._is_leaf: list[bool] = is_leaf[example].tolist()
        self._fitting = [_rivals(catalogue, ports) for ports in self.ports]
        self.added = deliveries.switches(self.of, len(example))
        self.cheapest: Models = tuple(own[0] for own in self._fitting)

    def _uses_of_stock(self, size: list[int]) -> Iterator[Int32s]:
        """Owned switches go to the kinds in some order. A smaller model has the first choice."""
        dearest = [-self._catalogue.switch_for(ports).weight for ports in self.ports]
        kinds = sorted(range(len(size)), key=lambda kind: (dearest[kind], -size[kind]))
        orders: list[tuple[int, ...]] = [(kind,) for kind in kinds[: _MOST_PERMUTED**2]]
        orders += permutations(kinds[:_MOST_PERMUTED])
        for shares in dict.fromkeys(self._shares([*first, *kinds], size) for first in orders):
            source = np.zeros_like(self.of)
            for model, kind, number in shares:
                source[np.flatnonzero((self.of == kind) & (source == 0))[:number]] = model
            yield source

    def _shares(self, kinds: list[int], size: list[int]) -> tuple[tuple[int, int, int], ...]:
        shares, size = [], size.copy()
        for model, part in enumerate(self._owned, 1):
            left = self._catalogue.owned[part.name]
            for kind in kinds:
                number = min(left, size[kind])
                if number and part in self._catalogue.switches_with(self.ports[kind]):
                    shares.append((model, kind, number))
                    left, size[kind] = left - number, size[kind] - number
        return tuple(sorted(shares))

    def starts(self) -> list[Models]:
        """Each model wherever it has the ports, and each pair for the leaves and the others.

        Also the cheapest but for one model with spares or a discount, which groups may gain by
        leaving only together.
        """
        parts = sorted({part for own in self._fitting for part in own})
        pairs = [*product(parts[:_MOST_PAIRED], repeat=2), *zip(parts, parts, strict=True)]
        groups = [*zip(self._fitting, self._is_leaf, strict=True)]
        bought = {
            tuple(pair[leaf] if pair[leaf] in own else own[0] for own, leaf in groups): None
            for pair in pairs
        }
        for part, model in self._catalogue.switches:
            if part in self.cheapest and (model.spares or model.discounts):
                others = (next((p for p in own if p != part), part) for own in self._fitting)
                bought[tuple(others)] = None
        return [
            *{
                tuple(self._owned[s - 1] if s else m for s, m in zip(*both, strict=True)): None
                for both in product(self._sources, bought)
            }
        ]

    def changes(self, models: Models, group: int) -> Iterator[Models]:
        """With each other model for one group, and for all its tier that have the same one.

        Owned switches are few, so a group that has them also trades models with each other group.
        """
        for other, part in enumerate(models) if models[group] in self._owned else ():
            if part in self._fitting[group] and models[group] in self._fitting[other]:
                traded = {group: part, other: models[group]}
                yield tuple(traded.get(at, own) for at, own in enumerate(models))
        old = models[group], self._is_leaf[group]
        for part in (each for each in self._fitting[group] if each != old[0]):
            yield (*models[:group], part, *models[group + 1 :])
            groups = zip(models, self._is_leaf, self._fitting, strict=True)
            yield tuple(part if (m, leaf) == old and part in own else m for m, leaf, own in groups)


@lru_cache(maxsize=2**12)
def _rivals(catalogue: Catalogue, ports: Ports) -> list[Part]:
    """The switches with these ports, cheapest first.

    Without modules or terms, none beats a cheaper and cooler one whose cages suffice in any case.
    """
    kinds = Counter({gbps: len(each) for gbps, each in catalogue.cables.items()})
    are_alike = not (catalogue.modules or any(each.least for each in catalogue.discounts))
    with_extras = {name for _, extra in catalogue.extras for name in extra.fits}
    found, coolest = [], inf
    for part in sorted(catalogue.switches_with(ports)):
        model = dict(catalogue.switches)[part]
        has_terms = model.spares or model.discounts or model.owned or part.name in with_extras
        if part.milliwatts < coolest or has_terms:
            found.append(part)
        if are_alike and not has_terms and always_fits(ports, kinds, catalogue.cages[part.name]):
            coolest = min(coolest, part.milliwatts)
    return found


def choices_of_cards(kinds: list[Ports], catalogue: Catalogue) -> list[tuple[Cards, ...]]:
    """Each has NICs for every kind of GPU. If those are too many, all kinds prefer the same."""
    every = {ports: catalogue.every_nics_for(ports) for ports in sorted(kinds)}
    choices: Iterator[tuple[Cards, ...]] = product(*every.values())
    if prod(map(len, every.values())) > _MOST_CARDS:
        liked = sorted({tuple(sorted({*cards})) for own in every.values() for cards in own})
        choices = (
            tuple(min(own, key=lambda cards: len({*cards} - {*models})) for own in every.values())
            for models in [tuple(dict(catalogue.nics)), *sorted(liked, key=len)]
        )
    by_ports = (dict(zip(every, each, strict=True)) for each in dict.fromkeys(choices))
    return [tuple(own[ports] for ports in kinds) for own in islice(by_ports, 2 * _MOST_CARDS)]
