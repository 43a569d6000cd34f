"""Spread long rounds over forks of this process, for a graph that no evaluator could build."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from fabricsearch.service.system.lifetime import map_in_parallel
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.pieces import Outcome, in_turn

LEAST_S = 1.0
"""A round of less counted work is done here."""
_round: list[Callable[[int], Any]] = []
"""The forks inherit the work, which could not be sent to them."""


def in_forks(
    work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
) -> Iterator[Outcome]:
    """A `Spread`. A fork does any round of its own in turn."""
    if _round or len(parts) * each_s < LEAST_S or usable_cores() == 1:
        return in_turn(work, parts, each_s, *given)
    _round.append(lambda place: work(parts[place], *given))
    try:
        return iter(map_in_parallel(usable_cores(), _part, range(len(parts))))
    finally:
        _round.clear()


def _part(place: int) -> Any:
    return _round[0](place)
