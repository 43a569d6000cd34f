"""See that a port holds one cable, and that a cable is counted once."""

import re
from collections import Counter, defaultdict
from functools import cache
from itertools import pairwise

from fabricsearch.fabric.cable_list import GPU, plain_name, plain_port
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.cable_speeds import speeds_in
from fabricsearch.importing.cable_evidence import UPPER_WORD
from fabricsearch.importing.cells import NIC_STEMS, Merged, links_of, stem_of
from fabricsearch.importing.exported import UNNAMED_PORT
from fabricsearch.importing.leaving_out import LeftOut
from fabricsearch.importing.marks import unknown_words
from fabricsearch.importing.tables import Cable

_BOND = re.compile(
    r"(port-? ?channel|po|bond|lag|mlag|clag|ae|be|bundle(-ether)?|(eth-)?trunk|trk|bagg|"
    r"bridge-aggregation|team|peerlink|vlan|irb|lo|loopback)[-_ .]?[0-9.]*"
)
_PART = re.compile(r"(.*[0-9])(s|[./:])([0-9]{1,9})")
_LANE = re.compile(r"(.*[0-9])(?:s|[./:-]|\W*(?:lane|ch|ln?)\W*)[0-9]")
_AFTER = re.compile(r"(?<=[0-9])[^0-9]+$")
_STRAND = re.compile(r"(?<![a-z])[tr]x(?![a-z])", re.I)
SWITCH_PORT = re.compile(
    r"(swp|sw[0-9]+p|etp|ethernet ?|(et|xe)-|[a-z]*hundredgig\w*? ?|[1248]00ge ?)[0-9]|"
    r"(eth?|e|hu|fh|ib) ?[0-9]+/[0-9]",
    re.I,
)
"""As the makers of switches name them, and those of panels and hosts do not."""
_FEW_WAYS = 6
_MOST_LANES = 16
_PANEL = ("front", "rear", "back", "in", "out")


def physical_cables(cables: list[Cable], left_out: LeftOut) -> list[Cable]:
    """Without second rows, and without the bonds and subinterfaces that lie on other rows."""
    cables = _without_logical(_without_repeats(cables, left_out), left_out)
    for cable in cables:
        if cable.quantity and links_of(cable) > 1:
            _check_bundle(cable)
    _check_spans(cables)
    return cables


