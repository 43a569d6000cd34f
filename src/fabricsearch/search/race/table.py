"""Keep a campaign's scored results as columns, which take a tenth of the memory."""

import math
import struct
from array import array
from collections.abc import Iterable
from itertools import compress
from typing import Any
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.family import family_of
from fabricsearch.search.front import Point, point_of
from fabricsearch.search.race.traits import TRAITS, traits_of
from fabricsearch.simulate.result import SCREENS, Result, Stage

Rows = NDArray[Any]
Places = NDArray[np.intp]
Mask = NDArray[np.bool_]
Values = NDArray[np.float64]

_ROW = np.dtype(
    [
        ("point", "<f8", 3),
        ("noise", "<f8", 2),  # The standard errors of its step and its resilience, as shares.
        ("watts", "<f8"),
        ("order_cost", "<f8"),
        ("lost", "<f8"),  # The time lost to failures, for each unit of useful time.
        ("work_s", "<f4"),
        ("kind", "<u4"),  # Its family.
        ("lot", "<u4"),  # Its place in a random order that is the same in every process.
        ("is_bound", "?"),
        ("is_refused", "?"),  # Its order has failed.
        ("traits", "<f2", TRAITS),
    ]
)
_PACK = struct.Struct(f"<8df2I??{2 * TRAITS}s").pack
_POINT = struct.Struct("<3d")


class Tables:
    """Each saved bound and screen has a *place*, in the order of the log.

    Fine scores have places of their own. Only a key's first scored result of a stage counts.
    A wiring's order overrules the price in all of its rows, whichever is saved first.
    """

    def __init__(self) -> None:
        self.keys: list[str] = []
        """By place."""
        self.places: dict[Stage, dict[str, int]] = {"bound": {}, "screen": {}, "fine": {}}
        self.pairs = array("q")
        """In turn, the place of a bound and that of its screen."""
        self._rows, self._fine_rows = bytearray(), bytearray()
        self._orders: dict[str, tuple[float, float, float] | None] = {}
        """The cost, the power and what is ordered, or None if the order has failed."""
        self.floors: dict[str, float] = {}
        """These are the prices of the re-checked wirings whose orders may cost more."""
        self.repricings = 0
        """So many orders have changed a row. Most cost what their wirings' prices said."""

    def __len__(self) -> int:
        return len(self.keys) + len(self.places["fine"]) + len(self._orders)

    @property
    def version(self) -> tuple[int, int, int]:
        """It changes whenever a row does, or one is added."""
        return len(self.keys), len(self.places["fine"]), self.repricings

    def add(self, result: Result, lost: float = 0) -> None:
        """Take in a saved result of any stage."""
        if result.stage in self.places and (point := point_of(result)):
            self._add(result.stage, result.key, _row_of(result, point, lost))
            if result.stage == "fine" and result.may_cost_more:
                self.floors.setdefault(result.key, point[0])
        elif result.stage == "order" and not result.is_as_priced:
            cost, watts, ordered = result.cost or 0, result.watts or 0, result.order_cost
            figures = cost, watts, cost if ordered is None else ordered
            self._orders[result.key] = figures if result.order else None
            self._reprice(result.key)

    def extend(self, other: "Tables") -> None:
        """Take in a later part of the log."""
        for stage, places in other.places.items():
            rows, size = other._fine_rows if stage == "fine" else other._rows, _ROW.itemsize
            for key, place in places.items():
                self._add(stage, key, rows[place * size : (place + 1) * size])
        self._orders |= other._orders
        self.floors = other.floors | self.floors
        for key in other._orders:
            self._reprice(key)

    def since(self, place: int) -> tuple[str, bytes]:
        """The keys and the rows of the bounds and screens from there on."""
        return "\n".join(self.keys[place:]), bytes(self._rows[place * _ROW.itemsize :])

    def load(self, lines: str, rows: bytes) -> list[str]:
        """Take in the next of those, in bulk. Returns their keys."""
        keys, is_bound = lines.splitlines(), np.frombuffer(rows, _ROW)["is_bound"]
        bounds, screens, start = self.places["bound"], self.places["screen"], len(self.keys)
        for places, is_one in (bounds, is_bound), (screens, ~is_bound):
            new = (start + np.flatnonzero(is_one)).tolist()
            places.update(zip(compress(keys, is_one.tolist()), new, strict=True))
        for key in filter(bounds.__contains__, compress(keys, (~is_bound).tolist())):
            self.pairs.extend((bounds[key], screens[key]))
        self.keys += keys
        self._rows += rows
        for key in self._orders.keys() & keys:
            self._reprice(key)
        return keys

    def point(self, key: str) -> Point:
        """The wiring's screen, or else its bound."""
        stage: Stage = "screen" if key in self.places["screen"] else "bound"
        return _POINT.unpack_from(self._rows, self.places[stage][key] * _ROW.itemsize)

    def rows(self) -> Rows:
        """Those of the bounds and screens."""
        return np.frombuffer(self._rows.copy(), _ROW)

    def fine_rows(self) -> Rows:
        return np.frombuffer(self._fine_rows.copy(), _ROW)

    def _add(self, stage: Stage, key: str, row: bytes | bytearray) -> None:
        places, bounds, screens = self.places[stage], self.places["bound"], self.places["screen"]
        if key in places:
            return
        if stage == "fine":
            places[key] = len(places)
            self._fine_rows += row
        else:
            places[key] = len(self.keys)
            self.keys.append(key)
            self._rows += row
            if key in screens and key in bounds:
                self.pairs.extend((bounds[key], screens[key]))
        if key in self._orders:
            self._reprice(key)

    def _reprice(self, key: str) -> None:
        for stage, places in self.places.items():
            if key in places:
                rows = self._fine_rows if stage == "fine" else self._rows
                row = np.frombuffer(rows, _ROW, 1, places[key] * _ROW.itemsize)
                before = row.tobytes()
                if figures := self._orders[key]:
                    row["point"][:, 0], row["watts"], row["order_cost"] = figures
                row["is_refused"] = not figures
                self.repricings += row.tobytes() != before


def _row_of(result: Result, point: Point, lost: float) -> bytes:
    step_error = (result.step_time_error_s or 0) / (point[1] or 1)
    return _PACK(
        *point,
        step_error,
        result.failure_error or step_error,
        math.inf if result.watts is None else result.watts,
        point[0] if result.order_cost is None else result.order_cost,
        lost,
        result.work_s or 0,
        crc32(family_of(result.design).encode()),
        crc32(result.key.encode()),
        result.stage == "bound",
        False,
        traits_of(result) if result.stage in SCREENS else b"",
    )


def places_of(keys: Iterable[str], places: dict[str, int]) -> Places:
    """The places of those keys that have one."""
    return np.array([places[key] for key in keys if key in places], np.intp)
