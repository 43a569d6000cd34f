"""Check a new file's links as a wiring."""

from collections import Counter

from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.fabric.cable_list import CheckedLinks, some, spare_gpus
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.graph import Graph, gpu_rows
from fabricsearch.importing.hosts import Hosts
from fabricsearch.importing.reading import Reading

_USUAL_SHARE = 2 / 3


class NewLinks(CheckedLinks):
    """The checks of any cable list and those of a new one, in the terms of its file."""

    def __init__(self, gpus: int, hosts: Hosts | None, reading: Reading) -> None:
        self._hosts, self._reading, self._campaign = hosts, reading, reading.campaign
        super().__init__(gpus, spare_gpus(reading.campaign) if reading.campaign else gpus)
        if hosts:
            self._if_uncabled = "put `uncabled_gpus: true` in its mapping"

    @property
    def switch_names(self) -> list[str]:
        return list(self._switches)

    def _are_spare(self, missing: list[int], cabled: set[int]) -> bool:
        """A job takes the first servers, and may leave the last GPUs of each."""
        for workload in jobs_of(self._campaign) if self._campaign else ():
            assert self._campaign
            cluster = self._campaign.cluster
            used = gpus_used_per_server(workload, cluster)
            places = (divmod(gpu, cluster.gpus_per_server) for gpu in missing)
            ranks = ((n - workload.first_server) * used + gpu for n, gpu in places if gpu < used)
            if any(0 <= rank < workload.gpus for rank in ranks):
                return False
        return super()._are_spare(missing, cabled)

    def report_uneven(self, graph: Graph) -> None:
        """A plain list is asked only about cables that seem moved, which no count would show."""
        if self._others_have_none or not (uneven := uneven_gpus(graph)):
            return
        each = [f"{self._shown(g)} has {n} where most have {m}" for g, (n, m) in uneven.items()]
        text = f"Some GPUs have another number of cables than the rest: {some(each, '; ')}."
        if self._hosts or not sum(own - usual for own, usual in uneven.values()):
            self._reading.ask(f"{text} Is that meant?", "uncabled_gpus", True)
        else:
            self._reading.notes.append(text)

    def _shown(self, node: int) -> str:
        if not self._hosts or node >= len(self._hosts.names) * self._hosts.gpus:
            return super()._shown(node)
        host, gpu = divmod(node, self._hosts.gpus)
        return f"GPU {gpu} of {shown(self._hosts.names[host])}"


def uneven_gpus(graph: Graph) -> dict[int, tuple[int, int]]:
    """For each GPU that has cables, but not as many as most others: its number and theirs."""
    rows, counts = slice(gpu_rows(graph)), Counter[int]()
    for gpu, links in zip(graph.a[rows].tolist(), graph.links[rows].tolist(), strict=True):
        counts[gpu] += links
    [(usual, times)] = Counter(counts.values()).most_common(1)
    if times < _USUAL_SHARE * len(counts):
        return {}
    return {gpu: (count, usual) for gpu, count in counts.items() if count != usual}
