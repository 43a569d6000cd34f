"""Which wirings could win a question once a more precise stage has scored them.

Scores of two stages are never compared as they stand. The earlier ones are first lowered by the
largest gap that the campaign has seen. See journal/challengers.md and journal/scouts.md.
"""

import math
from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from itertools import compress
from typing import NamedTuple
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.downtime import Downtimes
from fabricsearch.decision.filters import Filters
from fabricsearch.decision.point import Point
from fabricsearch.decision.scouts import across_kinds, best_of_each_kind
from fabricsearch.search.family import family_of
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
MOST_REGRET = 0.005
"""A challenger is likely if errors that have been seen would let it win by this share."""
_LEAST_DELAY = 0.03
"""Added to every delay, since the fabric holds up even the fastest wiring."""
_MOST_TOO_SLOW = 3
"""A scout must be able to win if the screen's step is so many times too long."""

_COLUMNS = "cost", "step_time_s", "resilience", "watts", "useful_s", "frame", "kind", "lot"
_ROW = np.dtype([(name, "f8") for name in _COLUMNS])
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
            kind, lot = crc32(family_of(result.design).encode()), crc32(result.key.encode())
            self._values.extend((cost, step_s, -fragility, watts, useful_s, frame, kind, lot))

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
    """How many more lie within it unscored, and are left out for their number."""
    unscreened: Sequence[str] = ()
    """The bounds that could be among them, which must be screened first."""


