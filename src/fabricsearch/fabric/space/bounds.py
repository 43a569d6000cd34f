"""Sound lower bounds on what a genome's wiring needs, without building it."""

from collections.abc import Sequence
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Upper
from fabricsearch.fabric.pricing.floors import price_floor
from fabricsearch.fabric.shape import stretches, tier_sizes


class Bound(NamedTuple):
    """No wiring of the genome has less of any of these."""

    cost: float
    watts: float
    switches: int
    order: float = 0


class _Rate(NamedTuple):
    cost: float
    watts: float
    order: float


class Bounds:
    """Charges each link the least that any cable, switch port and NIC port of its speed takes."""

    def __init__(self, campaign: Campaign) -> None:
        self._gpus = campaign.cluster.gpus
        self._limits = campaign.limits
        self._price_per_watt, hardware = campaign.price_per_watt, price_floor(campaign.hardware)
        speeds = {cable.gbps for cable in hardware.cables}
        self._cable = {
            gbps: self._least([(c.price, c.watts, 1) for c in hardware.cables if c.gbps == gbps])
            for gbps in speeds
        }
        self._switch_port = {
            gbps: self._least([(m.price, m.watts, m.ports.get(gbps, 0)) for m in hardware.switches])
            for gbps in speeds
        }
        self._switch = self._least([(m.price, m.watts, 1) for m in hardware.switches])
        self._nic = self._least([(n.price, n.watts, 1) for n in hardware.nics])
        most = self._limits
        self.limited = any((most.max_cost, most.max_order, most.max_watts, most.max_switches))

    def _least(self, parts: list[tuple[float, float, int]]) -> _Rate:
        """The least cost and power a port, among parts given as (price, watts, ports)."""
        shares = [((p + w * self._price_per_watt) / n, w / n, p / n) for p, w, n in parts if n]
        return _Rate(*map(min, zip(*(shares or [(0, 0, 0)]), strict=True)))

    def bound(self, tiers: Sequence[Attached | Upper]) -> Bound:
        """The bound from the tiers alone. Side links can only add to it."""
        sizes = tier_sizes(tiers, self._gpus)
        # The switches that surely have a link: an upper tier's last pod may have idle ones.
        linked: list[int] = []
        parts = [(self._gpus, self._nic)]
        ports = []
        for tier, size in zip(tiers, sizes, strict=True):
            if isinstance(tier, Attached):
                links, ends = self._gpus * tier.copies, 1
                linked.append(size)
            else:
                parent, ends = sizes[tier.parent], 2
                links = parent * tier.uplinks
                pod = tier.pod_size or parent
                each = min(tier.switches, pod // (tier.planes * tier.plane_stride) * tier.uplinks)
                full_pods = sum(len(own) // pod for own in stretches(tier.restarts, parent))
                linked.append(full_pods * tier.planes * each)
            parts.append((links, self._cable[tier.gbps]))
            ports.append((links * ends, self._switch_port[tier.gbps]))
        cost, watts, *order = (
            _total(parts, field) + max(_total(ports, field), sum(linked) * self._switch[field])
            for field in range(3 if self._limits.max_order else 2)
        )
        return Bound(cost, watts, sum(linked), *order)

    def broken_limit(self, tiers: Sequence[Attached | Upper]) -> str | None:
        """The name of a limit that any genome with these tiers is sure to break."""
        limits, bound = self._limits, self.bound(tiers)
        for name, most, least in (
            ("max_switches", limits.max_switches, bound.switches),
            ("max_cost", limits.max_cost, bound.cost),
            ("max_order", limits.max_order, bound.order),
            ("max_watts", limits.max_watts, bound.watts),
        ):
            if most is not None and least > most * (1 + 1e-6):
                return name
        return None


def _total(parts: list[tuple[int, _Rate]], field: int) -> float:
    return sum(count * rate[field] for count, rate in parts)
