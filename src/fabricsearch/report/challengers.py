"""Which wirings could win a question once a more precise stage has scored them.

Scores of two stages are never compared as they stand. The earlier ones are first lowered by the
largest gap that the campaign has seen near the best. journal/challengers.md has the figures.
"""

import math
from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.model import Campaign
from fabricsearch.report.downtime import Downtimes
from fabricsearch.report.filters import Filters
from fabricsearch.report.point import Point
from fabricsearch.search.front import point_of
from fabricsearch.search.recheck import cheapest_of_ties, frame_of
from fabricsearch.simulate.result import Result

NEAR = 0.1
"""Gaps are taken from the wirings whose training costs at most this share more than the best."""
LEAST_GAP, LEAST_RESILIENCE_GAP = 0.01, 0.01
"""Those that are assumed until larger ones are seen."""
WORTH = 0.001
"""A challenger must be able to win by this share of the training cost."""
BORDERLINE_GAPS, BORDERLINE_SHARE = (0.2, 1), 0.15
"""So many more are scored that break a filter by less than each of these parts of the gap.

One that still breaks it keeps its place, or they would be tried a few at a time, round after round.
"""

_ROW = np.dtype(
    [(name, "f8") for name in ("cost", "step_time_s", "resilience", "watts", "useful_s", "frame")]
)
Rows = NDArray[np.void]
Mask = NDArray[np.bool_]
Values = NDArray[np.float64]


class Table:
    """One stage's scored results as columns, which take a tenth of the memory."""

    def __init__(self, campaign: Campaign, wirings: Iterable[Point] = ()) -> None:
        self._downtimes = Downtimes(campaign)
        self.places: dict[str, int] = {}
        self._values = array("d")
        for point in wirings:
            self.add(point.result)

    def add(self, result: Result) -> None:
        if result.key not in self.places and (point := point_of(result)):
            self.places[result.key], (cost, step_s, fragility) = len(self.places), point
            watts = math.inf if result.watts is None else result.watts
            useful_s = step_s * (1 + self._downtimes.of(result).lost)
            frame = 0 if result.stage == "bound" else frame_of(result.design)
            self._values.extend((cost, step_s, -fragility, watts, useful_s, frame))

    def extend(self, other: "Table") -> None:
        """Take in a later part of the log."""
        self.places |= {key: len(self.places) + place for key, place in other.places.items()}
        self._values.extend(other._values)

    def rows(self) -> Rows:
        return np.frombuffer(self._values.tobytes(), _ROW)

    def among(self, keys: Iterable[str]) -> Mask:
        """Which rows are those wirings'."""
        mask = np.zeros(len(self.places), np.bool_)
        mask[[self.places[key] for key in keys if key in self.places]] = True
        return mask


class Band(NamedTuple):
    """The wirings that could win, the likeliest first, whether they have been scored or not."""

    keys: list[str]
    gap: float
    """The share by which their training cost may yet fall."""
    beyond: int = 0
    """How many more lie within it, and are left out for their number."""
    unscreened: Sequence[str] = ()
    """The bounds that could be among them, which must be screened first."""