class Round(NamedTuple):
    """Screened wirings to re-check, and bounds to screen."""

    keys: list[str]
    unscreened: list[str]
    left: int = 0
    """All such wirings, with those of later rounds."""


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
        A finalist that breaks a filter is replaced. A screen keeps its place, as `likely` goes on.
        """
        is_open = ~self._earlier.among(out)
        target, (gap, resilience_gap) = self._target_and_gaps(is_open)
        gap, resilience_gap = max(gap, LEAST_GAP), max(resilience_gap, LEAST_RESILIENCE_GAP)

        def least_share(rows: Rows) -> Values:
            return np.asarray(np.clip(fastest_s / rows["step_time_s"], 1 - gap, 1))

        share, to_beat = least_share(self._rows), target * (1 - WORTH)
        is_open &= (self._values * share < to_beat) | (self._values <= target)
        sure = self._in_order(is_open & self._passes & ~(self._has_broken & (bounds is None)))
        keys, passed = sure[:most], self._passes
        for part in BORDERLINE_GAPS:
            passes = self._would_pass(self._rows, 1 - part * (1 - share), part * resilience_gap)
            keys += self._in_order(is_open & passes & ~passed)[: math.ceil(most * BORDERLINE_SHARE)]
            passed = passes
        band = Band(keys, gap, int((self._earlier.among(sure[most:]) & ~self._is_scored).sum()))
        if not (bounds and bounds.places):
            return band
        rows = bounds.rows()
        values = self._training(rows)
        could_win = (values * least_share(rows) < to_beat) & _admitted(rows, self._filters)
        last = self._last(sure, most)
        return self._with_bounds(band, bounds, values, could_win & ~bounds.among(out), last, most)

    def likely(self, most: int, out: Collection[str], fastest_s: float, bounds: Table) -> Round:
        """The first `most` unscored wirings that would win if they erred as much as any has.

        That is by the gap, or by the largest part of its delay that any wiring has shed.
        """
        is_open = ~self._earlier.among(out)
        places = np.flatnonzero(is_open & self._is_likely(self._rows, is_open, fastest_s))
        keys = self._by_value(places[self._is_untied[places] & ~self._is_scored[places]])
        rows, names = bounds.rows(), list(bounds.places)
        is_unscreened = ~bounds.among(self._earlier.places) & ~bounds.among(out)
        is_likely = is_unscreened & self._is_likely(rows, is_open, fastest_s)
        values = self._training(rows)
        places = np.flatnonzero(is_likely & (values <= self._last(keys, most)))
        places = places[np.lexsort((rows["lot"][places], values[places]))][:most]
        return Round(keys[:most], [names[n] for n in places], len(keys) + int(is_likely.sum()))

    def scouts(self, most: int, out: Collection[str], fastest_s: float, bounds: Table) -> Round:
        """Wirings that are not likely to win: the best of `most` kinds, and a sample of `most`.

        Each goes by its first result, and keeps its place once it is scored. So asking again ends.
        """
        never_bounded = ~self._earlier.among(bounds.places)
        rows = np.concatenate([bounds.rows(), self._rows[never_bounded]])
        keys = [*bounds.places, *compress(self._keys, never_bounded.tolist())]
        is_open, values = ~self._earlier.among(out), self._training(rows)
        to_beat = self._target_and_gaps(is_open)[0] * (1 - MOST_REGRET)
        share = 1 / _MOST_TOO_SLOW
        might_win = (values * share < to_beat) & self._would_pass(rows, share, 1)
        places = np.flatnonzero(might_win & ~self._is_likely(rows, is_open, fastest_s))
        places = places[np.argsort(rows["lot"][places], kind="stable")]
        best = places[best_of_each_kind(rows["kind"][places], values[places], most)]
        places = places[(values * fastest_s < to_beat * rows["step_time_s"])[places]]
        sample = places[across_kinds(rows["kind"][places], most)]
        chosen, screens = [keys[place] for place in (*best, *sample)], self._earlier.places
        return Round(
            [key for key in chosen if key in screens and self._is_untied[screens[key]]],
            [key for key in chosen if key not in screens],
        )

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

    def _last(self, keys: list[str], most: int) -> float:
        """The training cost at which those wirings are cut off, if there are over `most`."""
        return self._values[self._earlier.places[keys[most - 1]]] if keys[most:] else math.inf

    def _target_and_gaps(self, is_open: Mask) -> tuple[float, tuple[float, float]]:
        """The training cost that the pick is expected to have, and the gaps seen near it."""
        unscored = self._values[is_open & self._passes & ~self._is_scored]
        target = min(self._best, unscored.min(initial=np.inf) * self._optimism())
        may_break = (self._passes & self._has_broken).any()  # So may the best unscored ones.
        return self._best if may_break else target, self._gaps(target)

    def _is_likely(self, rows: Rows, is_open: Mask, fastest_s: float) -> Mask:
        target, (gap, resilience_gap) = self._target_and_gaps(is_open)
        share = np.full(len(rows), 1 - gap)
        if len(self._pairs):
            before, after = self._rows[self._pairs[:, 0]], self._later[self._pairs[:, 1]]
            shed = np.log(before["useful_s"] / after["useful_s"]) / _delays(before, fastest_s)
            share = np.minimum(share, np.exp(-shed.max() * _delays(rows, fastest_s)))
        share = np.maximum(share, fastest_s / rows["step_time_s"])
        would_win = self._training(rows) * share < target * (1 - MOST_REGRET)
        return np.asarray(would_win & self._would_pass(rows, share, resilience_gap))

    def _would_pass(self, rows: Rows, step_share: Values | float, resilience_gain: float) -> Mask:
        """All stages agree on the GPUs that are cut off, which make a resilience negative."""
        hoped = rows.copy()
        hoped["step_time_s"] *= step_share
        hoped["resilience"] += resilience_gain * (hoped["resilience"] >= 0)
        return _admitted(hoped, self._filters)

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
        gap = (1 - after["useful_s"] / before["useful_s"]).max(initial=0)
        gains = (after["resilience"] - before["resilience"])[before["resilience"] >= 0]
        return float(gap), float(gains.max(initial=0))

    @cached_property
    def _is_untied(self) -> Mask:
        return np.isin(np.arange(len(self._rows)), _cheapest_of_ties(self._rows))

    def _in_order(self, mask: Mask) -> list[str]:
        return self._by_value(np.flatnonzero(mask)[_cheapest_of_ties(self._rows[mask])])

    def _by_value(self, places: NDArray[np.intp]) -> list[str]:
        return [key for _, key in sorted((self._values[n], self._keys[n]) for n in places.tolist())]


def _cheapest_of_ties(rows: Rows) -> NDArray[np.intp]:
    """Of wirings that differ only in idle side links, the cheapest stands for all."""
    scores = np.stack([rows["cost"], rows["step_time_s"], -rows["resilience"]], axis=1)
    return cheapest_of_ties(scores, rows["frame"].astype(np.int64))


def _delays(rows: Rows, fastest_s: float) -> Values:
    """The logs of how many times slower than the fastest they are, and a little more."""
    return np.asarray(np.log(np.maximum(1, rows["step_time_s"] / fastest_s)) + _LEAST_DELAY)


def _admitted(rows: Rows, filters: Filters) -> Mask:
    """`Filters.admits` for a whole table. Each bound is asked only where its column is cut."""
    mask = np.ones(len(rows), np.bool_)
    for bound in filters.bounds():
        column = bound.sign * rows[bound.field]
        values = np.unique(column[np.isfinite(column)]).tolist()
        kept = bisect_left(values, True, key=lambda v, b=bound: not b.keeps(b.sign * v))  # type: ignore[misc]
        mask &= column <= (values[kept - 1] if kept else -np.inf)
    return mask
