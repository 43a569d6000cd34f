"""A linear programme with exact coefficients, and its answers from HiGHS.

Every variable is at least 0. The solver has one thread, and its work is limited by counts of
branches, never by time.
"""

from collections.abc import Callable, Iterable
from heapq import heappop, heappush
from math import inf
from typing import NamedTuple

import numpy as np
from highspy import (
    Highs,
    HighsCallbackEvent,
    HighsLp,
    HighsModelStatus,
    HighsVarType,
    MatrixFormat,
    SolutionStatus,
)

from fabricsearch.fabric.errors import SolverFault
from fabricsearch.fabric.pricing.vertex import Exact, Rows, exact_vertex

Terms = list[tuple[int, Exact]]
"""A sum of variables, each with its factor."""
Values = Callable[[int], Exact]
_Bounds = dict[int, tuple[Exact | float, Exact | float]]

_WORK_IN_SHARES, _FEW_VARIABLES = 512_000, 1000
"""The branches times the variables. Fewer variables make a branch no faster."""
_PRESOLVED_VARIABLES = 6000
"""Below so many, presolving costs as much as it saves."""
_NOTHING = 1e-6
_A_STEP_AT_THE_ROOT = 8
_IF_HARD: dict[str, str | float] = {
    "presolve": "off",
    "mip_heuristic_run_rins": False,
    "mip_heuristic_run_rens": False,
    "mip_heuristic_run_root_reduced_cost": False,
}
"""With these on, one step of a programme with thousands of binaries can take a minute. They find a
cheaper answer for a few such programmes (journal/orders-by-a-solver.md)."""


class Threshold(NamedTuple):
    """Either `row` reaches `least` and the row `loss` is 0, or it is `short` and `gain` is 0."""

    row: int
    short: Exact
    least: Exact
    gain: int
    loss: int


class Whole(NamedTuple):
    """The best answer in whole numbers that was found, if any. No answer is below `floor`."""

    values: Values | None
    floor: float
    work: int


