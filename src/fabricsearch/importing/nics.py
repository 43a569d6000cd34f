"""Which GPU each of a host's ports serves."""

import re
from collections import Counter

from fabricsearch.fabric.cable_list import GPU, NOTHING, plain_name, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.graph import Graph, graph_of_links
from fabricsearch.importing.mapping import Mapping, OtherNics
from fabricsearch.importing.names import family, groups, natural
from fabricsearch.importing.ranks import CONTRADICTED, Numbering, Plugs, Port
from fabricsearch.importing.reading import Reading

_BUS_ADDRESS = re.compile(r"(?:pcie?[\W_]*)?((?:(?:[0-9a-f]{1,8}[:._-]){1,3}|0x)[0-9a-f]{1,2})")
_QUESTION = (
    "Which port or ports does each GPU have, in the GPUs' order? Write `none` for a GPU without. "
    "Ports that are not listed, such as those for storage, are left out."
)

Nics = list[list[str]]
"""For each GPU of a host, its ports."""


def mapped_nics(hosts: Plugs, mapping: Mapping) -> Nics:
    nics = mapping.gpu_ports()
    for port, times in Counter(port for ports in nics for port in ports).items():
        if times > 1 or not any(port in own for own in hosts.values()):
            problem = "is there twice" if times > 1 else "is on no host"
            raise refusal(f"the port {shown(port)} of the mapping's nics {problem}")
    return nics


def mapped_other_nics(hosts: Plugs, size: int, mapping: Mapping) -> dict[str, Nics]:
    """By host, for those that the mapping gives their own."""
    found: dict[str, Nics] = {}
    for entry in mapping.other_nics:
        names = [*map(plain_name, entry.hosts)]
        if unknown := [name for name in names if name not in hosts]:
            raise refusal(f"{shown(unknown[0])} of the mapping's other_nics is no host")
        if len(entry.nics) != size:
            raise refusal(f"other_nics has {len(entry.nics)} GPUs' ports, and a host has {size}")
        own = mapped_nics({name: hosts[name] for name in names}, Mapping(nics=entry.nics))
        found |= dict.fromkeys(names, own)
    return found


def renumbered(hosts: Plugs, mapping: Mapping) -> dict[str, dict[str, str]]:
    """The hosts that have as many ports as most, under names that leave some GPU short.

    Each has its own port in the place of each usual one, by the order of their names.
    """
    usual = hosts[groups(hosts, lambda host: frozenset(hosts[host]))[0][0]] if hosts else {}
    if mapping.uncabled_gpus or all(map(GPU.search, usual)):  # A name that is missing is meant.
        return {}
    nics = mapping.gpu_ports() or [[port] for port in usual]
    return {
        host: dict(zip(sorted(usual, key=natural), sorted(own, key=natural), strict=True))
        for host, own in hosts.items()
        if len(own) == len(usual) and "" not in own
        if any(len(own.keys() & ports) < len(usual.keys() & ports) for ports in nics)
    }


def ask_about_renumbered(
    places: dict[str, dict[str, str]], nics: Nics, reading: Reading
) -> dict[str, Nics]:
    """Propose that each of the `renumbered` hosts has the usual `nics`, in its own names."""
    found = {
        host: [[own[port] for port in ports if port in own] for ports in nics]
        for host, own in places.items()
    }
    if found:
        kinds = groups(found, lambda host: str(found[host]))
        entries = (OtherNics(tuple(kind), tuple(_entries(found[kind[0]]))) for kind in kinds)
        reading.ask(
            f"Some hosts' ports have other names than the rest's: {some([*map(shown, found)])}. "
            f"{_QUESTION}",
            "other_nics",
            [*reading.mapping.other_nics, *entries],
        )
    return found


def ask_about_stated(title: str, gpus: dict[Port, int], size: int, reading: Reading) -> None:
    """Propose a column's `gpus` in place of the mapping's. If hosts differ, no `nics` give them."""
    pairs = {(port, gpu) for (_, port), gpu in gpus.items()}
    nics = [sorted((port for port, gpu in pairs if gpu == at), key=natural) for at in range(size)]
    are_alike = len(pairs) == len(dict(pairs)) and not reading.mapping.other_nics
    text = CONTRADICTED.format(shown(title), "nics")
    reading.ask(text, "nics", _entries(nics) if are_alike else [])
    reading.settle("other_nics", [])