def _check_spans(cables: list[Cable]) -> None:
    """However they are written, `33:36` and `37:40` are ranges: two numbers rise in step."""
    numbers = cache(lambda port: tuple(map(int, re.findall(r"[0-9]{1,9}", port[:200]))))
    kinds: dict[tuple[str, int], dict[tuple[int, ...], tuple[Cable, str]]] = defaultdict(dict)
    for cable in cables:
        for device, port in cable.ends:
            if len(each := numbers(port)) > 1:
                kinds[device, len(each)].setdefault(each, (cable, port))
    for (_, count), ports in kinds.items():
        ends = [
            (at, last) for at in range(count - 1) for last in (-1, at + count // 2) if last < count
        ]
        for first, last in ends if len(ports) > 1 else ():
            starts = sorted(each[first] for each in ports)
            gap, *others = {each[last] - each[first] for each in ports}
            if not others and gap > 0 and all(b - a > gap for a, b in pairwise(starts)):
                cable, port = next(iter(ports.values()))
                raise refusal(
                    f"line {cable.line}: {shown(port)} seems to be several ports. Write a range "
                    "as in 1-4, or give each cable a row of its own"
                )


def _without_repeats(cables: list[Cable], left_out: LeftOut) -> list[Cable]:
    """A cable may be listed again from its other end, or in another table."""
    name = cache(plain_name)
    numbers = cache(lambda port: tuple(re.findall(r"[0-9]+", plain_port(port))) or plain_port(port))
    first: dict[tuple[object, ...], Cable] = {}

    def why(cable: Cable) -> str:
        if not (cable.a_port and cable.b_port):
            return ""
        one, other = (name(cable.a), numbers(cable.a_port)), (name(cable.b), numbers(cable.b_port))
        earlier, ports = first.get((other, one)), (cable.b_port, cable.a_port)
        if not earlier:
            earlier, ports = first.setdefault((one, other), cable), ports[::-1]
            if earlier.table is cable.table:
                return ""
        if not all(map(_may_be_one, ports, (earlier.a_port, earlier.b_port))):
            return ""
        left_out.repeats.append((earlier, cable))
        return "they repeat a cable from its other end or on another sheet"

    return left_out.without(cables, why)


def _may_be_one(port: str, other: str) -> bool:
    """Of ports with the same numbers, such as Eth1/3 and Ethernet1/3, but not 3a and 3b."""
    short, long = sorted(map(stem_of, (port, other)), key=len)
    one, two = (re.sub(r"^[^0-9]*", "", plain_port(each)) for each in (port, other))
    return long.startswith(short) and one == two


def _without_logical(cables: list[Cable], left_out: LeftOut) -> list[Cable]:
    name, port = cache(plain_name), cache(plain_port)
    is_bond, part_of = cache(_BOND.fullmatch), cache(_PART.fullmatch)
    is_strand = cache(_STRAND.search)
    peers, cabled = {}, set()
    for cable in cables:
        a, b, one, other = name(cable.a), name(cable.b), port(cable.a_port), port(cable.b_port)
        peers[a, one], peers[b, other] = b, a
        if not (is_bond(one) or is_bond(other)):
            cabled.add(frozenset((a, b)))

    def why(cable: Cable) -> str:
        for (device, at), (peer, _) in cable.ends, cable.ends[::-1]:
            problem = ""
            if is_strand(at):
                problem = "is one fibre of a cable. Give each cable one row"
            elif is_bond(port(at)):
                if frozenset((name(device), name(peer))) in cabled:
                    return "they are bonds or subinterfaces of other rows"
                if not cable.quantity:
                    problem = "is no physical port. Give its cables' rows, or their quantity"
            elif part := part_of(port(at)):
                whole = peers.get((name(device), part[1]))
                if part[2] == "." and whole == name(peer):
                    return "they are bonds or subinterfaces of other rows"
                if whole:
                    problem = f"is part of {shown(part[1])}, which has a cable too. Mend one row"
                elif part[2] == "." and int(part[3]) > _MOST_LANES and stem_of(at):
                    problem = "may be a subinterface. Give each cable once, by its physical port"
            if problem:
                raise refusal(f"line {cable.line}: {shown(at)} of {shown(device)} {problem}")
        return ""

    return [
        each._replace(a_port="", b_port="")
        if is_bond(port(each.a_port)) or is_bond(port(each.b_port))
        else each
        for each in left_out.without(cables, why)
    ]


def _check_bundle(cable: Cable) -> None:
    [column] = cable.table.header.having("quantity")
    if port := cable.a_port or cable.b_port:
        raise refusal(
            f"{cable.said(column)}, but its port {shown(port)} holds one cable. If the quantity "
            "sums up rows, name the column under a mapping's `skip_columns`. If the row is a "
            "bundle, give all its ports, as in 1-4, or none"
        )
    if isinstance(cable.row.cells[column], Merged):
        raise refusal(
            f"{cable.said(column)}, merged with the row above, so the quantity may be each row's "
            "or their sum. Give each row its own"
        )


def odd_ports(cables: list[Cable], speeds: list[int | None], hosts: set[str]) -> dict[str, str]:
    """Why, going by ports, each doubtful device that is no host may be no switch either."""
    name = cache(plain_name)
    stems: dict[str, Counter[str | None]] = defaultdict(Counter)
    is_a_switchs, with_switch_ports = cache(SWITCH_PORT.match), set()
    toward: dict[str, dict[str, Counter[str | None]]] = defaultdict(lambda: defaultdict(Counter))
    for cable in cables:
        for (device, at), (peer, _) in cable.ends, cable.ends[::-1]:
            if name(device) not in hosts and not GPU.fullmatch(name(device)):
                stem = stem_of(at) if at and not at.startswith(UNNAMED_PORT) else None
                if is_a_switchs(at):
                    with_switch_ports.add(name(device))
                stems[name(device)][stem] += 1
                toward[name(peer)][name(device)][stem] += 1
    unnamed = [device for device, own in stems.items() if set(own) == {None}]
    doubts = _annotated(cables, hosts) | _by_lane(cables, speeds)
    ways = Counter((name(cable.a), name(cable.b)) for cable in cables)
    uplinks = {pair: rows for pair, rows in ways.items() if stems.keys() >= set(pair)}
    if len(uplinks) > _FEW_WAYS and all(ways[b, a] == rows for (a, b), rows in uplinks.items()):
        doubts[next(iter(uplinks))[0]] = (
            "has each neighbour in both directions, as every switch has, but on other ports, so "
            "the cables may be listed from both ends"
        )
    for device, own in stems.items():
        peers = toward[device]
        mixed = (peer for peer, each in peers.items() if len(each.keys() - {None}) > 1)
        if kind := next((stem for stem in own if stem in _PANEL + NIC_STEMS), None):
            doubts[device] = (
                f"has a port `{kind}`, as a {'host' if kind in NIC_STEMS else 'panel'} has"
            )
        elif peer := next(mixed, ""):
            kinds = " and ".join(shown(f"{stem}…") for stem in peers[peer] if stem is not None)
            doubts[device] = (
                f"is joined to ports of {shown(peer)} that are named {kinds}, so a row may be a "
                "bond, or a cable that is listed from both ends"
            )
        elif (
            peers
            and not (UPPER_WORD.search(device) or device in with_switch_ports)
            and all("leaf" in peer and each.keys().isdisjoint(own) for peer, each in peers.items())
        ):
            doubts[device] = "is not named like a switch, and its ports are unlike the leaves'"
        elif unnamed == [device] and len(stems) > 2 and not re.search("spine|core", device):
            doubts[device] = "is the only switch with no ports"
        elif len(peers) > 2 and all(_is_lone(each, stems[peer]) for peer, each in peers.items()):
            doubts[device] = "is joined only to ports of a kind of their own, as for management"
    return doubts


def _annotated(cables: list[Cable], hosts: set[str]) -> dict[str, str]:
    """Switches of which only some ports have words after them, as in `swp33 (spare)`."""
    name = cache(plain_name)

    @cache
    def has_words(port: str) -> bool:
        after = found[0] if (found := _AFTER.search(port[:200])) else ""
        is_marked = port.startswith("(") or after.strip() in ("+", "?", "…", "a/b")
        return is_marked or bool(len(after) > 1 and unknown_words(after) and not speeds_in(port))

    ports: dict[str, dict[bool, str]] = defaultdict(dict)
    for device, at in (end for cable in cables for end in cable.ends):
        if at and name(device) not in hosts:
            ports[name(device)].setdefault(has_words(at), at)
    return {
        device: f"has the port {shown(own[True])}, whose addition may be a quantity or a status"
        for device, own in ports.items()
        if len(own) > 1
    }


def _by_lane(cables: list[Cable], speeds: list[int | None]) -> dict[str, str]:
    """A port's lanes that all go to one port, and add up to other links' speed, may be one link."""
    name, part_of = cache(plain_name), cache(lambda port: _LANE.fullmatch(plain_port(port)[:200]))
    is_ours = cache(lambda table: table.header.having("exported rank", "a_label"))
    lanes: dict[tuple[str, ...], list[int]] = defaultdict(list)
    for cable, gbps in zip(cables, speeds, strict=True):
        one, other = part_of(cable.a_port), part_of(cable.b_port)
        if gbps and one and other and not is_ours(cable.table):
            lanes[name(cable.a), one[1], name(cable.b), other[1]].append(gbps)
    used, stated = Counter(key[:2] for key in lanes), set(speeds)
    for (device, port, _, _), each in lanes.items():
        if len(each) in (4, 8) and used[device, port] == 1 and sum(each) in stated:
            return {
                device: f"has {len(each)} rows from the lanes of its port {shown(port)} to one "
                f"port, which may be one link of {sum(each)}G; if so, give each link one row"
            }
    return {}


def _is_lone(used: Counter[str | None], own: Counter[str | None]) -> bool:
    stem = next(iter(used))
    return stem is not None and own[stem] == 1 and own.total() - own[None] > 3
