"""Expert parallelism: the all-to-alls that take tokens to their experts and back.

A router that keeps `top_groups` of its `expert_groups` is taken to visit each kept group once, and
the rest at random among them. DeepSeek-V3's tokens then reach 3.1, 4.0, 5.7 and 6.9 servers of 4,
8, 16 and 32. Where expert-parallel groups lie unevenly on servers, the server that saves least sets
the size for its stage.

A hot expert only moves tokens. Under fair sharing all messages go on until the other experts' have
ended, so what it has beyond those is a second round. It is on the first member of every group.
"""

from math import inf, prod

import numpy as np

from fabricsearch.campaign.workload import Model, Workload
from fabricsearch.simulate.workload.costs import busiest_share
from fabricsearch.simulate.workload.parallelism.base import Parallelism
from fabricsearch.simulate.workload.step import Send, Stretch
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Timing,
    Traffic,
    one_round,
    spaced_groups,
    traffic_between,
)

_NAME = "all_to_all"


class Experts(Parallelism):
    """A layer that has experts has two all-to-alls each time that it is run."""

    def groups(self) -> dict[str, Gpus]:
        """By stage, group and member. As in Megatron-Core, members are `etp` ranks apart."""
        parallel = self.workload.parallel
        return {"ep": spaced_groups(self.grid, parallel.ep, parallel.etp)}

    def collectives(self) -> tuple[Collective, ...]:
        """One all-to-all in every expert group, and then what a hot expert has beyond the rest."""
        groups, workload = self.groups()["ep"], self.workload
        members, size = workload.parallel.ep, self.cluster.gpus_per_server
        has_experts = self.costs.moe_layers.reshape(-1, len(groups)).any(axis=0) & (members > 1)
        usual, busiest = np.zeros((2, len(groups)))
        for stage in np.flatnonzero(has_experts):
            of_server = _least_share(groups[stage] // size)
            usual[stage] = usual_message(workload, of_server)
            busiest[stage] = busiest_message(workload, of_server)
        even_bytes = self.costs.routed_bytes / members
        rounds = one_round(traffic_between(groups, groups, even_bytes * usual))
        if (hot := np.flatnonzero(busiest > usual)).size:
            excess_bytes = even_bytes * (busiest - usual)
            each = (
                self._excess(groups[stage], stage, excess_bytes[stage]) for stage in hot.tolist()
            )
            rounds += one_round(Traffic._make(map(np.concatenate, zip(*each, strict=True))))
        return (Collective(_NAME, "all-to-all", rounds, Timing.IN_PASSES),)

    def in_pass(self, stretches: list[Stretch], chunk: int, backward: bool) -> list[Stretch]:
        """Computation and all-to-alls take turns, but for the share `ep_overlap`."""
        count = 2 * self.costs.runs(backward) * int(self.costs.moe_layers[chunk])
        if not count or self.workload.parallel.ep == 1:
            return stretches
        free, *rest = stretches
        send = Send(_NAME, "all_to_all")
        return [Stretch(free.compute_s / count, send, self.workload.ep_overlap, count), *rest]

    def _excess(self, groups: Gpus, stage: int, size_bytes: float) -> Traffic:
        """A message from each hot GPU of a stage to each other member of its group.

        Under deepep all a group's members in the hot server are hot. Where members relay, a message
        crosses the fabric to the one in its receiver's server that is nearest its sender's rail.
        """
        size, is_deepep = self.cluster.gpus_per_server, self.workload.dispatcher == "deepep"
        server = groups // size
        is_hot = groups == groups[:, :1]
        if is_deepep and _least_share(server) < 1:
            is_hot = server == server[:, :1]
        group, member = np.nonzero(is_hot)
        hot, others = groups[group, member, None], groups[group]
        receivers = _on_rails(hot, others, size) if is_deepep or self.cluster.pxn else others
        senders = np.broadcast_to(hot, others.shape)[others != hot, None]
        stages, sizes = np.full(len(senders), stage, np.int32), np.full(len(senders), size_bytes)
        return Traffic(senders, receivers[others != hot, None], stages, sizes)


def _on_rails(senders: Gpus, receivers: Gpus, size: int) -> Gpus:
    """For each receiver in another server, the one there that most surely has its row's rail.

    GPUs share a rail if the number of rails divides the distance between their places. That
    number is mostly a power of two, so those divisors count first.
    """
    begins = np.diff(receivers // size, prepend=-1) != 0
    shared = np.gcd(receivers - senders, size).astype(np.int64)
    merit = ((shared & -shared) * size + shared) * size + (size - 1 - receivers % size)
    best = np.maximum.reduceat(merit.ravel(), np.flatnonzero(begins))
    place = size - 1 - best[begins.cumsum() - 1].reshape(receivers.shape) % size
    is_near = receivers // size == senders // size
    return np.where(is_near, receivers, receivers // size * size + place).astype(np.int32)


def usual_message(workload: Workload, of_server: float) -> float:
    """As `busiest_message`, for a GPU or a server that has no hot expert."""
    model, imbalance = workload.model, workload.expert_imbalance
    if workload.dispatcher != "deepep" or of_server == 1:
        return 1 - (imbalance - 1) / max(1, model.experts - 1)
    kept = copies_kept(model, of_server)
    if imbalance == 1:
        return kept
    rest = model.with_derived(experts=model.experts - 1, top_k=model.top_k - 1)
    share = of_server * model.experts / rest.experts
    visits = rest.top_k and copies_kept(rest, share) * rest.top_k * share
    return kept + _drawn(workload) * (visits / (model.top_k * of_server) - kept)


def busiest_message(workload: Workload, of_server: float) -> float:
    """The largest message, over one with a copy of a token for each of its evenly chosen experts.

    Each server has the share `of_server` of a group. Under deepep its NICs share the tokens for all
    its experts, so a hot expert adds only those that would otherwise have missed that server.
    """
    model = workload.model
    if workload.dispatcher != "deepep" or of_server == 1:
        return busiest_share(workload, model.experts // workload.parallel.ep)
    kept = copies_kept(model, of_server)
    if workload.expert_imbalance == 1:
        return kept
    copies = model.top_k * of_server
    return kept + _drawn(workload) * (1 - kept * copies) / copies


def _drawn(workload: Workload) -> float:
    """The share of the tokens that take the hot expert for certain. The rest choose evenly."""
    model = workload.model
    return (workload.expert_imbalance - 1) * model.top_k / (model.experts - model.top_k)


def copies_kept(model: Model, share: float) -> float:
    """Of a token's copies for a server with this share of the experts, the part that one replaces.

    The server expects `top_k` x share copies. It gets one if any of the token's experts is there,
    which is no likelier for a router that keeps only some groups. A node limit of m caps that
    chance at m x share.
    """
    chance = min(
        _chance_of_a_visit(model, share, groups=1, kept=1),
        _chance_of_a_visit(model, share, model.expert_groups, min(model.top_groups, model.top_k)),
    )
    return min(chance / share, model.node_limit or inf) / model.top_k


def _chance_of_a_visit(model: Model, share: float, groups: int, kept: int) -> float:
    """That a token goes to any of a run of consecutive experts, which is this share of them all.

    A router keeps the groups that have the best experts. So each kept group is taken to get one of
    the token's visits, and the other visits to fall at random among those groups. The run holds
    some whole groups, and part of one more.
    """
    whole, part = divmod(share * groups, 1)
    size = model.experts / groups
    whole_missed = _missed(whole, groups, kept)
    part_missed = (1 - part) * _missed(part * size, kept * (size - 1), model.top_k - kept)
    return 1 - whole_missed * (1 - kept / (groups - whole) * (1 - part_missed))


def _missed(some: float, total: float, draws: int) -> float:
    """The chance that draws without replacement take none of `some`."""
    return prod(max(0.0, total - some - i) / max(1.0, total - i) for i in range(draws))


def _least_share(servers: Gpus) -> float:
    """The smallest share of a group that one server holds. That server saves the fewest copies."""
    begins = np.flatnonzero(np.diff(servers, prepend=-1))
    return int(np.diff(begins, append=servers.size).min()) / int(servers.shape[1])
