"""Check a new file's links as a wiring."""

from collections import Counter

import numpy as np

from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.cable_list import NOTHING, CheckedLinks, Link, some, spare_gpus
from fabricsearch.fabric.cable_rows import Row, shown
from fabricsearch.fabric.graph import Graph, gpu_rows, graph_of_links
from fabricsearch.importing.cable_evidence import UNNAMED, uneven_gpus, unproven_switches
from fabricsearch.importing.hosts import Hosts
from fabricsearch.importing.speeds import UNSTATED

LACKING = "GPUs that lack a cable are scored without it"

_MAPPING = "in a mapping, the file NAME.mapping.yaml"
_MOST_STRAYS = 8
"""A plain list has no free ports, so a word that more GPUs are joined to is a switch."""
_ONE_IN = 16
"""So many GPUs of a plain list may each lack a cable, as in a fabric that has been in use."""


class NewLinks(CheckedLinks):
    """The checks of any cable list and those of a new one, in the terms of its file."""

    def __init__(
        self, campaign: Campaign, hosts: Hosts | None, odd_ports: dict[str, str], is_plain: bool
    ) -> None:
        super().__init__(campaign.cluster.gpus, spare_gpus(campaign))
        self._hosts, self._odd_ports, self._is_plain = hosts, odd_ports, is_plain
        self._campaign = campaign
        self.notes: list[str] = []
        """What `graph` found odd, and let pass."""
        self._mentioned: set[str] = set()
        """The devices that are said to have no cable."""
        if not is_plain:
            self._if_uncabled = f"put `uncabled_gpus: true` {_MAPPING}"
            self._if_doubtful = (
                "add a lost row. If it is a switch and its cables are meant, give "
                f"`switches: {{names}}` {_MAPPING}. If it is no part of the fabric, give "
                "`ignore: {names}`"
            )

    def _add(self, row: Row) -> Link | None:
        if row.b == NOTHING:
            self._mentioned.add(self._name(row.a))
        return super()._add(row)

    def _are_spare(self, missing: list[int], cabled: set[int]) -> bool:
        """A job takes the first servers, and may leave the last GPUs of each."""
        cluster = self._campaign.cluster
        places = [divmod(gpu, cluster.gpus_per_server) for gpu in missing]
        for workload in self._campaign.workloads:
            used = gpus_used_per_server(workload, cluster)
            if any(gpu < used and server * used + gpu < workload.gpus for server, gpu in places):
                return False
        return super()._are_spare(missing, cabled)

    def _gpu_problems(self, graph: Graph) -> list[str]:
        problems = super()._gpu_problems(graph)
        if problems or self._others_have_none or not (uneven := uneven_gpus(graph)):
            return problems
        if self._is_as_exported() and not self._hosts:
            return []
        each = [f"{self._shown(g)} has {n} where most have {m}" for g, (n, m) in uneven.items()]
        are_few = len(uneven) <= max(self._gpus // _ONE_IN, 1)
        if self._is_plain and are_few and all(own < usual for own, usual in uneven.values()):
            self.notes = [f"{LACKING}: {some(each, '; ')}."]
            return []
        return [
            f"some GPUs have another number of cables than the rest: {some(each, '; ')}. Mend the "
            f"rows. If that is meant, {self._if_uncabled.format(gpu='gpu*')}"
        ]

    def _switch_problems(self, graph: Graph) -> list[str]:
        if (problems := super()._switch_problems(graph)) or self._is_as_exported():
            return problems
        names = list(self._switches)
        by_ports = {
            self._gpus + at: why
            for at, name in enumerate(names)
            if (why := self._odd_ports.get(name))
        }
        if UNSTATED in graph.gbps:
            graph = graph._replace(gbps=graph.gbps * 0)
        by_names, by_pattern = unproven_switches(graph, names, self._mentioned)
        if by_pattern and any(link.quantity > 1 for link in self._links):
            # A quantity is stated, so only the rows themselves can show that one is lost.
            rows = graph_of_links(
                self._gpus, *np.array([(*link[1:3], 0) for link in self._links], np.int32).T
            )
            by_rows = unproven_switches(rows, names, self._mentioned)[1]
            by_pattern = {node: why for node, why in by_pattern.items() if node in by_rows}
        if self._is_plain:
            gpus = Counter(graph.b[: gpu_rows(graph)].tolist())
            by_names = {
                node: why
                for node, why in by_names.items()
                if why != UNNAMED
                or gpus[node] <= _MOST_STRAYS
                or not names[node - self._gpus].isalpha()
            }
        return next(filter(None, map(self._unless_known, (by_ports | by_names, by_pattern))), [])

    def _shown(self, node: int) -> str:
        if not self._hosts or node >= len(self._hosts.names) * self._hosts.gpus:
            return super()._shown(node)
        host, gpu = divmod(node, self._hosts.gpus)
        return f"GPU {gpu} of {shown(self._hosts.names[host])}"