class Programme:
    """Minimises `cost`. Its answers are whole numbers if `is_whole`, and otherwise in shares."""

    def __init__(self, is_whole: bool, most: int) -> None:
        """No variable that is counted passes `most`."""
        self.is_whole, self.most = is_whole, most
        self.cost: list[float] = []
        self.thresholds: list[Threshold] = []
        self.whole_rows: list[int] = []
        """A programme in shares branches on these two, and on nothing else."""
        self._is_counted: list[bool] = []
        self._rows = Rows([0], [], [], [], [])
        self.one = self.variable()
        self.require([(self.one, 1)], 1, 1)

    def variable(self, is_counted: bool = True) -> int:
        """One that `is_counted` is whole in a whole programme."""
        self.cost.append(0.0)
        self._is_counted.append(is_counted)
        return len(self.cost) - 1

    def require(self, terms: Terms, least: Exact | float = 0, most: Exact | float = inf) -> int:
        """Add a row, and return its number."""
        merged, rows = dict(terms), self._rows
        if len(merged) < len(terms):
            merged = dict.fromkeys(merged, 0)
            for variable, factor in terms:
                merged[variable] += factor
        rows.variable.extend(merged)
        rows.factor.extend(merged.values())
        rows.first.append(len(rows.variable))
        rows.least.append(least)
        rows.most.append(most)
        return len(rows.least) - 1

    def shared_out(self, total: Terms, ways: int) -> list[Terms]:
        """So many amounts that add up to the total."""
        if ways == 1:
            return [total]
        parts: list[Terms] = [[(self.variable(), 1)] for _ in range(ways)]
        self.require([*(each for [each] in parts), *times(total, -1)], 0, 0)
        return parts

    def charge(self, terms: Terms, rate: float = 1) -> None:
        """Add to the cost."""
        for variable, factor in terms:
            self.cost[variable] += rate * float(factor)

    def in_shares(self, work: int = _WORK_IN_SHARES) -> Values | None:
        """The exact optimum, or None if there is no answer.

        The branch with the least cost goes first, so the first that needs no more is the optimum.
        Past the limit on branches, that branch stands, and its cost is still a floor.
        """
        presolve = "on" if len(self.cost) > _PRESOLVED_VARIABLES else "off"
        solver, rows, number = self._solver(presolve=presolve), self._rows, 0
        heap: list[tuple[float, int, _Bounds, list[float], list[float]]] = []
        branches, held = [_Bounds()], _Bounds()
        while branches and (number - 1) * max(len(self.cost), _FEW_VARIABLES) < work:
            for bounds in branches:
                for row in sorted({*held, *bounds}):
                    solver.changeRowBounds(row, *map(float, self._bounds(bounds, row)))
                held, number = bounds, number + 1
                if _may_have_an_answer(solver):
                    found = solver.getSolution()
                    node = bounds, found.col_value, found.row_value
                    heappush(heap, (solver.getObjectiveValue(), number, *node))
            if not heap:
                return None
            _, _, bounds, values, totals = heappop(heap)
            branches = self._branches(bounds, totals)
        rows = rows._replace(least=rows.least.copy(), most=rows.most.copy())
        for row, (least, most) in bounds.items():
            rows.least[row], rows.most[row] = least, most
        return exact_vertex(rows, values, totals).__getitem__

    def _bounds(self, bounds: _Bounds, row: int) -> tuple[Exact | float, Exact | float]:
        return bounds.get(row, (self._rows.least[row], self._rows.most[row]))

    def _branches(self, bounds: _Bounds, totals: list[float]) -> list[_Bounds]:
        """Either side of the threshold that is most wrong, or of a total that must be whole."""
        wrong = [
            (totals[each.gain if totals[each.row] < each.least - _NOTHING else each.loss], each)
            for each in self.thresholds
            if each.gain not in bounds and each.loss not in bounds
        ]
        if wrong and max(wrong)[0] > _NOTHING:
            row, short, reached, gain, loss = max(wrong)[1]
            least, most = self._bounds(bounds, row)
            return [
                bounds | {gain: (0, 0), row: (least, min(most, short))},
                bounds | {loss: (0, 0), row: (max(least, reached), most)},
            ]
        for row in self.whole_rows:
            if abs(totals[row] - round(totals[row])) > _NOTHING:
                (least, most), below = self._bounds(bounds, row), int(totals[row])
                return [bounds | {row: (least, below)}, bounds | {row: (below + 1, most)}]
        return []

    def in_whole(
        self, work: int, gap: float = 0, below: float = inf, is_hard: bool = False
    ) -> Whole:
        """The search ends within a relative `gap`, or once nothing can cost less than `below`.

        It also ends when its `work` is done, which is the solver's steps times the variables.
        """
        solver = self._solver(mip_rel_gap=gap, mip_abs_gap=0.005, **(_IF_HARD if is_hard else {}))
        if is_hard:  # Without presolve, the solver can spend minutes tightening wide bounds.
            size = len(self.cost)
            solver.changeColsBounds(size, np.arange(size), np.zeros(size), np.full(size, inf))
        steps = 0

        def step(now: HighsCallbackEvent) -> None:
            nonlocal steps
            steps += 1 if now.data_out.mip_node_count else _A_STEP_AT_THE_ROOT
            now.interrupt(steps * len(self.cost) > work or now.data_out.mip_dual_bound >= below)

        solver.cbMipInterrupt.subscribe(step)
        is_possible, found = _may_have_an_answer(solver), solver.getInfo()
        floor = min(found.mip_dual_bound, below) if is_possible else below
        if found.primal_solution_status != SolutionStatus.kSolutionStatusFeasible:
            return Whole(None, floor, steps * len(self.cost))
        values: list[int] = np.rint(solver.getSolution().col_value).astype(np.int64).tolist()
        is_below = found.objective_function_value < below
        return Whole(values.__getitem__ if is_below else None, floor, steps * len(self.cost))

    def any_in_whole(self, work: int) -> Whole:
        """Forget the cost, and look for any answer. An infinite floor proves that there is none."""
        self.cost = [0.0] * len(self.cost)
        return self.in_whole(work)

    def _solver(self, **options: str | float) -> Highs:
        solver, rows, size = Highs(), self._rows, len(self.cost)  # type: ignore[no-untyped-call]
        for name, value in {"output_flag": False, "threads": 1, **options}.items():
            solver.setOptionValue(name, value)
        model = HighsLp()
        model.num_col_, model.num_row_, model.col_cost_ = size, len(rows.least), self.cost
        model.col_lower_, model.col_upper_ = [0.0] * size, [inf] * size
        model.row_lower_, model.row_upper_ = [*map(float, rows.least)], [*map(float, rows.most)]
        matrix = model.a_matrix_
        matrix.format_, matrix.start_ = MatrixFormat.kRowwise, rows.first
        matrix.index_, matrix.value_ = rows.variable, [*map(float, rows.factor)]
        if self.is_whole:
            kinds = HighsVarType.kContinuous, HighsVarType.kInteger
            model.integrality_ = [kinds[each] for each in self._is_counted]
            model.col_upper_ = [self.most if each else inf for each in self._is_counted]
        solver.passModel(model)
        return solver


def _may_have_an_answer(solver: Highs) -> bool:
    """Run the solver. Only its proof that there is no answer gives False.

    It catches its own failed allocations and errors, so they are raised again here. No cost is
    unbounded, so a programme that is "unbounded or infeasible" is infeasible.
    """
    solver.run()
    if solver.getModelStatus() == HighsModelStatus.kUnknown:  # An earlier basis can mislead it.
        solver.clearSolver()
        solver.run()
    match solver.getModelStatus():
        case HighsModelStatus.kOptimal | HighsModelStatus.kInterrupt:
            return True
        case HighsModelStatus.kInfeasible | HighsModelStatus.kUnboundedOrInfeasible:
            return False
        case HighsModelStatus.kMemoryLimit:
            raise MemoryError("the solver ran out of memory")
        case status:
            raise SolverFault(f"the solver ended with {solver.modelStatusToString(status)!r}")


def times(terms: Iterable[tuple[int, Exact]], factor: Exact) -> Terms:
    return [(variable, own * factor) for variable, own in terms]


def total_of(terms: Terms, values: Values) -> Exact:
    return sum(factor * value for variable, factor in terms if (value := values(variable)))
