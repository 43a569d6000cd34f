"""Packed jobs alone, on a fabric that no other machine has."""

from fabricsearch.simulate.fine.details import FULL, LIGHT
from fabricsearch.simulate.fine.final import ERROR, FIRST_DRAW
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Part, PlacedJob, Recheck
from fabricsearch.simulate.routing.network import NONE

_FINE, _FINAL = Aim(3 * ERROR, 0.15, 0.15), Aim(ERROR, 1.0, 1.0, least_replays=3)


def packed_steps_s(site: Recheck, workloads: list[int], is_final: bool) -> list[float]:
    """One run of each, under seeds that depend only on the wiring's key."""
    how = (FULL, _FINAL) if is_final else (LIGHT, _FINE)
    return [site.run(Part(NONE, PlacedJob(index), FIRST_DRAW, *how)).step_s for index in workloads]
