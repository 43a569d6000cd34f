"""Read a user's cable list."""

import csv
import io
import re
import unicodedata
from collections.abc import Iterator
from functools import cache

import numpy as np
from pydantic import TypeAdapter

from fabricsearch.campaign.fields import Gbps, speed_in_gbps
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph, graph_of_links
from fabricsearch.fabric.shape import MAX_SWITCHES

MAX_CABLE_LIST_BYTES = 128 * 2**20
MAX_CABLE_LIST_LINKS = 2**21

_COLUMNS = ("a", "b", "gbps")
_DELIMITERS = ",;\t|"
_LINES_BEFORE_HEADER = 20
_GPU = re.compile(r"gpu([0-9]{1,18})")
_NEARLY_GPU = re.compile(r"gpu[\W_]+([0-9]{1,18})")
_SPEED = TypeAdapter[int](Gbps)


def read_cable_list(text: str, gpus: int) -> Graph:
    """The graph of a cable list: one row a link, under a header that has `a`, `b` and `gbps`.

    Names are compared without regard to letter case or surrounding spaces.
    """
    if len(text) > MAX_CABLE_LIST_BYTES:
        raise _refusal(f"it is larger than {MAX_CABLE_LIST_BYTES // 2**20} MiB")
    links = _Links(gpus)
    for line, row in _rows(text):
        try:
            links.add(*row)
        except ValueError as error:
            raise _refusal(f"line {line}: {error}") from None
    return links.graph()


def _rows(text: str) -> Iterator[tuple[int, list[str]]]:
    """The line number and the cells a, a_port, b, b_port and gbps of each row that is not blank."""
    lines = io.StringIO(text.removeprefix("\ufeff"), newline="")
    skipped = 0
    try:
        skipped, delimiter, header = _find_header(lines)
        wanted = ("a", "a_port", "b", "b_port", "gbps")
        columns = [header.index(name) if name in header else -1 for name in wanted]
        padding = [""] * len(header)
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
        for row in reader:
            if "".join(row).strip():
                row += padding
                yield skipped + reader.line_num, [row[column] for column in columns]
    except csv.Error as error:
        raise _refusal(f"it is not valid CSV ({error}); check its quotation marks") from None


def _find_header(lines: io.StringIO) -> tuple[int, str, list[str]]:
    for number in range(1, _LINES_BEFORE_HEADER + 1):
        line = lines.readline()
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            header = [cell.strip().casefold() for cell in cells]
            if all(name in header for name in _COLUMNS):
                if repeated := [name for name in _COLUMNS if header.count(name) > 1]:
                    raise _refusal(f"line {number}: there are two columns named {repeated[0]}")
                return number, delimiter, header
    raise _refusal("it needs a header row with the columns a, b and gbps")


class _Links:
    """The links read so far. A mistake raises ValueError."""

    def __init__(self, gpus: int) -> None:
        self._gpus = gpus
        self._switches: dict[str, int] = {}
        self._links: list[int] = []
        self._port_to_port: set[tuple[int, str, int, str]] = set()
        self._node = cache(self._node_named)
        self._speed = cache(_speed)

    def add(self, a: str, a_port: str, b: str, b_port: str, gbps: str) -> None:
        one, other = self._node(a), self._node(b)
        if one == other:
            raise ValueError(f"{_shown(a)} is joined to itself")
        if one < self._gpus and other < self._gpus:
            raise ValueError(
                f"{_shown(a)} is joined to {_shown(b)}, but links between two GPUs cannot be "
                "scored; leave scale-up links out, since cluster.scale_up_gbps gives them"
            )
        if len(self._links) == 3 * MAX_CABLE_LIST_LINKS:
            raise ValueError(f"there are more than {MAX_CABLE_LIST_LINKS:,} links")
        self._links += one, other, self._speed(gbps)
        if (a_port := a_port.strip()) and (b_port := b_port.strip()):
            link = (one, a_port, other, b_port) if one < other else (other, b_port, one, a_port)
            if link in self._port_to_port:
                raise ValueError(
                    f"the link from port {_shown(a_port)} of {_shown(a)} to port {_shown(b_port)} "
                    f"of {_shown(b)} is listed twice; give parallel links other ports, or none"
                )
            self._port_to_port.add(link)

    def graph(self) -> Graph:
        ends, other_ends, gbps = np.array(self._links, np.int32).reshape(-1, 3).T
        if not (np.minimum(ends, other_ends) < self._gpus).any():
            raise _refusal("no row joins a GPU; name the GPUs gpu0, gpu1 and so on")
        return graph_of_links(self._gpus, ends, other_ends, gbps)

    def _node_named(self, cell: str) -> int:
        name = unicodedata.normalize("NFC", cell.strip().casefold())
        if not name:
            raise ValueError("a and b must both name a device")
        if gpu := _GPU.fullmatch(name):
            if int(gpu[1]) >= self._gpus:
                raise ValueError(
                    f"there is no {_shown(cell)}; the campaign has gpu0 to gpu{self._gpus - 1}"
                )
            return int(gpu[1])
        if gpu := _NEARLY_GPU.fullmatch(name):
            raise ValueError(f"{_shown(cell)} looks like a GPU; write gpu{int(gpu[1])}")
        switch = self._switches.setdefault(name, len(self._switches))
        if switch == MAX_SWITCHES:
            raise ValueError(f"there are more than {MAX_SWITCHES:,} switches")
        return self._gpus + switch


def _speed(cell: str) -> int:
    try:
        speed = speed_in_gbps(cell)
        return _SPEED.validate_python(float(speed) if isinstance(speed, str) else speed)
    except ValueError:
        raise ValueError(f"gbps is {_shown(cell)}; give a speed such as 400 or 400G") from None


def _shown(cell: str) -> str:
    return repr(cell.strip()[:60])


def _refusal(problem: str) -> Unbuildable:
    return Unbuildable("cable_list", f"cable list: {problem}")
