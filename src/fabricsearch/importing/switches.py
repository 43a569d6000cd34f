"""The switches by tier, those that are unlike their peers, and the quote's counts."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from fabricsearch.fabric.cable_list import some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.graph import Graph, node_tiers
from fabricsearch.importing.apart import SMALLEST_TIER
from fabricsearch.importing.mapping import Counts, pattern_of
from fabricsearch.importing.names import family, groups, parts_of
from fabricsearch.importing.notes import checked_note
from fabricsearch.importing.reading import Reading

_FEW = 2
_RANGE = re.compile(r"[0-9]\.\.+[0-9]|[\[{(][0-9]+ ?[-,:] ?[0-9]")


class Switches:
    """Those of a graph. `names` are in the order of their nodes."""

    def __init__(self, graph: Graph, names: list[str]) -> None:
        tiers = node_tiers(graph)
        lower = np.maximum(np.minimum(tiers[graph.a], tiers[graph.b]), 0)
        self._links: list[int] = np.bincount(lower, graph.links).astype(int).tolist()
        """From the GPUs, and then from each tier."""
        self._names = dict(enumerate(names, graph.gpus))
        self._tier: list[int] = np.maximum(tiers, 0).tolist()
        self._cables: dict[int, Counter[tuple[int, int]]] = defaultdict(Counter)
        """By the peer's tier and the speed."""
        self._peers: dict[int, set[int]] = defaultdict(set)
        for a, b, gbps, links in zip(*(column.tolist() for column in graph[2:]), strict=True):
            for node, peer in (b, a), (a, b):
                if node >= graph.gpus:
                    self._cables[node][self._tier[peer], gbps] += links
                    self._peers[node].add(peer)
        by_tier = groups(self._names, self._tier.__getitem__)
        self._tiers = sorted(by_tier, key=lambda nodes: self._tier[nodes[0]])

    def summary(self) -> str:
        """The switches of each tier, grouped by their numbers of links."""
        tiers = []
        for nodes in self._tiers:
            sizes = Counter(self._cables[node].total() for node in nodes).most_common()
            listed = some([f"{count:,} with {links:,} links" for links, count in sizes])
            tiers.append(f"tier {self._tier[nodes[0]]} has {listed}")
        return f"{len(self._names):,} switches and {sum(self._links):,} links: {some(tiers, '; ')}."

    def odd(self, may_lack_gpus: bool) -> dict[str, str]:
        """Why each is unlike its peers: by its cables, or by how its name is formed."""
        found = *self._miscabled(may_lack_gpus), *self._misnamed()
        return {self._names[node]: why for node, why in found}

    def thin(self) -> dict[str, str]:
        """Those of a tier that has so few links that it may be another network's."""
        return {
            self._names[node]: "is in a tier with very few links"
            for nodes in self._tiers
            if self._tier[nodes[0]] > 1
            and sum(self._cables[each].total() for each in nodes) < SMALLEST_TIER * self._links[0]
            for node in nodes
        }

    def doubtful(self) -> dict[str, str]:
        """Why each name may stand for several switches, or for none, as `unused` does."""
        found = {}
        for nodes in self._tiers:
            kinds = groups(nodes, lambda node: family(self._names[node]))
            for node, *alike in kinds if kinds[0][1:] or not kinds[1:] else ():
                if not alike and len(self._peers[node] & self._names.keys()) > 1:
                    found[node] = (
                        self._unlike(kinds[0][0])
                        if nodes[1:]
                        else "is alone in its tier, so its name may stand for several, or for none"
                    )
        for node, name in self._names.items():
            if _RANGE.search(name):
                found[node] = "is written as a range, so its name may stand for several"
        return {self._names[node]: why for node, why in found.items()}

    def _unlike(self, usual: int) -> str:
        return f"is not named as {shown(self._names[usual])} and its peers are"

    def _miscabled(self, may_lack_gpus: bool) -> Iterator[tuple[int, str]]:
        def cables(node: int) -> frozenset[object]:
            return frozenset(c for c in self._cables[node].items() if c[0][0] or not may_lack_gpus)

        for nodes in self._tiers:
            usual, *others = groups(nodes, cables)
            for node in (node for kind in others if len(kind) <= _FEW for node in kind):
                like = f"{shown(self._names[usual[0]])} has {self._described(usual[0])}"
                yield node, f"has {self._described(node)}, where {like}"
        for node, peers in self._peers.items():
            if len(peers) == 1:
                yield node, "is joined to only one device"

    def _misnamed(self) -> Iterator[tuple[int, str]]:
        for nodes in self._tiers:
            usual, *others = groups(nodes, lambda node: family(self._names[node]))
            for node in (node for kind in others if usual[1:] for node in kind):
                yield node, self._unlike(usual[0])
        for first, *alike in groups(self._names, lambda node: parts_of(self._names[node][:200])):
            for node in alike:
                yield node, f"may be another spelling of {shown(self._names[first])}"

    def _described(self, node: int) -> str:
        each = sorted(self._cables[node].items())
        return " and ".join(
            f"{links} x {gbps}G to {f'tier {tier}' if tier else 'GPUs'}"
            for (tier, gbps), links in each[:4]
        )

    def check(self, expect: Counts) -> str:
        """The note on counts that are as expected. Any difference is refused."""
        found = {"switches": [*map(len, self._tiers)], "links": self._links}
        differences = []
        for what, counts in found.items():
            wanted = getattr(expect, what)
            own, wanted = (sum(counts), wanted) if isinstance(wanted, int) else (counts, [*wanted])
            if own != wanted:
                differences.append(f"{own} {what} where {wanted} are expected")
        if differences:
            raise refusal(
                f"it has {' and '.join(differences)}. Rows may be lost, repeated or withdrawn, or "
                "one may stand for several links. Count links and not parts, since one twin-port "
                f"cable is two. The rows give {self.summary().removesuffix('.')}"
            )
        return checked_note(len(self._names), sum(self._links))


def report_odd(switches: Switches, is_plain: bool, is_ours: bool, reading: Reading) -> None:
    """A vendor's odd switches must be confirmed, and a plain list's are only pointed out.

    In a plain list, a doubtful name must be confirmed too, unless the quote's counts check it.
    `is_ours` says that the file was exported or read before, so that each name is one switch.
    """
    mapping, is_meant = reading.mapping, pattern_of(reading.mapping.switches).match
    odd = switches.odd(mapping.uncabled_gpus)
    doubtful = {} if is_plain and is_ours else switches.doubtful()
    odd = odd if is_plain and is_ours else switches.thin() | odd | doubtful
    odd = {name: why for name, why in odd.items() if not is_meant(name)}
    asked = [
        name for name in odd if not is_plain or (name in doubtful and not mapping.expect.links)
    ]

    def listed(names: list[str]) -> str:
        return some([f"{shown(name)} {odd[name]}" for name in names], "; ")

    if asked:
        reading.ask(
            f"Some switches are unlike their peers: {listed(asked)}. Are they switches of the "
            "fabric, cabled as meant? If one is not, move it to `ignore`, or mend its rows.",
            "switches",
            asked,
        )
    if is_plain and (others := [name for name in odd if name not in asked]):
        reading.notes.append(f"Switches that are unlike their peers: {listed(others)}.")
