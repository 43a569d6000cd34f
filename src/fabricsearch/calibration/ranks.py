"""Which GPUs of a fabric the ranks of an all-reduce test ran on."""

from collections import Counter
from collections.abc import Mapping

import numpy as np

from fabricsearch.calibration.nccl_tests import AllReduce, Rank
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.simulate.workload.traffic import Gpus

_SMALLEST_BOARD = 4
"""A server of fewer GPUs is a PCIe card or two, of which a machine may hold any number."""
_MOST_CHOICES = 7


class Seating:
    """A test's hosts, on the first servers of the fabric unless its cable list names them."""

    def __init__(
        self, test: AllReduce, cluster: Cluster, domain_gpus: int, machine_gpus: int | None
    ) -> None:
        """NVLink joined each `domain_gpus` GPUs of the test's hosts, in rank order.

        A host of PCIe cards holds several servers, with one card or one NVLink bridge each. Unless
        it is known to have `machine_gpus`, it ends with the last server that has a rank.
        """
        self._test, self._size, server = test, cluster.gpus_per_host, cluster.gpus_per_server
        self._in_server = server // self._size
        self._in_domain, odd = divmod(domain_gpus, self._size)
        if odd or domain_gpus > server:
            raise InputError(
                f"its gpus_per_server must be whole hosts of {self._size} GPUs, and at most the "
                f"cluster's {server}"
            )
        self._ranks: dict[str, list[Rank]] = {}
        for rank in test.ranks:
            self._ranks.setdefault(rank.host, []).append(rank)
        most = max(map(len, self._ranks.values()))
        is_odd = most > server >= _SMALLEST_BOARD and most % server and not machine_gpus
        if self._in_server == 1 and not is_odd:
            cards = max(most, *(rank.device + 1 for rank in test.ranks), machine_gpus or 0)
            self._size = ceil_div(cards, server) * server
        if most > self._size:
            raise InputError(
                f"a host has {most:,} ranks, but cluster.gpus_per_host is {self._size}"
            )
        if machine_gpus not in (None, self._size):
            raise InputError(
                f"its ranks and the cluster's servers need a gpus_per_machine such as {self._size}"
            )
        self._server = server
        self.is_uneven = len(self._ranks) % self._in_domain not in (0, len(self._ranks))
        """Whether its domains differ in size, and nothing says which hosts each has."""
        self._may_be_larger = not machine_gpus and server < max(self._size, _SMALLEST_BOARD)
        slots = range(self._in_domain, self._in_server + 1)
        self._slot = next(hosts for hosts in slots if self._in_server % hosts == 0)
        self._place = {
            host: index // self._in_domain * self._slot + index % self._in_domain
            for index, host in enumerate(self._ranks)
        }

    @property
    def fabric_gpus(self) -> int:
        """Up to the last server that it uses."""
        servers = ceil_div(max(self._place.values()) + 1, self._in_server)
        return servers * self._in_server * self._size

    @property
    def domain_gpus(self) -> int:
        """Of the equal parts of a server, each of which holds one of its NVLink domains."""
        return min(self._slot * self._size, self._server)

    def find_in(self, host_of_gpu: Mapping[int, str], gpus: int) -> None:
        """Move the hosts to where a design of so many `gpus` has them, if it has any such name."""
        places: dict[str, set[int]] = {}
        for gpu, name in host_of_gpu.items():
            places.setdefault(_short(name), set()).add(gpu // self._size)
        listed = {name: min(own) for name, own in places.items() if len(own) == 1}
        missing = [host for host in self._ranks if _short(host) not in listed]
        if len(missing) == len(self._ranks):
            if self._may_be_larger and gpus >= len(missing) * (self._size + self._server):
                raise InputError(
                    "its output does not say how many cards each host has; state the test's "
                    f"gpus_per_machine: {self._size}, or more if it left the last cards out"
                )
            return
        if missing:
            raise InputError(
                f"its design names some of the test's hosts, but not {missing[0][:100]!r}; give "
                "each host the same name in both"
            )
        self._place = {host: listed[_short(host)] for host in self._ranks}
        if len(set(self._place.values())) < len(self._place):
            raise InputError("two of the test's hosts are one host of its design")
        in_servers = Counter(place // self._in_server for place in self._place.values())
        if max(in_servers.values()) <= self._in_domain:
            self._slot, self.is_uneven = self._in_server, False

    def other_cards(self, graph: Graph) -> list[range]:
        """Some that the test may have run on. Raises InputError if they have other speeds.

        CUDA numbers from 0 whichever cards a launcher shows it. One host's slow link is ignored,
        and a card that shares another's NIC has no speed.
        """
        cards = {device for own in self._devices().values() for device in own}
        if not max(cards) + 1 == (count := len(cards)) < self._size:
            return []
        gbps = np.bincount(graph.a, graph.gbps * graph.links, graph.gpus)
        firsts = np.array([*self._place.values()]) * self._size
        by_host = gbps[firsts[:, None] + np.arange(self._size)]
        if len({*by_host.max(axis=0)} - {0}) > 1:
            raise self.unknown_cards("their links differ in speed")
        blocks = [range(end - count, end) for end in range(self._size, count, -count)]
        strides = [range(0, step * count, step) for step in range(2, self._size // count + 1)]
        others = blocks[:_MOST_CHOICES] + strides[: _MOST_CHOICES * (count > 1)]
        return [own for own in others if (by_host == by_host[0])[:, own].all()]

    def unknown_cards(self, why: str) -> InputError:
        """For a test whose fit depends on which cards it had."""
        count = len(self._test.ranks) // len(self._ranks)
        return InputError(
            f"its output does not say which {count} of a host's {self._size} cards ran, and {why}; "
            "run the test on all of them"
        )

    def groups(self, cards: range | None = None) -> Gpus:
        """By group and member. As in NCCL's rings, the members of a domain follow each other.

        With `cards`, those are the only ones that CUDA was shown.
        """
        gpu_of = {
            rank: self._place[host] * self._size + (cards[device] if cards else device)
            for host, devices in self._devices().items()
            for rank, device in zip(self._ranks[host], devices, strict=True)
        }
        domains = dict.fromkeys(gpu // self.domain_gpus for gpu in gpu_of.values())
        turn = {domain: index for index, domain in enumerate(domains)}
        rings = (
            sorted(map(gpu_of.__getitem__, group), key=lambda g: (turn[g // self.domain_gpus], g))
            for group in self._test.groups
        )
        for group in self._test.groups:
            seats = {(rank.host, gpu_of[rank] // self._server) for rank in group}
            if len(seats) > len({rank.host for rank in group}):  # NCCL would join them over PCIe.
                raise InputError(
                    f"a group spans several servers of {self._server} GPUs within one host; check "
                    "cluster.gpus_per_server, or run it with "
                    f"NCCL_TESTS_SPLIT='MOD {len(self._ranks[group[0].host])}'"
                )
        return np.array(list(rings), np.int32)

    def _devices(self) -> dict[str, list[int]]:
        """Each rank's GPU in its host.

        A launcher may hide a rank's other GPUs, so that it says `device 0`. The order of the PCI
        addresses then tells them apart, or failing that the order of the ranks.
        """
        hosts, ranks = self._ranks.items(), self._test.ranks
        order = {bus: index for index, bus in enumerate(sorted({rank.bus for rank in ranks}))}
        by_number = {host: [rank.device for rank in own] for host, own in hosts}
        by_address = {host: [order[rank.bus] for rank in own] for host, own in hosts}
        are_hidden = len({rank.device for rank in ranks}) < len(order)
        for devices in [by_address] * are_hidden + [by_number]:
            if all(len(set(own)) == len(own) and max(own) < self._size for own in devices.values()):
                return devices
        return {host: list(range(len(own))) for host, own in hosts}


def _short(host: str) -> str:
    """nccl-tests prints a name up to its first dot."""
    return host.partition(".")[0].casefold()
