"""What a search keeps of every saved result, in columns that a successor loads in bulk."""

import math
import struct
from bisect import bisect
from collections.abc import Iterable
from hashlib import sha256
from itertools import compress
from typing import Any, get_args

import msgspec
import numpy as np
import zstandard
from msgspec import Raw, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.search.family import family_of
from fabricsearch.search.front import Points, non_dominated, point_of
from fabricsearch.search.marks import MARK_BYTES, encoded, mark_of, mark_of_encoded
from fabricsearch.search.match import reached
from fabricsearch.simulate.result import RECHECKS, Result, Stage
from fabricsearch.simulate.screened import packed_screen

SOURCES = get_args(Result.__annotations__["source"])
_ROW = np.dtype(
    [
        ("point", "<f8", 3),  # NaN if it failed.
        ("family", "<u4"),
        ("source", "u1"),
        ("is_bound", "?"),
        ("after_bound", "?"),
        ("challenger", "?"),
        ("may_cost_more", "?"),
    ]
)
_FIELDS = struct.Struct("<3dIB4?")
_SOURCE_NUMBERS = {source: number for number, source in enumerate(SOURCES)}
_NO_SCORES = (math.nan,) * 3
_DESIGNS_A_BLOCK = 128
"""They are compressed together, to a tenth. Reading one takes its whole block."""
_ENTRY = msgspec.msgpack.Decoder(tuple[Design, bytes])
"""A place has its design, and its `packed_screen`."""
_BLOCK = msgspec.msgpack.Decoder(list[Raw])


class Stretch(Struct, frozen=True):
    """What a part of the log has added to a ledger. It depends on the log alone."""

    keys: str
    marks: bytes
    rows: bytes
    blocks: list[tuple[int, bytes]]
    """The place of each one's first design, and the block."""
    families: list[str]
    names: dict[str, str]
    rechecked: list[tuple[Stage, str]]
    unusual: list[Result]
    open_bounds: list[int]
    """The places of those that no screen dominated at its end."""
    orders: list[tuple[str, float | None]] = []


def digest_of(stretches: dict[str, Stretch]) -> str:
    """That of a cut, by offer. It does not depend on the compressor."""
    plain = {
        offer: replace(
            each, blocks=[(at, zstandard.decompress(block)) for at, block in each.blocks]
        )
        for offer, each in sorted(stretches.items())
    }
    return sha256(encoded(plain)).hexdigest()


