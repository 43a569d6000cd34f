"""What a new list must show: that each switch is one, and that no row is lost from a pattern.

A stored list was accepted once, and is not asked again.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain, pairwise

from fabricsearch.fabric.cable_doubts import SWITCH_WORD, parts_of
from fabricsearch.fabric.graph import Graph, gpu_rows, node_tiers

HOST_WORD = re.compile(r"(?<![a-z])(node|host|server|srv|dgx|hgx|login)(?![a-z])")
UNNAMED = "is not named like a switch"

_ROLES = frozenset(("spine", "leaf", "core", "superspine", "agg", "tor"))
_OTHER_THING = re.compile(
    r"(?<![a-z])(stor|storage|nas|nfs|san|pdu|ups|pp|patch|panel|odf|cassette|shuffle|ufm|fw|"
    r"firewall|router|border|gateway|gw|spare|old|unused|future|tbd|frontend|inband)(?![a-z])"
)
UPPER_WORD = re.compile(rf"{SWITCH_WORD.pattern}|sp|sw|agg|root|fab|dist|director|super|up")
_LOWER_WORD = re.compile(rf"{UPPER_WORD.pattern}|rail|access|edge|(?<![a-z])t[01](?![0-9])")
_MANY = re.compile(
    r"(?<![a-z])(all|each|every|both|spines|leaves|leafs|cores|switches|layer)(?![a-z])"
    r"|[0-9] ?[x\xd7] |[ (][x\xd7] ?[0-9]|[*…]|[\[{][0-9]+[-\u2013,:.]|[0-9] ?(\.\.|~| to | thru )"
)
_LIST = re.compile(r"\s*(?:[,;&+|/\n]|\band\b|\bor\b)\s*|\s+")
_RANGE = re.compile(r"(.*?)([0-9]{1,9}) ?[-\u2013—] ?(?:\1)?([0-9]{1,9})")
_DOMAIN = re.compile(r"(\.[a-z0-9-]+)*\.[a-z]{2,}\.?$")
_ADDRESS = re.compile(r"(0x)?(?=[a-f]*[0-9])[0-9a-f]{6,}|([0-9a-f]{2,4}[:.-]){2,}[0-9a-f]{2,4}")
_ONE_OF_TWO = re.compile(r"[ab]|left|right|north|south|east|west|red|blue|alpha|beta")
_USUAL_SHARE = 2 / 3

_Families = dict[tuple[str, ...], list[int]]


@lru_cache(maxsize=2**16)
def family(name: str) -> tuple[str, ...]:
    """The words of a plain name that its peers share: `spine` for spine01, spine-b and spineC."""
    text = _ADDRESS.sub("0", without_domain(name[:200]))
    words = re.findall(r"(?:spine|leaf|core|switch|plane|rail|pod)(?=[a-z]\b)|[^\W\d_]+", text)
    return tuple([word for word in words if len(word) > 1] or words[:1])


def without_domain(name: str) -> str:
    """`spine01` for spine01.hall2.example.net."""
    return _DOMAIN.sub("", name) if "." in name and len(name) < 256 else name


def unproven_switches(
    graph: Graph, names: Sequence[str], mentioned: Iterable[str] = ()
) -> tuple[dict[int, str], dict[int, str]]:
    """Why each doubtful node may be no switch, and why each may lack a row.

    `names` are the switches', in their plain spelling. The file has also `mentioned` some devices
    that are no part of the graph.
    """
    switches = _Switches(graph, dict(enumerate(names, graph.gpus)))
    by_names = chain(switches.strangers(), switches.aliases(), switches.misnamed())
    return dict(by_names), dict(chain(switches.after_gaps(mentioned), switches.irregular()))


def uneven_gpus(graph: Graph) -> dict[int, tuple[int, int]]:
    """For each GPU that has cables, but not as many as nearly all others: its number and theirs."""
    links: dict[int, Counter[int]] = defaultdict(Counter)
    rows = slice(gpu_rows(graph))
    for gpu, _, gbps, count in zip(*(column[rows].tolist() for column in graph[2:]), strict=True):
        links[gpu][gbps] += count
    counts = {gpu: each.total() for gpu, each in links.items()}
    [(usual, times)] = Counter(counts.values()).most_common(1)
    if times < _USUAL_SHARE * len(counts):
        return {}
    return {gpu: (count, usual) for gpu, count in counts.items() if count != usual}


class _Switches:
    """Each switch's name, tier and links: those to the tier below, and the others."""

    def __init__(self, graph: Graph, names: dict[int, str]) -> None:
        tiers = node_tiers(graph).tolist()
        self._names = {node: name for node, name in names.items() if tiers[node] > 0}
        self._below: dict[int, Counter[int]] = defaultdict(Counter)
        self._above: dict[int, Counter[int]] = defaultdict(Counter)
        self._gbps: Counter[int] = Counter()
        for a, b, gbps, links in zip(*(column.tolist() for column in graph[2:]), strict=True):
            for node, peer in (a, b), (b, a):
                if node >= graph.gpus:
                    side = self._below if tiers[peer] < tiers[node] else self._above
                    side[node][peer] += links
                    self._gbps[node] += gbps * links
        self._tiers: dict[int, _Families] = defaultdict(dict)
        for node, name in self._names.items():
            self._tiers[tiers[node]].setdefault(family(name), []).append(node)

    def misnamed(self) -> Iterator[tuple[int, str]]:
        """Names that say several devices, another kind of device, or another switch."""
        names = set(self._names.values())
        everywhere = set.intersection(*(set(family(name)) for name in names or [""]))
        for families in self._tiers.values():
            for words, nodes in families.items():
                own = " ".join(word for word in words if word not in everywhere)
                are_ranges = _are_ranges([self._names[node] for node in nodes])
                for node in nodes:
                    name = self._names[node][:200]
                    if are_ranges or _MANY.search(name) or _is_list(name):
                        yield node, "may name several devices, where a row takes one"
                    elif (short := without_domain(name)) != name and short in names:
                        yield node, f"looks like another spelling of {short[:60]!r}"
                    elif _OTHER_THING.search(own) or (
                        HOST_WORD.search(own) and not SWITCH_WORD.search(name)
                    ):
                        yield node, "is named like something other than a switch of this fabric"

    def aliases(self) -> Iterator[tuple[int, str]]:
        """Names that are another's of their tier with something added, or with a word cut short."""
        for families in self._tiers.values():
            names = {node: self._names[node] for nodes in families.values() for node in nodes}
            parts = {node: parts_of(name[:200]) for node, name in names.items()}
            whole = {each: node for node, each in parts.items() if len(each) > 1}
            brief: dict[tuple[str, ...], int] = {}
            marked = [node for node, name in names.items() if not (name[0] + name[-1]).isalnum()]
            if 2 * len(marked) < len(names):
                yield from ((node, "has a mark that its peers' names lack") for node in marked)
            for node, own in parts.items():
                inner = (own[a:b] for b in range(len(own) + 1) for a in range(b) if len(own) < 16)
                others = [whole[each] for each in inner if each in whole and each != own]
                first = brief.setdefault(tuple(p if p.isdigit() else p[0] for p in own), node)
                if first != node and _is_short_for(own, parts[first]):
                    others.append(first)
                if others:
                    yield node, f"looks like another spelling of {names[others[0]][:60]!r}"

    def strangers(self) -> Iterator[tuple[int, str]]:
        """Those that are neither named like their tier's others, nor cabled like them."""
        numbered = sum(map(_is_numbered, self._names.values()))
        has_leaves = all("leaf" in words for words in self._tiers.get(1, ()))
        are_leaves_above = any("leaf" in words for words in self._tiers.get(2, ()))
        are_leaves_above &= not any("leaf" in words for words in self._tiers.get(1, ()))
        gpu_links = sum(self._size(n)[0] for each in self._tiers.get(1, {}).values() for n in each)
        for tier, own in self._tiers.items():
            families = self._as_one_family(own) if tier > 1 else own
            ranked = sorted(families, key=lambda words: self._weight(words, families[words]))
            usual = families[main := ranked[-1]]
            sizes = {self._size(node) for node in usual}
            for words, nodes in families.items():
                # Storage or a manager would not take a fabric's share of the leaves' links.
                links = sum(self._size(node)[0] for node in nodes)
                is_a_tier = len(families) == 1 and len(nodes) > 1 and 2 * links >= gpu_links
                is_akin = bool(set(words) & (set(main) | _ROLES))
                for node in nodes:
                    name = self._names[node]
                    is_named = _is_numbered(name) or SWITCH_WORD.search(name)
                    if len(nodes) == 1 and not is_named and 2 * numbered >= len(self._names):
                        yield node, UNNAMED
                    elif tier > 1 and self._is_in_line(node) and not set(words) & _ROLES:
                        yield node, "only carries one switch's cables on, as a patch panel does"
                    elif tier > 1 and has_leaves and not (is_a_tier or UPPER_WORD.search(name)):
                        yield node, "is not named like a switch, as the leaves are"
                    elif tier == 1 and are_leaves_above and not _LOWER_WORD.search(name):
                        yield node, "is between the GPUs and the leaves, as a patch panel is"
                    elif words == main or (tier == 1 and len(nodes) > 1):
                        continue
                    elif len(usual) > 1 and not (is_akin and self._size(node) in sizes):
                        yield node, f"is unlike {self._names[usual[0]][:60]!r} and its peers"

    def irregular(self) -> Iterator[tuple[int, str]]:
        """Those whose uplinks break a pattern that switches with the same load keep."""
        for families in self._tiers.values():
            loads: dict[tuple[object, int], list[int]] = defaultdict(list)
            for words, nodes in families.items():
                for node in nodes:
                    loads[words, self._below[node].total()].append(node)
            yield from self._overfull(loads)
            for nodes in loads.values():
                yield from dict(self._unlike_twins(nodes)).items() or self._other_counts(nodes)

    def after_gaps(self, mentioned: Iterable[str]) -> Iterator[tuple[int, str]]:
        """Those above the leaves whose number follows one that their like skip."""
        named = set(map(parts_of, (*mentioned, *self._names.values())))
        for tier, families in self._tiers.items():
            for nodes in (nodes for nodes in families.values() if tier > 1 and len(nodes) > 1):
                parts = {node: parts_of(self._names[node][:200]) for node in nodes}
                columns = enumerate(zip(*parts.values(), strict=False))
                places = [at for at, column in columns if len(set(column)) > 1]
                if len(places) != 1 or not all(p[places[0]].isdecimal() for p in parts.values()):
                    continue
                numbers = {int(each[places[0]]): node for node, each in parts.items()}
                own = parts[nodes[0]]
                # A rack's number stands before the word for a switch, and an address has no word.
                is_count = not any(map(SWITCH_WORD.search, own[places[0] :]))
                for gap in _gaps(set(numbers), is_count and not "".join(own).isdecimal()):
                    lost = [*own]
                    lost[places[0]] = str(gap)
                    if gap + 1 in numbers and tuple(lost) not in named:
                        yield numbers[gap + 1], f"follows no number {gap}, whose rows may be lost"

    def _overfull(self, loads: dict[tuple[object, int], list[int]]) -> Iterator[tuple[int, str]]:
        """One with more links from below, beside one with fewer, has another's cable."""
        (words, usual), most = max(loads.items(), key=lambda each: len(each[1]))
        others = {load: nodes for (kind, load), nodes in loads.items() if kind == words}
        if len(most) >= _USUAL_SHARE * sum(map(len, others.values())) and min(others) < usual:
            for node in (node for load in others if load > usual for node in others[load]):
                yield (
                    node,
                    f"has more links from below than the usual {usual}, and another has fewer",
                )

    def _unlike_twins(self, nodes: list[int]) -> Iterator[tuple[int, str]]:
        twins = defaultdict(list)
        for node in nodes:
            twins[frozenset(self._above[node].items())].append(node)
        sharing: dict[int, list[list[int]]] = defaultdict(list)
        for kind in sorted(twins.values(), key=len, reverse=True):
            for peer in self._above[kind[0]]:
                sharing[peer].append(kind)
        for kind in twins.values():
            [(gbps, times)] = Counter(map(self._gbps.__getitem__, kind)).most_common(1)
            for node in kind if times > _USUAL_SHARE * len(kind) else ():
                if self._gbps[node] != gbps:
                    yield node, f"has {self._gbps[node]:,}G of links where its like have {gbps:,}G"
            own = self._above[kind[0]]
            usual = max((sharing[peer][0] for peer in own), key=len, default=kind)
            fuller = (
                each for peer in own for each in sharing[peer][:8] if own < self._above[each[0]]
            )
            if len(usual) <= 2 * len(kind):
                usual = next((each for each in fuller if len(each) > 2), kind)
            if usual is not kind:
                other = self._above[usual[0]]
                link = min((other - own) or (own - other))
                why = (
                    f"has {own[link]} links to {self._names[link][:60]!r} where "
                    f"{len(usual)} switches like it have {other[link]}, so a row may be lost"
                )
                yield from ((node, why) for node in kind)

    def _other_counts(self, nodes: list[int]) -> Iterator[tuple[int, str]]:
        counts = {node: self._above[node].total() for node in nodes}
        [(usual, times)] = Counter(filter(None, counts.values())).most_common(1) or [(0, 0)]
        for node, count in counts.items():
            is_rare = count < usual and times >= _USUAL_SHARE * len(nodes)
            if count < usual and (not count or (is_rare and self._is_in_a_mesh(node))):
                yield node, f"has {count} uplinks where its like have {usual}, so a row may be lost"

    def _is_in_a_mesh(self, node: int) -> bool:
        """Whether a neighbour has all its other links, and more. In a random graph none has."""
        own = self._above[node]
        return len(own) > 1 and any(
            own - Counter({peer: own[peer]}) < self._above[peer] - Counter({node: own[peer]})
            for peer in own
        )

    def _as_one_family(self, families: _Families) -> _Families:
        """Switches that are cabled alike may each have a word of their own for a name."""
        nodes = [node for each in families.values() for node in each]
        names = [self._names[node] for node in nodes]
        are_alike = len(nodes) == len(families) and len(set(map(self._size, nodes))) == 1
        are_a_set = len(nodes) > 2 or all(map(_ONE_OF_TWO.fullmatch, names))
        is_one = are_alike and are_a_set and not any(map(_is_numbered, names))
        return {(): nodes} if is_one else families

    def _size(self, node: int) -> tuple[int, int]:
        return self._below[node].total(), self._above[node].total()

    def _weight(self, words: tuple[str, ...], nodes: list[int]) -> tuple[bool, int, int]:
        return bool(set(words) & _ROLES), len(nodes), sum(sum(self._size(n)) for n in nodes)

    def _is_in_line(self, node: int) -> bool:
        below, above = self._size(node)
        return below == above and len(self._below[node]) == 1