def likely_nics(
    hosts: Plugs, plugs: Plugs, size: int, columns: list[Numbering], reading: Reading
) -> tuple[Nics, list[str]]:
    """Guess which of a host's ports serve each GPU.

    Also returns the ports whose order only `check_order` can show not to matter.
    """
    ports = sorted({port for own in hosts.values() for port in own}, key=natural)
    if "" in ports:
        raise refusal(
            "some of the hosts' cables have no port, so their GPU is not known. Give every host's "
            "port, in a column that is called Port or is among a mapping's `columns`, or name "
            "the GPUs by rank: gpu0, gpu1 and so on"
        )
    named = _named_gpus(ports, size)
    nics = [[port for port in named if named[port] == gpu] for gpu in range(size)]
    if len(named) == len(ports) == sum(map(len, nics)) and nics[0]:
        reading.settle("nics", _entries(nics))
        return nics, []
    if is_by_name := all(nics):
        is_decided = not _may_be_the_fabric_s(hosts, named, size)
    else:
        nics, is_decided = _paired(hosts, plugs, ports, size)
        is_decided &= all(named.get(port, at) == at for at in range(size) for port in nics[at])
    for column in columns:
        if not column.host_order() and (gpus := column.gpus(size)):
            by_port = {port: gpu for (_, port), gpu in gpus.items()}
            if any(by_port[port] != gpu for (_, port), gpu in gpus.items()):
                reading.ask(
                    f"The column {shown(column.title)} may give each port's GPU, and differs "
                    "between hosts. If so, name it as `gpu` under `columns`, and remove `nics`.",
                    "skip_columns",
                    [column.title],
                )
    is_one_each = len(ports) == size and reading.campaign
    are_alike = reading.campaign and not is_by_name and _are_alike(hosts, len(ports), size)
    if is_decided and (is_one_each or are_alike):
        reading.settle("nics", _entries(nics))
        return nics, [port for [port] in nics] if is_one_each else []
    listed = some([*map(shown, ports)])
    have = f"{size} GPUs and " * bool(reading.campaign)
    answer = _entries(nics) if is_decided else []
    reading.ask(f"Hosts have {have}{len(ports)} ports ({listed}). {_QUESTION}", "nics", answer)
    return nics, []


def _named_gpus(ports: list[str], size: int) -> dict[str, int]:
    """Give each port that names a GPU the place of that in its host. Names may count from 1."""
    said = {port: int(gpu[1]) for port in ports if (gpu := GPU.search(port))}
    first = int(size in said.values())
    return {port: gpu - first for port, gpu in said.items()}


def _may_be_the_fabric_s(hosts: Plugs, named: dict[str, int], size: int) -> bool:
    """Say whether ports that name no GPU are cabled like the rest, and as many for each GPU."""
    kinds = {port: (family(to), gbps) for own in hosts.values() for port, (to, gbps) in own.items()}
    usual = {kinds[port] for port in named}
    alike = sum(kind in usual for port, kind in kinds.items() if port not in named)
    return alike > 0 and not alike % size


def _are_alike(hosts: Plugs, ports: int, size: int) -> bool:
    """Whether every pairing is the same, since all of a host's cables are."""
    are_same = (len(own) == ports and len(set(own.values())) == 1 for own in hosts.values())
    return not ports % size and all(are_same)


def check_order(ports: list[str], graph: Graph, server_gpus: int, reading: Reading) -> None:
    """Ask unless every order of a host's ports, of which each GPU has one, gives the same key.

    Swapping the first two and rotating all generate every order.
    """
    size = len(ports)
    a, b, gbps = (column.repeat(graph.links) for column in graph[2:5])
    is_gpu, place = a < graph.gpus, a % size
    orders = place, place ^ (place < 2), (place + 1) % size
    graphs = (graph_of_links(graph.gpus, a + is_gpu * (each - place), b, gbps) for each in orders)
    if size > 1 and len({canonical_wiring(compact_of(g, server_gpus)).key for g in graphs}) > 1:
        doubt = "The order of a host's ports changes the wiring, and their names may not give it."
        reading.ask(f"{doubt} {_QUESTION}", "nics", ports)


def _entries(nics: Nics) -> list[str | tuple[str, ...]]:
    return [ports[0] if len(ports) == 1 else tuple(ports) or NOTHING for ports in nics]


def _paired(hosts: Plugs, plugs: Plugs, ports: list[str], size: int) -> tuple[Nics, bool]:
    """Give each GPU neighbouring ports, or ports that are dealt round, whichever is likelier.

    The fabric's ports are the many that have one speed and go to one kind of switch. A GPU's own
    go to different leaves, or share a number that no other GPU's have, as `a3` and `b3` do, or go
    to leaves that have different switches above them.

    It also says whether the file decides which ports are the fabric's. If some are left over,
    any of them may be.
    """
    peers = {port: plug for own in hosts.values() for port, plug in own.items()}
    usual = groups(ports, lambda port: (family(peers[port][0]), peers[port][1]))[0]
    ports = ports if len(usual) % size else usual
    if all(map(_bus_address, ports)):
        ports = sorted(ports, key=_bus_address)
    each = max(len(ports) // size, 1)
    in_turn = [ports[gpu * each : (gpu + 1) * each] for gpu in range(size)]
    dealt = [ports[gpu::size] for gpu in range(size)] if len(ports) == each * size else in_turn

    def above(port: str) -> frozenset[str]:
        return frozenset(peer for peer, _ in plugs[peers[port][0]].values() if peer not in hosts)

    def evidence(nics: Nics) -> tuple[int, bool, int]:
        leaves = sum(len({peers[port][0] for port in own}) for own in nics)
        return leaves, _share_a_number(nics), sum(len(set(map(above, own))) for own in nics)

    return max(in_turn, dealt, key=evidence), len(ports) <= each * size


def _share_a_number(nics: Nics) -> bool:
    """Say whether one of the numbers in the ports' names, counted from the last, tells the GPU."""
    numbers = [[natural(port)[-2::-2] for port in own] for own in nics]
    for place in range(min(len(each) for own in numbers for each in own)):
        found = [{each[place] for each in own} for own in numbers]
        if sum(map(len, found)) == len(set().union(*found)) == len(nics):
            return True
    return False


def _bus_address(port: str) -> list[int]:
    """The numbers of a name such as `pci@0000:4b:00.0`, and none for any other."""
    found = _BUS_ADDRESS.fullmatch(port)
    return [int(each, 16) for each in re.split("[:._-]", found[1])] if found else []
