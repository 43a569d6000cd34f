"""Give like devices or cables unlike models, so that only as many are cool as the limits need."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, islice, repeat
from math import lcm
from operator import sub
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.cages import Upgrades, always_fits
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports, cages_of
from fabricsearch.fabric.pricing.host_cages import shared_cages
from fabricsearch.fabric.pricing.knapsack import Amounts, Group, Sharer
from fabricsearch.fabric.pricing.needs import Needs

Choice = tuple[Part, ...]
"""A switch, one GPU's NICs, or the cables of a *bundle*: parallel links that fill whole cages."""

Job = tuple[Literal["switch", "nic"], Ports] | tuple[Literal["cable"], tuple[int, int]]
"""A device's ports, or a bundle's speed and its length in half metres."""


class Mix(NamedTuple):
    """The choices for like jobs in turn, and how many of each trunk's links are in bundles."""

    choices: dict[Job, list[Choice]]
    bundled: Integers

    def devices(self, kind: Literal["switch", "nic"], ports: Iterable[Ports]) -> list[Choice]:
        left = {job: iter(choices) for job, choices in self.choices.items()}
        return [next(left[kind, each]) for each in ports]

    def cables(self, trunk: Integers, gbps: Integers, steps: Integers) -> dict[int, Part]:
        """By its place in these columns, the cable of each link that is in a bundle."""
        left = {job: chain(*choices) for job, choices in self.choices.items()}
        links = np.argsort(trunk, kind="stable")
        in_trunk = np.arange(len(links)) - np.searchsorted(trunk[links], trunk[links])
        return {
            link: next(left["cable", (int(gbps[link]), int(steps[link]))])
            for link in links[in_trunk < self.bundled[trunk[links]]].tolist()
        }

    def more_copper(self, catalogue: Catalogue) -> int:
        """How many more links are copper than by the catalogue's own choices."""
        return sum(
            (part.name in catalogue.copper)
            - (catalogue.cable_for(*job[1]).name in catalogue.copper)
            for job, choices in self.choices.items()
            if job[0] == "cable"
            for part in chain(*choices)
        )


class _Jobs(NamedTuple):
    """Some like ones, the choice that the catalogue makes for them, and all that would do."""

    job: Job
    number: int
    usual: Choice
    choices: list[Choice]

    def amounts(self, choice: Choice) -> Amounts:
        steps = self.job[1][1] if self.job[0] == "cable" else 0
        cost = sum(part.cost + part.cost_per_step * steps for part in choice)
        return Amounts(cost, sum(part.milliwatts for part in choice))


def mix_within(
    plan: Plan,
    needs: Needs,
    upgrades: Upgrades | None,
    catalogue: Catalogue,
    room: Amounts,
    share: Sharer,
) -> tuple[Mix, Amounts] | None:
    """A mix that adds at most `room` to the catalogue's own choices, and what it adds."""
    kinds = Counter({gbps: len(each) for gbps, each in catalogue.cables.items()})
    sizes = _bundle_sizes(needs, catalogue, kinds)
    bundled = plan.trunks.links - plan.trunks.links % sizes[plan.trunks.speed]
    if any(shared_cages(catalogue, ports) for ports, _ in needs.gpus):
        bundled[plan.trunks.low < catalogue.floor.racks] = 0
    if upgrades:
        bundled[upgrades.in_plan(plan)] = 0
    every = *_devices(needs, catalogue, kinds), *_bundles(plan, bundled, sizes, catalogue)
    options = [(jobs.number, [*map(jobs.amounts, (jobs.usual, *jobs.choices))]) for jobs in every]
    if not (found := shared_out(options, room, share)):
        return None
    mix = Mix({}, bundled)
    for jobs, picks in zip(every, found[0], strict=True):
        mix.choices[jobs.job] = [*map((jobs.usual, *jobs.choices).__getitem__, picks)]
    return mix, found[1]


def shared_out(
    options: list[tuple[int, list[Amounts]]], room: Amounts, share: Sharer
) -> tuple[list[list[int]], Amounts] | None:
    """Each of the `options` has a number of like jobs, and what one takes with each choice.

    Returns each job's choice, and what they add to the first choices, if that keeps the `room`.
    """
    alike = defaultdict[tuple[Amounts, ...], list[tuple[int, dict[Amounts, int]]]](list)
    for at, (_, choices) in enumerate(options):
        alike[tuple(changes := _changes(choices))].append((at, changes))
    groups = [Group(sum(options[at][0] for at, _ in each), key) for key, each in alike.items()]
    if (shares := share(groups, room)) is None:
        return None
    picks, left, added = [list[int]() for _ in options], iter(shares), list[Amounts]()
    for models, each in alike.items():
        in_turn = chain(*[repeat(model, next(left)) for model in models])
        for at, changes in each:
            added += (own := [*islice(in_turn, options[at][0])])
            picks[at] = [changes[model] for model in own]
    return picks, Amounts(*map(sum, zip(*added, strict=True)))


def _changes(choices: list[Amounts]) -> dict[Amounts, int]:
    """What each adds to the first, unless another is as cheap and as cool."""
    best: dict[Amounts, int] = {}
    for at in sorted(range(len(choices)), key=choices.__getitem__):
        change = Amounts(*map(sub, choices[at], choices[0]))
        if all(change.milliwatts < each.milliwatts for each in best):
            best[change] = at
    return best


def _bundle_sizes(needs: Needs, catalogue: Catalogue, kinds: Counter[int]) -> Integers:
    """For each speed. Only the cages of a switch that could run out of them count."""
    sizes = dict.fromkeys(catalogue.speeds.tolist(), 1)
    for ports, _ in needs.switches:
        if not always_fits(ports, kinds, cages := catalogue.cages_for(ports)):
            sizes |= {gbps: lcm(sizes[gbps], cages.lanes[gbps]) for gbps, _ in ports}
    return np.array([*sizes.values()])


def _devices(needs: Needs, catalogue: Catalogue, kinds: Counter[int]) -> Iterator[_Jobs]:
    for ports, number in needs.switches:
        choices: list[Choice] = [
            (part,)
            for part, switch in catalogue.switches
            if part in catalogue.switches_with(ports)
            and (
                (cages := cages_of(switch)) == catalogue.cages_for(ports)
                or always_fits(ports, kinds, cages)
            )
        ]
        yield _Jobs(("switch", ports), number, (catalogue.switch_for(ports),), choices)
    for ports, number in needs.gpus:
        cards = [
            each
            for each in catalogue.every_nics_for(ports)
            if shared_cages(catalogue, ports, each) in ([], shared_cages(catalogue, ports))
        ]
        yield _Jobs(("nic", ports), number, catalogue.nics_for(ports), cards)


def _bundles(plan: Plan, links: Integers, sizes: Integers, catalogue: Catalogue) -> Iterator[_Jobs]:
    totals: Counter[tuple[int, int]] = Counter()
    columns = plan.trunks.speed, plan.steps, links
    for speed, steps, number in zip(*(column.tolist() for column in columns), strict=True):
        totals[speed, steps] += number
    for (speed, steps), number in sorted((+totals).items()):
        gbps, size = int(catalogue.speeds[speed]), int(sizes[speed])
        choices = [(part,) * size for part, reach in catalogue.cables[gbps] if steps <= reach]
        usual = (catalogue.cable_for(gbps, steps),) * size
        yield _Jobs(("cable", (gbps, steps)), number // size, usual, choices)