def _gaps(numbers: set[int], may_count: bool) -> set[int]:
    """The only number that is skipped, or the few that a count from 0 or 1 skips."""
    first, last = min(numbers), max(numbers)
    is_every_other = len(numbers) > 2 and numbers == set(range(first, last + 1, 2))
    is_count = may_count and first <= 2 and last < 2 * len(numbers) and not is_every_other
    if not (is_count or last - first == len(numbers) > 2):
        return set()
    return set(range(1 if is_count else first, last)) - numbers


def _is_short_for(one: tuple[str, ...], other: tuple[str, ...]) -> bool:
    """As `lf` is for `leaf`: the letters of each word are in the other's, in order."""
    pairs = (sorted(pair, key=len) for pair in zip(one, other, strict=True))
    return all(re.match(".*?".join(short[:8]), long) for short, long in pairs)


def _is_numbered(name: str) -> bool:
    return any(map(str.isdigit, name)) and (len(name) > 1 or name != "0")


def _is_list(name: str) -> bool:
    """As `spine1, spine2` and `spine01/02` are, and `hall 2 spine 1` is not."""
    first, *others = _LIST.split(name)
    if not others or not first[-1:].isdigit() or not first[:1].isalpha():
        return False
    return all(each.isdigit() or family(each) == family(first) for each in others if each)


def _are_ranges(names: list[str]) -> bool:
    """As `sp1-4` and `sp5-8` are. Beside `sp1-2` of a pod there is `sp1-1`."""
    found = [_RANGE.fullmatch(name[:200]) for name in names]
    spans = sorted((int(each[2]), int(each[3])) for each in found if each)
    rising = all(low < high for low, high in spans)
    return len(spans) == len(names) and rising and all(a[1] < b[0] for a, b in pairwise(spans))
