"""An order as bytes. It takes a few kilobytes, since its columns are sorted into long runs."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from fabricsearch.fabric.floor import Places
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.order.columns import FaultyOrder, grouped, require
from fabricsearch.fabric.order.ports import single_links
from fabricsearch.fabric.order.record import Ends, Links, Order
from fabricsearch.fabric.pricing.catalogue import Kind, Part, PartKey
from fabricsearch.fabric.pricing.terms import Item, Status
from fabricsearch.fabric.sorting import sorted_rows

_LEVEL = 9
_BYTES_A_LINK, _BYTES_A_DEVICE, _BYTES_OF_LINES = 56, 512, 2**25
"""No order takes more before it is compressed."""


class _Line(NamedTuple):
    """Amounts are text, since they may not fit 64 bits."""

    kind: Kind
    name: str
    amounts: tuple[str, str, str, str, str]
    quantity: int
    steps: int
    status: Status
    applies_to: PartKey | None


class _Stored(NamedTuple):
    protocol: str | None
    switches: list[str]
    nics: list[tuple[str, ...]]
    names: list[str]
    lines: list[list[_Line]]
    cost: str
    floor: str
    is_optimal: bool
    columns: list[bytes]
    is_by_distance: bool = False
    """Whether lengths are sorted by the distance between their racks. In 0.8.0 they were not."""


_Coder = Callable[[str, tuple[Integers, ...]], Integers]
"""Takes a column's name and the keys by which it is stored, and gives the column."""


def packed(order: Order, graph: Graph) -> bytes:
    """Assemblies lose their numbers, and keep their links."""
    named = {**order.places._asdict(), **order.links._asdict(), **order.ends._asdict()}
    named |= {"bought": order.bought, "home": order.home}
    columns = []

    def write(name: str, keys: tuple[Integers, ...]) -> Integers:
        column, in_turn = named[name].ravel(), sorted_rows(*keys)
        stored = _back_to_first(column[in_turn]) if name == "assembly" else column[in_turn]
        steps = np.diff(stored, prepend=0)
        zigzag = (2 * abs(steps) - (steps < 0)).astype("<u4")
        columns.append(zigzag.view(np.uint8).reshape(-1, 4).T.tobytes())
        return np.asarray(column)

    _each_column(graph, len(order.items), True, write)
    lines = [list(map(_line_of, items)) for items in order.items]
    totals = str(order.cost), str(order.floor), order.is_optimal
    stored = _Stored(
        order.protocol, order.switches, order.nics, order.names, lines, *totals, columns, True
    )
    return zstandard.compress(msgspec.msgpack.encode(stored), _LEVEL)


def unpacked(data: bytes, graph: Graph) -> Order:
    """Raises FaultyOrder unless the bytes hold an order of a graph of that size."""
    most = _BYTES_A_LINK * int(graph.links.sum()) + _BYTES_A_DEVICE * (graph.gpus + graph.switches)
    try:
        require(0 <= zstandard.frame_content_size(data) <= most + _BYTES_OF_LINES, "it is too long")
        stored = msgspec.msgpack.decode(zstandard.decompress(data), type=_Stored)
        left = iter(stored.columns)

        def read(name: str, keys: tuple[Integers, ...]) -> Integers:
            planes = np.frombuffer(next(left), np.uint8).reshape(4, len(keys[0]))
            zigzag = planes.T.copy().view("<u4").ravel().astype(np.int64)
            values = np.where(zigzag & 1, ~(zigzag >> 1), zigzag >> 1).cumsum()
            column = np.empty_like(values)
            column[sorted_rows(*keys)] = _firsts(values) if name == "assembly" else values
            return column

        columns = _each_column(graph, len(stored.lines), stored.is_by_distance, read)
        places, bought, home, links, ends = columns
        items = [list(map(_item_of, lines)) for lines in stored.lines]
        totals = int(stored.cost), int(stored.floor), stored.is_optimal
    except (zstandard.ZstdError, msgspec.DecodeError, StopIteration, ValueError) as error:
        raise FaultyOrder(f"The order cannot be read: {error}") from None
    return Order(stored.protocol, places, *stored[1:4], links, ends, bought, home, items, *totals)


def _each_column(
    graph: Graph, phases: int, is_by_distance: bool, code: _Coder
) -> tuple[Places, Integers, Integers, Links, Ends]:
    """Each column is sorted by some that come before it, and that mostly decide it."""
    (a, b, gbps), in_turn = single_links(graph), (np.arange(graph.switches),)
    row, column, bought = (code(name, in_turn) for name in ("row", "column", "bought"))
    home = code("home", (np.arange(phases * graph.switches),)).reshape(phases, -1)
    rack = np.append(np.full(graph.gpus, -1), grouped(row, column).of)
    axes = (np.append(np.zeros(graph.gpus, np.int64), each) for each in (row, column))
    apart = [np.where(a < graph.gpus, -1, abs(each[a] - each[b])) for each in axes]
    phase, steps = code("phase", (a,)), code("steps", (*apart * is_by_distance, rack[b], rack[a]))
    part, node = code("part", (gbps, steps)), np.append(a, b)
    cage = code("cage", (node, *(np.tile(each, 2) for each in (gbps, part, phase))))
    module, lane = (code(name, (node, cage)) for name in ("module", "lane"))
    connector = code("connector", (module, lane))
    leg = code("leg", (node, cage, connector))
    assembly = code("assembly", (a, cage[: len(a)], connector[: len(a)]))
    ends = Ends(*(each.reshape(2, -1) for each in (module, cage, lane, connector, leg)))
    places = Places(row.astype(np.int32), column.astype(np.int32))
    return places, bought, home, Links(part, steps, phase, assembly), ends


def _back_to_first(assembly: Integers) -> Integers:
    """How many places before each link its assembly's first one is, or -1 for a cable."""
    of, first = grouped(assembly)
    return np.where(assembly < 0, -1, np.arange(len(of)) - first[of])


def _firsts(back: Integers) -> Integers:
    return np.where(back < 0, -1, np.arange(len(back)) - back)


def _line_of(item: Item) -> _Line:
    weight, milliwatts, name, price, cost, per_step = item.part
    amounts = str(weight), str(milliwatts), str(price), str(cost), str(per_step)
    return _Line(item.kind, name, amounts, int(item.quantity), int(item.steps), *item[4:])


def _item_of(line: _Line) -> Item:
    weight, milliwatts, price, cost, per_step = map(int, line.amounts)
    return Item(line.kind, Part(weight, milliwatts, line.name, price, cost, per_step), *line[3:])
