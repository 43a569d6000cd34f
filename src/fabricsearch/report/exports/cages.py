"""Check that an order can be cabled in the cages that a list's own port names give."""

import re
from collections import defaultdict
from collections.abc import Iterable

from fabricsearch.campaign.parts import Module, Switch
from fabricsearch.fabric.cable_list import plain_port
from fabricsearch.fabric.installation import Link, Socket
from fabricsearch.fabric.pricing.catalogue import cages_of

_LANE = re.compile(r"(.*[0-9])(?:[s/:._-][0-9]+|[a-h])", re.I)
_CAGE = re.compile(r"swp([0-9]{1,9})(?:s[0-9]+)?", re.I)
_COUNTED = re.compile(r"[a-z _-]*[0-9]+(?:[/:.sp][0-9]+)*", re.I)
_JUNOS = re.compile("(et|xe|ge)-[0-9]+/[0-9]+/", re.I)
_FIRST_LANE = re.compile(r"Ethernet([0-9]{1,9})")
_MOST_LANES, _MOST_CAGES = 8, 256


def cage_named(port: str) -> str | None:
    """The cage of a port whose name says that it is a lane of one."""
    return plain_port(lane[1]) if (lane := _LANE.fullmatch(port)) else None


def misfit(
    node: int, cables: list[tuple[str, Link]], model: Switch, modules: Iterable[Module]
) -> str:
    """Say why the order's parts do not go in a switch's ports of these names, or say nothing."""
    counts_lanes = _count_lanes([name for name, _ in cables])
    if not counts_lanes and any(_is_beyond(name, link.gbps, model) for name, link in cables):
        return f"some are ports that the order's {model.name!r} does not have"
    cages, lanes = _named_cages(cables, model), cages_of(model).lanes
    if any(len(links) > max(lanes[link.gbps] for link in links) for links in cages):
        return f"a cage of the order's {model.name!r} would hold more cables than it splits into"
    if any(len({link.medium for link in links}) > 1 for links in cages):
        return "one split port would hold two models of cable, such as copper and optics"

    def socket(link: Link) -> Socket:
        return link.a_socket if link.a == node else link.b_socket

    cabled = [own for own in cages if own[0].medium.is_cable and own[0].assembly]
    held = [{(link.assembly, socket(link).leg) for link in links} for links in cabled]
    if not sum(map(len, held)) == len(held) == len(set().union(*held)):
        return "a splitter cable's plug would share a cage, or be in two"
    optical = [links for links in cages if socket(links[0]).module]
    if len(optical) > len({socket(link).cage for links in optical for link in links}):
        return "the links would take more modules than the order has"
    connectors = {module.name: module.connectors for module in modules}
    plugs = [{(link.assembly, socket(link).leg) for link in links} for links in optical]
    if sum(map(len, plugs)) > len(set().union(*plugs)):
        return "one plug of a splitter or shuffle would be in two cages"
    for links, own in zip(optical, plugs, strict=True):
        name, *others = {socket(link).module for link in links}
        if others or len(own) > (connectors[name] or len(links)):
            return "one cage would need two modules, or more connectors than its module has"
    return ""


def _named_cages(cables: list[tuple[str, Link]], model: Switch) -> list[list[Link]]:
    """Group the links by cage. Names such as `Ethernet1/5` may give a line card instead.

    They are taken to if all share one, or if more share one than any cage could hold.
    """
    lanes, cages = cages_of(model).lanes, defaultdict(list)
    for name, link in cables:
        if cage := cage_named(name):
            cages[cage].append(link)
    has_cards = len(cages) == 1 or any(len(own) > _MOST_LANES for own in cages.values())
    return [
        own
        for cage, own in cages.items()
        if _CAGE.fullmatch(cage) or not has_cards or len(own) <= max(lanes[x.gbps] for x in own)
    ]


def _is_beyond(port: str, gbps: int, model: Switch) -> bool:
    """`swp5` counts cages. Other names end in a port of that speed, after any card or cage.

    The first of three numbers may be a chassis's, and Junos counts from 0.
    """
    cages = cages_of(model).number
    if cage := _CAGE.fullmatch(port):
        return int(cage[1]) > cages
    if not _COUNTED.fullmatch(port):
        return False
    *outer, last = map(int, re.findall("[0-9]{1,9}", port))
    first = 0 if _JUNOS.match(port) else 1
    outer = outer[1:] or outer
    return last - first >= model.ports[gbps] or any(number - first >= cages for number in outer)


def _count_lanes(ports: list[str]) -> bool:
    """SONiC names a port for its first lane, so its numbers are all even, or very large."""
    numbers = [int(found[1]) for port in ports if (found := _FIRST_LANE.fullmatch(port))]
    if len(numbers) < len(ports):
        return False
    return not any(number % 2 for number in numbers) or max(numbers) > _MOST_CAGES
