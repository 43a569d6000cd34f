"""Share like jobs out among models, so that the totals keep limits on both cost and power."""

from collections.abc import Callable, Iterator, Sequence
from fractions import Fraction
from functools import lru_cache
from itertools import pairwise
from math import ceil
from operator import itemgetter, mul
from typing import NamedTuple

_MOST_STEPS = 2**18
"""Of looks at a group. Only limits that leave less than one part's price to spare take many."""
_STEPS_TO_SAVE = 2**11
"""Those for cheaper sharings than the first, which is within one part's price of the cheapest."""


class Amounts(NamedTuple):
    cost: int
    milliwatts: int


class Group(NamedTuple):
    """Some like jobs, and what one takes with each model: ever dearer, and ever cooler."""

    jobs: int
    models: tuple[Amounts, ...]


Sharer = Callable[[Sequence[Group], Amounts], list[int] | None]


def shares_within(groups: Sequence[Group], most: Amounts) -> list[int] | None:
    """The jobs of each model, group after group, or None if no sharing keeps `most`.

    It is a branch and bound, whose first try is the cheapest sharing in fractions, rounded.
    """
    return _search(groups, most, _MOST_STEPS)[0]


def cheapest_shares(groups: Sequence[Group], most: Amounts) -> list[int] | None:
    """The same, and then ever cheaper ones."""
    best = shares = shares_within(groups, most)
    costs, steps = [each.cost for group in groups for each in group.models], _STEPS_TO_SAVE
    while shares:
        best, most = shares, most._replace(cost=sum(map(mul, shares, costs)) - 1)
        shares, steps = _search(groups, most, steps)
    return best


def _search(groups: Sequence[Group], most: Amounts, steps: int) -> tuple[list[int] | None, int]:
    """Also returns the steps that are left."""
    shares, stack = list[int](), [_branches(list(groups), most)]
    while stack and groups and (steps := steps - len(groups)) > 0:
        del shares[len(stack) - 1 :]
        if (branch := next(stack[-1], None)) is None:
            stack.pop()
            continue
        share, others, left = branch
        shares.append(share)
        if not others:
            return shares, steps
        stack.append(_branches(others, left))
    return None, steps


def _branches(groups: list[Group], most: Amounts) -> Iterator[tuple[int, list[Group], Amounts]]:
    """Each share of the first model that may do, with what is then left to share and to spend.

    The least cost is convex in the share, so each way from the best ends at the first that fails.
    """
    if not groups or (best := _first_share(groups, most)) is None:
        return
    (jobs, (model, *cooler)), *rest = groups
    for shares in (range(best, -1, -1), range(best + 1, jobs + 1)) if cooler else ([jobs],):
        for share in shares:
            others = [Group(jobs - share, tuple(cooler)), *rest] if cooler else rest
            left = Amounts(*(limit - each * share for limit, each in zip(most, model, strict=True)))
            if _first_share(others, left) is None:
                break
            yield share, others, left


def _first_share(groups: list[Group], most: Amounts) -> int | None:
    """That of the first model, rounded down, if jobs could be split. None if even that fails."""
    cost = sum(jobs * models[0].cost for jobs, models in groups)
    excess = sum(jobs * models[0].milliwatts for jobs, models in groups) - most.milliwatts
    share = groups[0].jobs if groups else 0
    changes = ((*each, at) for at, group in enumerate(groups) for each in _changes(group.models))
    for rate, saving, at in sorted(changes, key=itemgetter(0)):
        if excess <= 0:
            break
        saved = min(saving * groups[at].jobs, excess)
        cost, excess = cost + ceil(rate * saved), excess - saved
        share = share if at else max(share - ceil(Fraction(saved, saving)), 0)
    return share if excess <= 0 and cost <= most.cost else None


@lru_cache(maxsize=2**12)
def _changes(models: tuple[Amounts, ...]) -> list[tuple[Fraction, int]]:
    """Along their lower hull: what each milliwatt that is saved costs, and how many a job saves."""

    def rate(hot: Amounts, cool: Amounts) -> Fraction:
        return Fraction(cool.cost - hot.cost, hot.milliwatts - cool.milliwatts)

    hull: list[Amounts] = []
    for model in models:
        while len(hull) > 1 and rate(hull[-2], hull[-1]) > rate(hull[-1], model):
            hull.pop()
        hull.append(model)
    return [(rate(hot, cool), hot.milliwatts - cool.milliwatts) for hot, cool in pairwise(hull)]
