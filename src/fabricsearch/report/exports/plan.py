"""What every export is written from: an installation, with hosts' and ports' real names."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import count
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Switch
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.cable_list import plain_port
from fabricsearch.fabric.installation import Installation, Link, Socket
from fabricsearch.fabric.site_names import SiteNames, node_names, site_names
from fabricsearch.fabric.textbook import host_sizes
from fabricsearch.importing.links import uneven_gpus
from fabricsearch.importing.notes import inferred
from fabricsearch.importing.pairing import SWAPS
from fabricsearch.prose.text import listed
from fabricsearch.report.exports.cages import misfit
from fabricsearch.report.exports.options import ExportOptions

_SERVER_NAME, _SERVER_PORT = "server{server}", "gpu{gpu}p{port}"
_PLACEHOLDER = re.compile(r"\{(\w*)(?::0(\d))?\}")
_HOST_OR_PORT = re.compile(r"[A-Za-z0-9][\w./-]{0,63}", re.ASCII)


class End(NamedTuple):
    """Where a cable is plugged in, as LLDP would report it."""

    host: str
    port: str


@dataclass
class ExportPlan:
    """Writers add to `notes` whatever the file's user must know."""

    campaign: Campaign
    candidate: Candidate
    installation: Installation
    options: ExportOptions
    notes: list[str] = field(default_factory=list)
    final: Installation | None = None
    """What the installation grows into, if it is that of one phase."""

    @cached_property
    def names(self) -> list[str]:
        return node_names((each.name for each in self.installation.devices), self._site)

    @cached_property
    def hosts(self) -> list[str]:
        """For each node, its switch's name or its host's."""
        gpus, size = self.campaign.cluster.gpus, self._host_gpus
        template = self.options.server_name or _SERVER_NAME
        names = [_fill(template, server=host, number=host + 1) for host in range(gpus // size)]
        own = {} if self.options.server_name else self._site.hosts
        _check_distinct(names * (not own) + self.names[gpus:], f"The template {template!r}")
        if len(own) < gpus:  # A GPU with no cable is in the host of its server's others.
            named = {gpu // size: host for gpu, host in own.items()}
            names = [named.get(host, name) for host, name in enumerate(names)]
        return [own.get(gpu, names[gpu // size]) for gpu in range(gpus)] + self.names[gpus:]

    @cached_property
    def cables(self) -> list[tuple[Link, End, End]]:
        """Every cable, with both its ends."""
        hosts, ports = self.hosts, self._server_ports() + self._switch_ports()
        if self._site.ports:
            ports = self._with_own_ports(ports)
            self.notes += (x for x in inferred(self.candidate.design) if x.startswith(SWAPS))
        cables = [
            (
                link,
                End(hosts[link.a], ports[link.a][link.a_port - 1]),
                End(hosts[link.b], ports[link.b][link.b_port - 1]),
            )
            for link in self.installation.cables
        ]
        ends = Counter(end for _, *both in cables for end in both)
        if (end := max(ends, key=ends.__getitem__)) and ends[end] > 1:
            raise InputError(
                f"The port {end.port!r} of {end.host!r} would have {ends[end]} cables, since the "
                "list's hosts are larger than those of these NICs. Name the hosts anew with "
                "--server-name, or give a port for each of their GPUs."
            )
        return cables

    @cached_property
    def has_odd_gpus(self) -> bool:
        """Whether a reader would miss some GPUs' cables, unless told that this is meant."""
        gpus = self.installation.devices[: self.campaign.cluster.gpus]
        return not all(gpu.ports for gpu in gpus) or bool(uneven_gpus(self.candidate.wiring.graph))

    @cached_property
    def _site(self) -> SiteNames:
        return site_names(self.candidate.design, self.campaign)

    @cached_property
    def _gpu_ports(self) -> int:
        gpus = self.installation.devices[: self.campaign.cluster.gpus]
        return max(sum(number for _, number in gpu.ports) for gpu in gpus)

    @cached_property
    def _host_gpus(self) -> int:
        """A list of NICs, or the list's own hosts, may be those of a rack's trays."""
        nics, sizes = self.options.nics, host_sizes(self.campaign.cluster.gpus_per_server)
        if not nics:
            own = max(Counter(self._site.hosts.values()).values(), default=sizes[0])
            return sizes[-1] if own <= sizes[-1] else sizes[0]
        if self.options.server_port:
            raise InputError("Give either a list of NICs or a template for ports.")
        if len(nics) not in (wanted := [size * self._gpu_ports for size in sizes]):
            raise InputError(
                f"The list has {len(nics)} NICs, and a host of this wiring has "
                f"{' or '.join(map(str, wanted))} ports, {self._gpu_ports} a GPU. "
                "Name each, GPU by GPU."
            )
        return len(nics) // self._gpu_ports

    def _server_ports(self) -> list[list[str]]:
        most, size = self._gpu_ports, self._host_gpus
        template = self.options.server_port or _SERVER_PORT
        names = [_fill(nic) for nic in self.options.nics] or [
            _fill(template, gpu=index // most, port=index % most, index=index)
            for index in range(size * most)
        ]
        _check_distinct(names, "The list" if self.options.nics else f"The template {template!r}")
        of_gpus = [names[gpu * most : (gpu + 1) * most] for gpu in range(size)]
        return of_gpus * (self.campaign.cluster.gpus // size)

    def _with_own_ports(self, usual: list[list[str]]) -> list[list[str]]:
        """Each port keeps the list's name, unless its device's names cannot be installed."""
        own = {link: iter(ports) for link, ports in self._site.ports.items()}
        found = [[""] * len(ports) for ports in usual]
        plugs: dict[str, list[tuple[int, int, Link]]] = defaultdict(list)
        for link in self.installation.cables:
            for node, port, peer in (link.a, link.a_port, link.b), (link.b, link.b_port, link.a):
                found[node][port - 1] = next(own.get((node, peer, link.gbps), iter(())), "")
                plugs[self.hosts[node]].append((node, port - 1, link))
        named, lost = [list(ports) for ports in usual], defaultdict(list)
        for host, ends in plugs.items():
            cables = [(found[node][at], link) for node, at, link in ends if found[node][at]]
            is_renamed = self.options.nics or self.options.server_port
            if not cables or (is_renamed and ends[0][0] < self.campaign.cluster.gpus):
                continue
            if why := self._unfit(ends[0][0], cables):
                lost[why].append(host)
                continue
            taken = {plain_port(name) for name, _ in cables}
            spare = (name for n in count(1) if (name := f"unnamed{n}") not in taken)
            for node, at, _ in ends:
                named[node][at] = found[node][at] or next(spare)
            if len(cables) < len(ends):
                lost[
                    "have ports with no name in the list, which are called unnamed1 and so on"
                ].append(host)
        for why, hosts in lost.items():
            others = f" and {len(hosts) - 3:,} more" * (len(hosts) > 3)
            self.notes.append(f"{listed([*map(repr, hosts[:3])])}{others} {why}.")
        return named

    def _unfit(self, node: int, cables: list[tuple[str, Link]]) -> str:
        """Why a device cannot have these cables in the ports of these names."""
        if len({plain_port(name) for name, _ in cables}) < len(cables):
            return "get our names for their ports, since the list's are not distinct"
        if node < self.campaign.cluster.gpus:
            return ""
        model = self._models[self.installation.devices[node].parts[0]]
        why = misfit(node, cables, model, self.campaign.hardware.modules)
        return why and f"get our numbering of their ports, since in the list's {why}"

    @cached_property
    def _models(self) -> dict[str, Switch]:
        return {switch.name: switch for switch in self.campaign.hardware.switches}

    def _switch_ports(self) -> list[list[str]]:
        devices, gpus = self.installation.devices, self.campaign.cluster.gpus
        names = [[""] * sum(links for _, links in switch.ports) for switch in devices[gpus:]]
        for a, a_port, b, b_port, *_, a_socket, b_socket, _, _, _ in self.installation.cables:
            names[b - gpus][b_port - 1] = port_name(b_socket)
            if a >= gpus:
                names[a - gpus][a_port - 1] = port_name(a_socket)
        return names


def port_name(socket: Socket) -> str:
    """`swp1`, `swp2` and so on; `swp1s0`, `swp1s1` where a cage splits into slower ports."""
    return f"swp{socket.cage + 1}" + ("" if socket.lane is None else f"s{socket.lane}")


def _fill(template: str, **numbers: int) -> str:
    def number(match: re.Match[str]) -> str:
        return str(numbers.get(match[1], match[0])).zfill(int(match[2] or 0))

    if not _HOST_OR_PORT.fullmatch(name := _PLACEHOLDER.sub(number, template)):
        rule = "Start with a letter or digit, and use up to 64 letters, digits and . _ / -"
        if not numbers:
            raise InputError(f"A NIC is called {name!r}. {rule}.")
        placeholders = ", ".join(f"{{{placeholder}}}" for placeholder in numbers)
        raise InputError(
            f"The template {template!r} gives {name!r}. {rule}, with {placeholders} for numbers."
        )
    return name


def _check_distinct(names: list[str], source: str) -> None:
    [(name, uses)] = Counter(names).most_common(1)
    if uses > 1:
        raise InputError(f"{source} gives the name {name} more than once.")
