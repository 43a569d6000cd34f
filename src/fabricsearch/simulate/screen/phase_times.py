"""From the paces of a job's loads to its phase times, with all stages sending and each alone."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.compose import PHASES
from fabricsearch.simulate.workload.costs import Floats

_PHASES = len(PHASES)


class Recipe(NamedTuple):
    """A job's transfers, for a table in which the paces of its loads stand side by side."""

    width: int
    """Of that table."""
    transfers: Indices
    """The phase, the column of the longest route, and the first and end rows in `alone`."""
    column: Indices
    """By transfer and stage, like the next two."""
    gigabits: Floats
    latency_s: Floats
    alone: Indices
    """A lone stage, its column, and the first and end stages that it stands for."""


@kernel
def unstaggered_s(recipe: Recipe, paces: Floats) -> Floats:
    """Indexed by together or alone, case, `PHASES` and stage. `paces` has a row for each case."""
    stages = recipe.column.shape[1]
    times_s, lone = np.zeros((2, len(paces), _PHASES, stages)), np.empty(stages)
    for case in range(len(paces)):
        for transfer in range(len(recipe.transfers)):
            phase, longest = recipe.transfers[transfer, 0], recipe.transfers[transfer, 1]
            for stage in range(stages):
                lone[stage] = paces[case, recipe.column[transfer, stage]]
            for row in range(recipe.transfers[transfer, 2], recipe.transfers[transfer, 3]):
                one, column = recipe.alone[row, 0], recipe.alone[row, 1]
                most = paces[case, recipe.column[transfer, one]]
                least = min(paces[case, column], most)
                for stage in range(recipe.alone[row, 2], recipe.alone[row, 3]):
                    lone[stage] = least * (paces[case, recipe.column[transfer, stage]] / most)
            for stage in range(stages):
                crowded = paces[case, recipe.column[transfer, stage]]
                gigabits = recipe.gigabits[transfer, stage]
                wait_s = paces[case, longest] * recipe.latency_s[transfer, stage]
                times_s[0, case, phase, stage] += crowded * gigabits + wait_s
                times_s[1, case, phase, stage] += lone[stage] * gigabits + wait_s
    return times_s
