"""Read a plain cable list: to the wiring that it means, or to a refusal that names the rows.

Stored lists are read here, so these rules must give each the wiring that it was scored with.
What a new file must also show is asked in `importing`.
"""

import re
import unicodedata
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import groupby
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import Mix
from fabricsearch.fabric.cable_rows import Row, cable_rows, refusal, shown
from fabricsearch.fabric.cable_speeds import stored_gbps
from fabricsearch.fabric.graph import Graph, graph_of_links
from fabricsearch.fabric.shape import MAX_SWITCHES

MAX_CABLE_LIST_BYTES = 128 * 2**20
MAX_CABLE_LIST_LINKS = 2**21
NOTHING = "none"
"""The other end of a GPU or a port that is meant to have no cable."""

OTHER_GPUS = "gpu*"
GPU = re.compile(r"gpu([0-9]{1,18})")

_NEARLY_GPU = re.compile(r"gpu[\W_]+([0-9]{1,18})")
_QUANTITY = re.compile(r"([0-9]{1,9})(\.0{1,2})?")


def read_cable_list(text: str, gpus: int, literal: bool = False, spare_gpus: int = 0) -> Graph:
    """The graph of a cable list, whose header has `a`, `b` and `gbps`.

    Names are compared without regard to letter case or surrounding spaces. `CableList` says what
    `literal` means. Up to `spare_gpus` GPUs may lack a cable without the list's saying so.
    """
    if len(text) > MAX_CABLE_LIST_BYTES:
        raise refusal(f"it is larger than {MAX_CABLE_LIST_BYTES // 2**20} MiB")
    links = Links(gpus) if literal else CheckedLinks(gpus, spare_gpus)
    for _ in links.read(cable_rows(text, literal)):
        pass
    return links.graph()


def spare_gpus(campaign: Campaign) -> int:
    """How many GPUs no workload needs."""
    gpus = {each.name: each.gpus for each in campaign.workloads}
    mixes = (each.together for each in campaign.workloads if isinstance(each, Mix))
    return campaign.cluster.gpus - max([*gpus.values(), *(sum(gpus[n] for n in m) for m in mixes)])


class Link(NamedTuple):
    """A row as it is understood. `a` and `b` are nodes."""

    line: int | str
    a: int
    b: int
    gbps: int
    quantity: int
    a_port: str
    b_port: str


def graph_of(links: list[Link], gpus: int) -> Graph:
    table = np.array([link[1:5] for link in links], np.int32)
    return graph_of_links(gpus, *np.repeat(table[:, :3], table[:, 3], axis=0).T)


class Links:
    """The links read so far. A mistake in the row that is being added raises ValueError."""

    def __init__(self, gpus: int) -> None:
        self._gpus = gpus
        self._switches: dict[str, int] = {}
        self._links: list[Link] = []
        self._total = 0
        self._name, self._speed = cache(plain_name), cache(stored_gbps)
        self._port, self._quantity = cache(plain_port), cache(quantity_of)
        self._node = cache(self._node_named)

    def read(self, rows: Iterable[Row]) -> Iterator[tuple[Row, Link]]:
        """Add the rows, and yield each that is a new link."""
        for row in rows:
            try:
                link = self._add(row)
            except ValueError as error:
                raise refusal(f"line {row.line}: {error}") from None
            if link:
                yield row, link

    def _add(self, row: Row) -> Link | None:
        return self._keep(self._link(row))

    def graph(self) -> Graph:
        if not any(link.a < self._gpus or link.b < self._gpus for link in self._links):
            raise refusal("no row joins a GPU; name the GPUs gpu0, gpu1 and so on")
        return graph_of(self._links, self._gpus)

    def _link(self, row: Row) -> Link:
        a, b = self._node(row.a), self._node(row.b)
        if a == b:
            raise ValueError(f"{shown(row.a)} is joined to itself")
        if a < self._gpus and b < self._gpus:
            raise ValueError(
                f"{shown(row.a)} is joined to {shown(row.b)}, but links between two GPUs cannot be "
                "scored; leave scale-up links out, since cluster.scale_up_gbps gives them"
            )
        amounts = self._speed(row.gbps), self._quantity(row.quantity)
        return Link(row.line, a, b, *amounts, self._port(row.a_port), self._port(row.b_port))

    def _keep(self, link: Link) -> Link:
        self._total += link.quantity
        if self._total > MAX_CABLE_LIST_LINKS:
            raise ValueError(f"there are more than {MAX_CABLE_LIST_LINKS:,} links")
        self._links.append(link)
        return link

    def _node_named(self, cell: str) -> int:
        if not (name := plain_name(cell)):
            raise ValueError("a and b must both name a device")
        if gpu := GPU.fullmatch(name):
            if int(gpu[1]) >= self._gpus:
                raise ValueError(
                    f"there is no {shown(cell)}; the campaign has gpu0 to gpu{self._gpus - 1}"
                )
            return int(gpu[1])
        if gpu := _NEARLY_GPU.fullmatch(name):
            raise ValueError(f"{shown(cell)} looks like a GPU; write gpu{int(gpu[1])}")
        switch = self._switches.setdefault(name, len(self._switches))
        if switch == MAX_SWITCHES:
            raise ValueError(f"there are more than {MAX_SWITCHES:,} switches")
        return self._gpus + switch


