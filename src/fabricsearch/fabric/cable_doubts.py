"""Find the devices of a cable list that are more likely slips or other hosts than switches."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from statistics import median

from fabricsearch.fabric.graph import Graph, node_tiers
from fabricsearch.fabric.shape import MAX_GPU_PORTS

_MOST_HOST_LINKS = MAX_GPU_PORTS
_MUCH_SMALLER = 4
SWITCH_WORD = re.compile(r"spine|switch|leaf|core|(?<![a-z])(s|sw|sp|lf|agg|tor|top)(?![a-z])")


def doubtful_switches(graph: Graph, names: Sequence[str]) -> dict[int, str]:
    """Why each doubtful node may be no switch. `names` are the switches', in lower case.

    A device with no path to any GPU is left to the check of connectivity.
    """
    named = dict(enumerate(names, graph.gpus))
    devices = _Devices(graph)
    doubts = {node: why for node, name in named.items() if (why := devices.doubt(node, name))}
    return doubts | dict(_respellings(named, devices.links))


def parts_of(name: str) -> tuple[str, ...]:
    """A name's words and numbers, without punctuation and leading zeros."""
    return tuple(part.lstrip("0") or "0" for part in re.findall(r"\d+|[^\W\d_]+", name))


def _respellings(names: dict[int, str], links: dict[int, int]) -> Iterator[tuple[int, str]]:
    """Names such as `leaf-1` beside `leaf01`. The one with the most links is taken to be right."""
    usual: dict[tuple[str, ...], int] = {}
    for node in sorted(names, key=lambda node: -links[node]):
        parts = parts_of(names[node])
        if parts and (first := usual.setdefault(parts, node)) != node:
            yield node, f"looks like another spelling of {names[first][:60]!r}"


class _Devices:
    """Each switch's neighbours and number of links, and what is usual in its tier."""

    def __init__(self, graph: Graph) -> None:
        self._tiers = tiers = node_tiers(graph).tolist()
        self._peers: dict[int, Counter[int]] = defaultdict(Counter)
        for a, b, links in zip(*(c.tolist() for c in (graph.a, graph.b, graph.links)), strict=True):
            self._peers[b][a] += links
            if a >= graph.gpus:
                self._peers[a][b] += links
        self.links = {node: peers.total() for node, peers in self._peers.items()}
        sizes, kinds = defaultdict(list), dict[frozenset[int], int]()
        self._kind: dict[int, int] = {}
        """Equal for switches that have the same neighbours one tier down."""
        for node, peers in self._peers.items():
            sizes[tiers[node]].append(self.links[node])
            below = frozenset(peer for peer in peers if tiers[peer] < tiers[node])
            self._kind[node] = kinds.setdefault(below, len(kinds))
        # Leaves may differ in kind, and other hosts may outnumber the switches of an upper tier.
        self._usual = {t: int(median(each)) if t == 1 else max(each) for t, each in sizes.items()}

    def doubt(self, node: int, name: str) -> str | None:
        tier, peers, links = self._tiers[node], self._peers[node], self.links[node]
        if tier < 0:
            return None
        if len(peers) == 1:
            return "is joined to only one device, so no traffic can cross it"
        is_end = all(self._tiers[peer] < tier for peer in peers)
        if is_end and tier > 2 and len({self._kind[peer] for peer in peers}) == 1:
            return "has no GPU and joins only switches that lead to the same place"
        if links > _MOST_HOST_LINKS or (tier == 1 and not is_end):
            return None
        usual = self._usual[tier]
        if tier > 1 and not SWITCH_WORD.search(name):
            usual = max(usual, *(self.links[peer] for peer in peers))
        if links * _MUCH_SMALLER <= usual:
            return f"has {links} links where switches have {usual}"
        return None
