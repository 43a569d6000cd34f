"""What a user's cable list calls the devices and ports of its wiring."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from fabricsearch.campaign.harmless import unguarded
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.cable_list import CheckedLinks, plain_name
from fabricsearch.fabric.cable_rows import cable_rows
from fabricsearch.fabric.canonical import canonical_order
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.design import CableList, Design

_MOST_COLONS = 8


class SiteNames(NamedTuple):
    """Nodes are those of the canonical graph. Whatever the list does not name is missing."""

    switches: dict[int, str]
    hosts: dict[int, str]
    """For a GPU, its host."""
    ports: dict[tuple[int, int, int], list[str]]
    """For a node, its peer and a speed, its ports in the order of the list's links, or blanks."""


class _End(NamedTuple):
    link: tuple[int, int, int]
    device: str
    port: str
    label: str


def site_names(design: Design, campaign: Campaign) -> SiteNames:
    """The names in a design that can be built. Only a cable list that is not literal has any."""
    names = SiteNames({}, {}, defaultdict(list))
    if not isinstance(design, CableList) or design.literal:
        return names
    gpus, server_gpus = campaign.cluster.gpus, campaign.cluster.gpus_per_server
    links, rows = CheckedLinks(gpus, spare_gpus=gpus), list(cable_rows(design.csv, literal=False))
    kept = list(links.read(rows))
    order = canonical_order(compact_of(links.graph(), server_gpus))
    node_of = [*range(gpus), *(gpus + order.argsort()).tolist()]
    ends = []
    for row, link in kept:
        a, b = node_of[link.a], node_of[link.b]
        for node, peer, cells in (
            (a, b, (row.a, link.a_port and row.a_port, row.a_label)),
            (b, a, (row.b, link.b_port and row.b_port, row.b_label)),
        ):
            end = _End((node, peer, link.gbps), *(unguarded(cell.strip()) for cell in cells))
            blanks = [end._replace(port="", label="")] * (link.quantity - 1)
            ends += [end, *blanks]
    colons = _colons_in_hosts([end for end in ends if end.link[0] < gpus], server_gpus)
    spellings: dict[str, str] = {}
    for end in ends:
        node, port = end.link[0], end.port
        if node >= gpus:
            names.switches.setdefault(node, end.device)
            if end.label.startswith(f"{end.device}:"):
                port = unguarded(end.label.removeprefix(f"{end.device}:"))
        else:
            host, port = _host_and_port(end, colons)
            if host:
                names.hosts.setdefault(node, spellings.setdefault(plain_name(host), host))
        names.ports[end.link].append(port)
    return names


def _host_and_port(end: _End, colons: int) -> tuple[str, str]:
    """A GPU's label is `host:port`, and both may have colons. Bare numbers count a GPU's ports."""
    if end.port and end.label.endswith(f":{end.port}") and not end.port.isdigit():
        return end.label.removesuffix(f":{end.port}"), end.port
    *host, port = end.label.split(":", colons + 1)
    if all(host) and host and port:
        return ":".join(host), unguarded(port)
    return "", "" if end.port.isdigit() else end.port


def _colons_in_hosts(ends: list[_End], server_gpus: int) -> int:
    """The fewest with which no host's name is in two servers."""
    for colons in range(_MOST_COLONS):
        servers: dict[str, int] = {}
        hosts = ((_host_and_port(end, colons)[0], end.link[0] // server_gpus) for end in ends)
        if all(not host or servers.setdefault(host, at) == at for host, at in hosts):
            return colons
    return 0


def node_names(generic: Iterable[str], site: SiteNames) -> list[str]:
    """For each node, `gpu0` and so on, or its switch's name."""
    return [site.switches.get(node, name) for node, name in enumerate(generic)]