class Ledger:
    """Each bound and screen has a *place*, in the order of the log."""

    def __init__(self) -> None:
        self.keys: list[str] = []
        """By place."""
        self.bounds: dict[str, int] = {}
        self.screens: dict[str, int] = {}
        self.key_by_mark: dict[bytes, str] = {}
        self.families: dict[str, int] = {}
        self.names: dict[str, str] = {}
        """By key, the textbook families that results name."""
        self.rechecked: list[tuple[Stage, str]] = []
        self.unusual: list[Result] = []
        """Users' results and cable lists, of any stage, without their details."""
        self.open_bounds: list[int] = []
        """Those of the stretches that it has loaded."""
        self.orders: dict[str, float | None] = {}
        """The costs of the orders that overrule their prices. A failed one has None."""
        self.has_floors = False
        """Whether any wiring's price is only a floor."""
        self.last_family = ""
        """That of the last bound or screen."""
        self._rows = bytearray()
        self._starts: list[int] = []
        self._blocks: list[bytes] = []
        self._unpacked: tuple[int, list[Raw]] = -1, []
        self._loose: list[Raw] = []
        self._new_marks: list[bytes] = []
        self._cut = self._sizes()

    def __len__(self) -> int:
        return len(self.keys)

    def add(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        key, design, is_bound = result.key, result.design, result.stage == "bound"
        if result.source == "user" or type(design) is CableList:
            self.unusual.append(replace(result, workloads={}, needs=b"", order=None))
        if result.stage in RECHECKS:
            self.rechecked.append((result.stage, key))
            if result.stage == "order" and not result.is_as_priced:
                self.orders[key] = result.cost
            return
        (self.bounds if is_bound else self.screens)[key] = len(self.keys)
        self.keys.append(key)
        if result.known_as:
            self.names[key] = result.known_as
        self._new_marks.append(mark := mark_of_encoded(data := encoded(design)))
        self.key_by_mark[mark], self.last_family = key, family_of(design)
        family = self.families.setdefault(self.last_family, len(self.families))
        flags = _SOURCE_NUMBERS[result.source], is_bound, result.after_bound, result.challenger
        self.has_floors |= result.may_cost_more
        scores = point_of(result) or _NO_SCORES
        self._rows += _FIELDS.pack(*scores, family, *flags, result.may_cost_more)
        self._loose.append(Raw(encoded((Raw(data), packed_screen(result)))))
        if len(self._loose) == _DESIGNS_A_BLOCK:
            self._seal()

    def key_of(self, design: Design) -> str | None:
        """None unless a bound or a screen was saved with this very design."""
        return self.key_by_mark.get(mark_of(design))

    def scored(self, key: str) -> Result | None:
        """The wiring's screen, or else its bound, if that has scores."""
        places = (each[key] for each in (self.screens, self.bounds) if key in each)
        return next((r for r in map(self.result, places) if r.outcome == "scored"), None)

    def packed_screen(self, key: str) -> bytes:
        """Return what the fine score of a wiring that has a screen can take from it."""
        return self._entry(self.screens[key])[1]

    def lacks_order(self, key: str) -> bool:
        """Whether the wiring's cost is known only by a floor."""
        place = self.screens.get(key, self.bounds.get(key))
        if place is None or key in self.orders:
            return False
        return bool(_FIELDS.unpack_from(self._rows, place * _FIELDS.size)[-1])

    def rise(self, key: str) -> float:
        """Return what the wiring's order adds to its saved price, or infinity if it failed."""
        if (place := self.screens.get(key, self.bounds.get(key))) is None:
            return 0
        price, cost = _FIELDS.unpack_from(self._rows, place * _FIELDS.size)[0], self.orders[key]
        return math.inf if cost is None else float(cost - price)

    def payable(self) -> Points:
        """Each place's scores, at the cost of its order if that is saved. NaN if either failed."""
        points: Points = self.rows()["point"].copy()
        for places in self.bounds, self.screens:
            for key in self.orders.keys() & places.keys():
                points[places[key], 0] = math.nan if (cost := self.orders[key]) is None else cost
        points[np.isnan(points).any(axis=1)] = math.nan
        return points

    def exposed_floors(self) -> list[str]:
        """Return the screens that lack orders, and that may be on the front once all have one.

        A floor that an order has let through is likely to rise as that one did. So only those
        that lead at their prices, and the screens whose costs are known, count as rivals.
        """
        rows, points = self.rows(), self.payable()
        is_screen = ~rows["is_bound"] & (rows["source"] != SOURCES.index("user"))
        places = np.flatnonzero(is_screen & ~np.isnan(rows["point"][:, 0]))
        leads, is_floor = non_dominated(rows["point"][places]), rows["may_cost_more"].copy()
        is_floor[[self.screens[key] for key in self.orders.keys() & self.screens.keys()]] = False
        rivals = points[places[leads | ~is_floor[places]]]
        rivals, floors = rivals[~np.isnan(rivals[:, 0])], places[is_floor[places]]
        is_open = ~_dominated(points[floors], rivals[non_dominated(rivals)])
        return [self.keys[place] for place in floors[is_open].tolist()]

    def unbeaten_bounds(self, front: Points) -> list[Result]:
        """Those that have no screens, and that this front does not dominate, at their own costs."""
        points = self.payable()
        places = np.array([n for key, n in self.bounds.items() if key not in self.screens], np.intp)
        places = places[~np.isnan(points[places, 0])]
        places = places[~_dominated(points[places], front)].tolist()
        return [replace(self.result(place), cost=float(points[place, 0])) for place in places]

    def result(self, place: int) -> Result:
        """It has the design, the origin and the three saved scores, and defaults for all else."""
        cost, step_time_s, fragility, _, source, is_bound, after_bound, challenger, is_floor = (
            _FIELDS.unpack_from(self._rows, place * _FIELDS.size)
        )
        result = Result(
            key=(key := self.keys[place]),
            stage="bound" if is_bound else "screen",
            simulator="",
            design=self._entry(place)[0],
            source=SOURCES[source],
            known_as=self.names.get(key),
            after_bound=after_bound,
            challenger=challenger,
            may_cost_more=is_floor,
        )
        if math.isnan(cost):
            return replace(result, outcome="failed")
        return replace(result, cost=cost, step_time_s=step_time_s, resilience=-fragility)

    def rows(self, start: int = 0) -> NDArray[Any]:
        """A copy of them, from that place on."""
        return np.frombuffer(self._rows[start * _ROW.itemsize :], _ROW)

    def cut(self, front: Points) -> Stretch:
        """All that it has been told since the last cut or load, given the front of its screens."""
        self._seal()
        start, blocks, families, rechecked, unusual, orders = self._cut
        rows, keys, marks = self.rows(start), self.keys[start:], b"".join(self._new_marks)
        bounds = np.flatnonzero(rows["is_bound"] & ~np.isnan(rows["point"][:, 0]))
        self._cut, self._new_marks = self._sizes(), []
        return Stretch(
            "\n".join(keys),
            marks,
            rows.tobytes(),
            list(zip(self._starts[blocks:], self._blocks[blocks:], strict=True)),
            list(self.families)[families:],
            {key: self.names[key] for key in keys if key in self.names},
            self.rechecked[rechecked:],
            self.unusual[unusual:],
            (start + bounds[~_dominated(rows["point"][bounds], front)]).tolist(),
            list(self.orders.items())[orders:],
        )

    def load(self, stretch: Stretch) -> None:
        """Take in the next stretch of a predecessor's, before any result."""
        keys, is_bound = stretch.keys.splitlines(), np.frombuffer(stretch.rows, _ROW)["is_bound"]
        for places, is_one in (self.bounds, is_bound), (self.screens, ~is_bound):
            new = (len(self.keys) + np.flatnonzero(is_one)).tolist()
            places.update(zip(compress(keys, is_one.tolist()), new, strict=True))
        marks = np.frombuffer(stretch.marks, f"V{MARK_BYTES}").tolist()
        self.key_by_mark.update(zip(marks, keys, strict=True))
        self.keys += keys
        self._rows += stretch.rows
        self._starts += (start for start, _ in stretch.blocks)
        self._blocks += (block for _, block in stretch.blocks)
        for family in stretch.families:
            self.families[family] = len(self.families)
        self.names |= stretch.names
        self.rechecked += stretch.rechecked
        self.unusual += stretch.unusual
        self.open_bounds += stretch.open_bounds
        self.orders.update(stretch.orders)
        self.has_floors |= bool(np.frombuffer(stretch.rows, _ROW)["may_cost_more"].any())
        self._cut = self._sizes()

    def leaders(self, latest: int) -> Iterable[Result]:
        """Each family's front of screens, and so many of the last results, in the log's order."""
        rows = self.rows()
        screens = np.flatnonzero(~rows["is_bound"] & ~np.isnan(rows["point"][:, 0]))
        screens = screens[np.argsort(rows["family"][screens], kind="stable")]
        families = np.split(screens, np.flatnonzero(np.diff(rows["family"][screens])) + 1)
        fronts = [each[non_dominated(rows["point"][each])] for each in families]
        last = np.arange(max(0, len(rows) - latest), len(rows))
        return map(self.result, np.unique(np.concatenate([*fronts, last])).tolist())

    def _sizes(self) -> tuple[int, ...]:
        parts = self.keys, self._blocks, self.families, self.rechecked, self.unusual, self.orders
        return tuple(len(part) for part in parts)

    def _seal(self) -> None:
        if self._loose:
            self._starts.append(len(self.keys) - len(self._loose))
            self._blocks.append(zstandard.compress(encoded(self._loose), 1))
            self._loose = []

    def _entry(self, place: int) -> tuple[Design, bytes]:
        if (loose := place - len(self.keys) + len(self._loose)) >= 0:
            return _ENTRY.decode(self._loose[loose])
        if (block := bisect(self._starts, place) - 1) != self._unpacked[0]:
            self._unpacked = block, _BLOCK.decode(zstandard.decompress(self._blocks[block]))
        return _ENTRY.decode(self._unpacked[1][place - self._starts[block]])


def spending(rows: NDArray[Any]) -> NDArray[np.bool_]:
    """Which of a ledger's rows count towards the budget, as `Result.spends` says."""
    is_budgeted = np.isin(rows["source"], [SOURCES.index("search"), SOURCES.index("textbook")])
    return np.asarray(is_budgeted & ~rows["after_bound"])


def _dominated(points: Points, front: Points) -> NDArray[np.bool_]:
    """A member of a front that equals a point is the only one to reach it."""
    members = set(map(tuple, front.tolist()))
    is_equal = np.isin(points[:, 0], front[:, 0]) & np.isin(points[:, 1], front[:, 1])
    is_equal[is_equal] = [tuple(each) in members for each in points[is_equal].tolist()]
    return np.asarray(reached(front, points) & ~is_equal)