class CheckedLinks(Links):
    """Also refuses a list that has a wiring, if that may not be the wiring that was meant."""

    _if_uncabled = (
        f"add a row that joins {{gpu}} to {NOTHING}, or {OTHER_GPUS} to {NOTHING} for all of them"
    )

    def __init__(self, gpus: int, spare_gpus: int) -> None:
        super().__init__(gpus)
        self._spare_gpus = spare_gpus
        self._users: dict[tuple[int, str], Link] = {}
        """The link in each named port."""
        self._without_cable: dict[int, int | str] = {}
        """The GPUs that are said to have no cable, and on which line."""
        self._others_have_none = False

    def _add(self, row: Row) -> Link | None:
        if NOTHING in (names := (self._name(row.a), self._name(row.b))):
            self._others_have_none |= OTHER_GPUS in names
            for name in filter(GPU.fullmatch, names):
                self._without_cable[self._node(name)] = row.line
        elif self._quantity(row.quantity) and self._plug_in(link := self._link(row)):
            return self._keep(link)
        return None

    def _plug_in(self, link: Link) -> bool:
        """Take the link's ports. False if they show it to be an earlier one, from its other end."""
        _, a, b, gbps, quantity, a_port, b_port = link
        for node, port in (a, a_port), (b, b_port):
            if port and (user := self._users.setdefault((node, port), link)) is not link:
                if user[1:] == (b, a, gbps, quantity, b_port, a_port):
                    return False
                raise ValueError(
                    f"port {shown(port)} of {self._shown(node)} is used twice, here and on line "
                    f"{user.line}; mend or remove one row, and give each lane of a split port its "
                    "own name, such as 1/1 and 1/2"
                )
        return True

    def graph(self) -> Graph:
        graph = super().graph()
        self._check_directions()
        self._check_gpus(graph)
        return graph

    def _check_directions(self) -> None:
        """Without both ports, a row and its reverse may be one link or two."""
        first = {(link.a, link.b): link.line for link in reversed(self._links)}
        unsure = [
            link
            for link in self._links
            if (link.b, link.a) in first and not (link.a_port and link.b_port)
        ]
        if not unsure:
            return
        between_switches = [link for link in self._links if min(link.a, link.b) >= self._gpus]
        which = f"the links of {len(unsure):,} rows appear"
        if len(unsure) == len(self._links):
            which = "every link appears"
        elif unsure == between_switches:
            which = "every link between switches appears"
        line, a, b, *_ = unsure[0]
        raise refusal(
            f"{which} in both directions, such as {self._shown(a)} to {self._shown(b)} on line "
            f"{line} and the reverse on line {first[b, a]}, and no ports tell whether that is one "
            "link or two. If each link is listed from both ends, keep the rows from one end. If "
            "each row is a link of its own, write a pair's rows in one direction. Or fill in the "
            "columns a_port and b_port"
        )

    def _check_gpus(self, graph: Graph) -> None:
        cabled = set(graph.a[graph.a < self._gpus].tolist())
        for gpu in sorted(cabled & self._without_cable.keys()):
            line = self._without_cable[gpu]
            raise refusal(f"line {line} joins gpu{gpu} to none, but it has a cable")
        missing = sorted(set(range(self._gpus)) - cabled - self._without_cable.keys())
        if not missing or self._others_have_none or self._are_spare(missing, cabled):
            return
        runs = ([gpu for _, gpu in run] for _, run in groupby(enumerate(missing), _gap))
        names = some([" to ".join(map(self._shown, sorted({run[0], run[-1]}))) for run in runs])
        who = f"{names} has" if len(missing) == 1 else f"{len(missing):,} GPUs ({names}) have"
        raise refusal(
            f"{who} no cable. Add the rows, or mend the names. If that is meant, "
            + self._if_uncabled.format(gpu=f"gpu{missing[0]}")
        )

    def _are_spare(self, missing: list[int], cabled: set[int]) -> bool:
        return self._gpus - len(cabled) <= self._spare_gpus

    def _shown(self, node: int) -> str:
        return f"gpu{node}" if node < self._gpus else shown([*self._switches][node - self._gpus])


def plain_name(cell: str) -> str:
    """The one spelling by which a device is known."""
    return unicodedata.normalize("NFC", cell.strip().casefold())


def plain_port(cell: str) -> str:
    """`Swp01` is `swp1`. A mark such as `-` or `?` names no port."""
    port = re.sub(r"(?<![0-9])0+(?=[0-9])", "", plain_name(cell))
    return port if any(map(str.isalnum, port)) else ""


def quantity_of(cell: str) -> int:
    """A row's number of links. Raises ValueError."""
    if not (number := _QUANTITY.fullmatch(cell.strip() or "1")):
        raise ValueError(f"quantity is {shown(cell)}; give a whole number of links, such as 8")
    return int(number[1])


def _gap(numbered: tuple[int, int]) -> int:
    """Constant along a run of consecutive numbers."""
    return numbered[1] - numbered[0]


def some(items: list[str], separator: str = ", ", most: int = 6) -> str:
    """The first few, and how many more there are."""
    more = len(items) - most
    return separator.join(items[:most]) + (f" and {more:,} more" if more > 0 else "")
