"""From a solver's answer in floating point to the same vertex in fractions.

The answer says only which variables are in use and which rows are tight. Those rows are then
solved again exactly, so no rounding of the solver's, or of the machine's, reaches a price.
"""

from collections import defaultdict
from fractions import Fraction
from heapq import heapify, heappop, heappush
from typing import NamedTuple

import numpy as np

Exact = int | Fraction
_Equation = dict[int, Exact]
"""Factors by variable. Their sum, with the one at `_CONSTANT`, is 0."""

_CONSTANT = -1
_IN_USE, _TIGHT = 1e-7, 1e-6


class Rows(NamedTuple):
    """Row r has the terms from `first[r]` up to the next, and their sum lies within its bounds."""

    first: list[int]
    variable: list[int]
    factor: list[Exact]
    least: list[Exact | float]
    most: list[Exact | float]


def exact(numerator: Exact, denominator: Exact = 1) -> Exact:
    """A quotient, as an integer if it is whole, since integers are much faster."""
    whole, rest = divmod(numerator, denominator)
    return Fraction(numerator, denominator) if rest else whole


def exact_vertex(rows: Rows, values: list[float], totals: list[float]) -> dict[int, Exact]:
    """Each variable's exact value, from the solver's `values` and its rows' `totals`."""
    in_use = np.flatnonzero((np.array(values) > _IN_USE).take(rows.variable))
    row_of = (np.searchsorted(rows.first, in_use, "right") - 1).tolist()
    equations: dict[int, _Equation] = defaultdict(dict)
    for row, at in zip(row_of, in_use.tolist(), strict=True):
        if rows.factor[at]:
            equations[row][rows.variable[at]] = rows.factor[at]
    tight = []
    for row, equation in equations.items():
        for bound in rows.least[row], rows.most[row]:
            if not isinstance(bound, float) and abs(totals[row] - float(bound)) < _TIGHT:
                tight.append(equation | {_CONSTANT: -bound})
                break
    found: dict[int, Exact] = defaultdict(int, {_CONSTANT: 1})
    for pivot, rest in reversed(_eliminated(tight)):
        found[pivot] = -sum(factor * found[variable] for variable, factor in rest.items())
    return found


def _eliminated(equations: list[_Equation]) -> list[tuple[int, _Equation]]:
    """Gaussian elimination, shortest equation first. Each pivot is minus the sum of its rest."""
    users, pivots = defaultdict[int, set[int]](set), []
    for at, equation in enumerate(equations):
        for variable in equation:
            users[variable].add(at)
    heapify(heap := [(len(equation), at) for at, equation in enumerate(equations)])
    while heap:
        size, at = heappop(heap)
        if size != len(equation := equations[at]) or size == 1:
            continue
        scale, equations[at] = equation.pop(pivot := max(equation)), {}
        pivots.append((pivot, rest := {v: exact(factor, scale) for v, factor in equation.items()}))
        for user in users[pivot]:
            if multiple := (other := equations[user]).pop(pivot, 0):
                for variable, factor in rest.items():
                    other[variable] = other.get(variable, 0) - multiple * factor
                    users[variable].add(user)
                    if not other[variable] and variable != _CONSTANT:
                        del other[variable]
                heappush(heap, (len(other), user))
    return pivots