class Contest:
    """One stage's wirings against a later stage's, at a GPU price and within filters."""

    def __init__(self, earlier: Table, later: Table, gpus_cost: float, filters: Filters) -> None:
        self._earlier, self._filters, self._gpus_cost = earlier, filters, gpus_cost
        self._keys = list(earlier.places)
        self._rows, self._later = earlier.rows(), later.rows()
        self._values, self._passes = self._training(self._rows), _admitted(self._rows, filters)
        passes_later = _admitted(self._later, filters)
        self._best = self._training(self._later)[passes_later].min(initial=np.inf)
        self._is_scored = earlier.among(later.places)
        self._has_broken = earlier.among(k for k, n in later.places.items() if not passes_later[n])
        places = [(earlier.places[k], n) for k, n in later.places.items() if k in earlier.places]
        self._pairs = np.array(places, np.intp).reshape(-1, 2)

    def band(
        self, most: int, out: Collection[str], fastest_s: float = 0, bounds: Table | None = None
    ) -> Band:
        """At most so many, and a few borderline ones. Those that are `out` cannot be scored.

        No step is expected to fall below `fastest_s`. Screens have `bounds` behind them.
        """
        is_open = ~self._earlier.among(out)
        unscored = self._values[is_open & self._passes & ~self._is_scored]
        target = min(self._best, unscored.min(initial=np.inf) * self._optimism())
        gap, resilience_gap = self._gaps(target)
        if (self._passes & self._has_broken).any():  # So may the best unscored one, and the next.
            target = self._best

        def least_share(rows: Rows) -> Values:
            return np.asarray(np.clip(fastest_s / rows["step_time_s"], 1 - gap, 1))

        share, to_beat = least_share(self._rows), target * (1 - WORTH)
        is_open &= (self._values * share < to_beat) | (self._values <= target)
        sure = self._in_order(is_open & self._passes & ~self._has_broken)
        keys, passed = sure[:most], self._passes
        for part in BORDERLINE_GAPS:
            hoped = self._rows.copy()
            hoped["step_time_s"] *= 1 - part * (1 - share)
            hoped["resilience"] += part * resilience_gap * (hoped["resilience"] >= 0)
            passes = _admitted(hoped, self._filters)
            keys += self._in_order(is_open & passes & ~passed)[: math.ceil(most * BORDERLINE_SHARE)]
            passed = passes
        band = Band(keys, gap, max(0, len(sure) - most))
        if not (bounds and bounds.places):
            return band
        rows = bounds.rows()
        values = self._training(rows)
        could_win = (values * least_share(rows) < to_beat) & _admitted(rows, self._filters)
        last = self._values[self._earlier.places[sure[most - 1]]] if band.beyond else np.inf
        return self._with_bounds(band, bounds, values, could_win & ~bounds.among(out), last, most)

    def best_of(self, keys: Iterable[str], most: int) -> list[str]:
        """Up to `most` of those wirings that pass the filters, by their training cost."""
        places = np.flatnonzero(self._earlier.among(keys) & self._passes).tolist()
        return [key for _, key in sorted((self._values[n], self._keys[n]) for n in places)[:most]]

    def _with_bounds(
        self, band: Band, bounds: Table, values: Values, could_win: Mask, last: float, most: int
    ) -> Band:
        """The likeliest `most` are screened if they come before the band's `last` training cost.

        So are any further ones that are better than every screen, `most` at a time.
        """
        places = np.flatnonzero(could_win)
        places = places[np.argsort(values[places], kind="stable")]
        last = min(last, values[places[:most]].max(initial=0))
        places = places[~bounds.among(self._earlier.places)[places]]
        best = self._values[self._passes & ~self._has_broken].min(initial=np.inf) * (1 - WORTH)
        wanted, keys = places[values[places] <= max(last, best)][:most], list(bounds.places)
        unscreened = [keys[place] for place in wanted.tolist()]
        return band._replace(beyond=band.beyond + len(places) - len(wanted), unscreened=unscreened)

    def _optimism(self) -> float:
        """How many times more the best costs at the later stage than the earlier one promised.

        An unscored wiring is presumed to disappoint as much. Taken at its word, it would keep all
        the others out of the band, and they would be scored one a round.
        """
        promised = self._values[self._is_scored & self._passes].min(initial=np.inf)
        return max(1, float(self._best / promised)) if 0 < promised < np.inf else 1

    def _training(self, rows: Rows) -> Values:
        return np.asarray((self._gpus_cost + rows["cost"]) * rows["useful_s"])

    def _gaps(self, target: float) -> tuple[float, float]:
        """The most that a later stage has taken off a useful step, and added to a resilience."""
        before, after = self._rows[self._pairs[:, 0]], self._later[self._pairs[:, 1]]
        is_near = self._training(after) <= target * (1 + NEAR)
        before, after = before[is_near], after[is_near]
        gap = (1 - after["useful_s"] / before["useful_s"]).max(initial=LEAST_GAP)
        gains = (after["resilience"] - before["resilience"])[before["resilience"] >= 0]
        return float(gap), float(gains.max(initial=LEAST_RESILIENCE_GAP))

    def _in_order(self, mask: Mask) -> list[str]:
        """By training cost. Of those that differ only in idle side links, the cheapest stands."""
        places, rows = np.flatnonzero(mask), self._rows[mask]
        scores = np.stack([rows["cost"], rows["step_time_s"], -rows["resilience"]], axis=1)
        kept = places[cheapest_of_ties(scores, rows["frame"].astype(np.int64))].tolist()
        return [key for _, key in sorted((self._values[n], self._keys[n]) for n in kept)]


def _admitted(rows: Rows, filters: Filters) -> Mask:
    """`Filters.admits` for a whole table. Each bound is asked only where its column is cut."""
    mask = np.ones(len(rows), np.bool_)
    for bound in filters.bounds():
        column = bound.sign * rows[bound.field]
        values = np.unique(column[np.isfinite(column)]).tolist()
        kept = bisect_left(values, True, key=lambda v, b=bound: not b.keeps(b.sign * v))  # type: ignore[misc]
        mask &= column <= (values[kept - 1] if kept else -np.inf)
    return mask
