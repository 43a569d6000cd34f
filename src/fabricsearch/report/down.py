"""Read an outage as a user names it."""

import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from difflib import get_close_matches
from fnmatch import fnmatchcase
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.cut_off import Flags
from fabricsearch.fabric.graph import Graph, Integers, components, gpu_rows
from fabricsearch.fabric.installation import rack_names
from fabricsearch.prose import text
from fabricsearch.report.ordered import order_of
from fabricsearch.simulate.damage import links_left, with_links
from fabricsearch.simulate.explanation import Outage
from fabricsearch.simulate.result import Result

_MOST_ITEMS, _MOST_SHOWN = 2000, 100
_KINDS = "plane:N, rack:NAME, link:A/B, links:P% or trunks:P%"
_PERCENT = re.compile(r"([0-9]{1,3}(?:\.[0-9]{1,9})?|\.[0-9]{1,9}) ?%")


class Down:
    """What some items take down in one wiring. `saved` is its result, with any order."""

    def __init__(
        self,
        items: Sequence[str],
        campaign: Campaign,
        candidate: Candidate,
        names: list[str],
        saved: Result | None,
    ) -> None:
        """An item may list several, with commas. Raises InputError with every mistake."""
        self._campaign, self._candidate, self._saved = campaign, candidate, saved
        self._graph, self._names = candidate.wiring.graph, names
        self._nodes = {name.casefold(): node for node, name in enumerate(self._names)}
        self._is_down, self._links = np.zeros(len(self._names), np.bool_), self._graph.links.copy()
        self._random = np.random.default_rng(int(candidate.wiring.key, 16))
        parts = ([one] if one.casefold() in self._nodes else one.split(",") for one in items)
        self._items = [*filter(None, (each.strip() for own in parts for each in own))]
        if not 0 < len(self._items) <= _MOST_ITEMS:
            raise InputError(f"Name 1 to {_MOST_ITEMS:,} things that are down: switches, {_KINDS}.")
        mistakes = []
        for item in self._items:
            try:
                self._take(item)
            except InputError as error:
                mistakes.append(f"{item[:_MOST_SHOWN]!r}: {error}.")
            if len(mistakes) > 9:
                break
        if mistakes:
            raise InputError(*mistakes)

    @property
    def graph(self) -> Graph:
        """What is left of the wiring."""
        is_down = self._is_down[self._graph.a] | self._is_down[self._graph.b]
        return with_links(self._graph, self._links * ~is_down)

    @property
    def dead(self) -> Flags:
        """By GPU: whether it is down itself."""
        return self._is_down[: self._graph.gpus]

    def named(self, outage: Outage) -> Outage:
        """That of this `graph`, with what was named and the switches that it stands for."""
        switches = self._graph.gpus + np.flatnonzero(self._is_down[self._graph.gpus :])
        return replace(outage, down=self._items, switches=[self._names[n] for n in switches])

    def _take(self, item: str) -> None:
        kind, _, rest = item.partition(":")
        readers: dict[str, Callable[[str], None]] = {
            "plane": self._take_plane,
            "rack": self._take_rack,
            "link": self._take_link,
            "links": lambda share: self._take_share(share, 0),
            "trunks": lambda share: self._take_share(share, gpu_rows(self._graph)),
        }
        if item.casefold() in self._nodes:
            self._is_down[self._nodes[item.casefold()]] = True
        elif kind.lower() in readers:
            readers[kind.lower()](rest.strip())
        elif item.endswith("%"):
            self._take_share(item, 0)
        else:
            switches = self._names[self._graph.gpus :]
            self._is_down[self._graph.gpus + _matching(item, switches, "switch")] = True

    def _take_plane(self, number: str) -> None:
        """Planes are the sets of switches that are joined without a GPU, by their first leaves."""
        graph, split = self._graph, gpu_rows(self._graph)
        root = components(len(self._names), graph.a[split:], graph.b[split:])
        firsts = np.unique(root[graph.gpus :])
        if not re.fullmatch("[0-9]{1,9}", number) or not 1 <= int(number) <= len(firsts):
            planes = f"planes 1 to {len(firsts):,}" if firsts[1:].size else "only plane 1"
            raise InputError(f"the wiring has {planes}")
        self._is_down |= root == firsts[int(number) - 1]

    def _take_rack(self, name: str) -> None:
        """Its GPUs go down with its switches."""
        names, rack_of = self._racks
        self._is_down |= np.isin(rack_of, _matching(name, names, "rack"))

    def _take_link(self, ends: str) -> None:
        """One of the links between two devices. Their names may have slashes themselves."""
        graph, name = self._graph, ends.casefold()
        for slash in re.finditer("/", name):
            with suppress(KeyError):
                a, b = sorted(
                    self._nodes[end] for end in (name[: slash.start()], name[slash.end() :])
                )
                if not len(
                    rows := np.flatnonzero((graph.a == a) & (graph.b == b) & (self._links > 0))
                ):
                    peers = [
                        self._names[n] for n in (*graph.a[graph.b == a], *graph.b[graph.a == a])
                    ]
                    near = _nearest(self._names[b], peers)
                    raise InputError(
                        f"no further link joins these; {self._names[a]} has links to {near}"
                    )
                self._links[rows[0]] -= 1
                return
        if ends.count("/") != 1:
            raise InputError("name a link by its two ends, as in link:gpu0/leaf001")
        unknown = next(end for end in ends.split("/") if end.casefold() not in self._nodes)
        raise InputError(
            f"there is no such device; the nearest are {_nearest(unknown, self._names)}"
        )

    def _take_share(self, percent: str, first_row: int) -> None:
        if not (match := _PERCENT.fullmatch(percent)) or not 0 < float(match[1]) <= 100:
            raise InputError("give a share above 0% and up to 100%, as in links:0.5%")
        if not (links := self._links[first_row:]).any():
            raise InputError("the wiring has no such link, or none is left")
        links[:] = links_left(links, float(match[1]) / 100, self._random)

    @cached_property
    def _racks(self) -> tuple[list[str], Integers]:
        """Their names, and each node's. They are the order's, which may have to be solved."""
        places = order_of(self._candidate, self._campaign, self._saved).places
        names, rack_of = np.unique(rack_names(places, self._campaign), return_inverse=True)
        return names.tolist(), rack_of


def _matching(pattern: str, names: Sequence[str], noun: str) -> Integers:
    """The places of the names that it is, in any letter case, or that its `*` and `?` match."""
    wanted, folded = pattern.casefold(), [name.casefold() for name in names]
    found = [at for at, name in enumerate(folded) if name == wanted]
    if not found and len(wanted) <= _MOST_SHOWN:
        found = [at for at, name in enumerate(folded) if fnmatchcase(name, wanted)]
    if not found:
        others = f". You can also name {_KINDS}" * (noun == "switch" and ":" in pattern)
        raise InputError(
            f"there is no such {noun}; the nearest are {_nearest(pattern, names)}{others}"
        )
    return np.array(found)


def _nearest(typed: str, names: Iterable[str]) -> str:
    """Three of them. Leading zeros and punctuation count for nothing."""

    def plain(name: str) -> str:
        return re.sub(r"(?<![0-9])0+(?=[0-9])|[\W_]", "", name[:_MOST_SHOWN].casefold())

    by_plain = {plain(name): name for name in names}
    return text.listed([by_plain[n] for n in get_close_matches(plain(typed), by_plain, 3, 0)])
