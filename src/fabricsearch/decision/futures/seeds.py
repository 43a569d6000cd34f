"""The wirings from which a future's search starts: the front's cover, and the leaders' kin."""

from collections.abc import Iterator, Sequence
from itertools import chain, islice, zip_longest
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import Point, evenly_spaced
from fabricsearch.decision.ranking import Ranking, unbeaten
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.search.dice import Dice
from fabricsearch.search.front import as_points
from fabricsearch.search.mating import is_lean
from fabricsearch.search.moves import Moves
from fabricsearch.search.race.front import cover

MOST_COVER, MOST_NEIGHBOURS, MOST_SEARCHED = 400, 200, 800
"""Over all offers. After a short search the last two are a quarter of its wirings.

journal/bugs/future-s-search-is-short.md has what the last one gains and costs.
"""
_LEADERS = 10
_DEARER_GPUS = 1, 4, 16
"""A future that needs more of its fabric ranks wirings much as dearer GPUs do today."""


class Start(NamedTuple):
    """What a future screens first, and the budget that holds those and a short search."""

    seeds: list[Genome]
    budget: int


def start_of(future: Campaign, today: Ranking, finalists: Sequence[Point], wirings: int) -> Start:
    """`today` has the re-checked wirings, and a GPU price, of a search of so many `wirings`."""
    offers, seeds, needed = future.by_offer(), list[Genome](), 0
    neighbours, searched = (min(most, wirings // 4) for most in (MOST_NEIGHBOURS, MOST_SEARCHED))
    for offer, own in offers.items():
        known = [p for p in today.wirings if p.result.design.offer == offer] or today.wirings
        leaders = _genomes(_leaders(today, known))
        members = evenly_spaced(_cover(unbeaten(known)), MOST_COVER // len(offers))
        kept = [point for point in finalists if point.result.design.offer == offer]
        genomes = dict.fromkeys([*_genomes(kept), *leaders, *_genomes(members)])
        space = Space(own)
        near = (_neighbours(space, each) for each in leaders[: len(_DEARER_GPUS)])
        new = (g for g in chain.from_iterable(zip_longest(*near)) if g and g not in genomes)
        genomes |= dict.fromkeys(islice(new, neighbours // len(offers)))
        builds = {build.genome for build in textbook_builds(own) if own.search.start_from_known}
        needed = max(needed, len(builds.union(filter(space.allows, genomes))))
        seeds += (replace(genome, offer=offer) for genome in genomes)
    return Start(seeds, max(1, needed * len(offers) + searched))


def _cover(front: list[Point]) -> list[Point]:
    scores = as_points((point.cost, point.step_time_s, -point.resilience) for point in front)
    places = np.arange(len(front))
    return [front[place] for place in sorted(cover(scores, places, places[:0]))]


def _leaders(ranking: Ranking, wirings: list[Point]) -> list[Point]:
    """The best at each of those prices, then the second best, and so on."""
    price = ranking.gpu_price or 0
    orders = (ranking.by_training_cost(wirings, price * times) for times in _DEARER_GPUS)
    return list(chain.from_iterable(islice(zip(*orders, strict=True), _LEADERS)))


def _genomes(wirings: Sequence[Point]) -> list[Genome]:
    designs = (point.result.design for point in wirings)
    return list(dict.fromkeys(replace(d, offer="") for d in designs if isinstance(d, Genome)))


def _neighbours(space: Space, centre: Genome) -> Iterator[Genome]:
    """In a fixed random order, so that a few of them have every kind of move."""
    random = Random(0)
    wishes = list(Moves(space, Dice(random)).of(centre)) if space.allows(centre) else []
    random.shuffle(wishes)
    return (each for each in map(space.snap, wishes) if each and is_lean(space, each, centre))
