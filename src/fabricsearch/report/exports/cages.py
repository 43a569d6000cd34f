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
_COUNTED = re.compile(r"(?:(?:port|p)\W?|.*/)?[0-9]+", re.I)


def cage_named(port: str) -> str | None:
    """The cage of a port whose name says that it is a lane of one."""
    return plain_port(lane[1]) if (lane := _LANE.fullmatch(port)) else None


def misfit(
    node: int, cables: list[tuple[str, Link]], model: Switch, modules: Iterable[Module]
) -> str:
    """Say why the order's parts do not go in a switch's ports of these names, or say nothing."""
    if any(_is_beyond(name, model) for name, _ in cables):
        return f"some are ports that the order's {model.name!r} does not have"
    cages = _named_cages(cables, model)
    if any(len({link.medium for link in links}) > 1 for links in cages):
        return "one split port would hold two models of cable, such as copper and optics"

    def socket(link: Link) -> Socket:
        return link.a_socket if link.a == node else link.b_socket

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
    """Group the links by cage. A name that more share than a cage holds is that of a line card."""
    lanes, cages = cages_of(model).lanes, defaultdict(list)
    for name, link in cables:
        if cage := cage_named(name):
            cages[cage].append(link)
    return [own for own in cages.values() if len(own) <= max(lanes[link.gbps] for link in own)]


def _is_beyond(port: str, model: Switch) -> bool:
    """Only some names count cages or ports. Others, such as `Ethernet504`, count lanes."""
    if cage := _CAGE.fullmatch(port):
        return int(cage[1]) > cages_of(model).number
    numbers = re.findall("[0-9]{1,9}", port) if _COUNTED.fullmatch(port) else ()
    return any(int(number) > max(model.ports.values()) for number in numbers)
