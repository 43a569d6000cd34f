"""Why a wiring scores as it does, by the screen. Servers import this, so it loads no kernel.

Nodes are numbered as in the wiring's graph: the GPUs, then the switches.
"""

from typing import Literal

from msgspec import Struct

from fabricsearch.campaign.fields import Routing
from fabricsearch.campaign.hardware import PortPairing
from fabricsearch.simulate.result import ScoredStage, Stage

PhaseName = Literal[
    "all_reduce", "send_forward", "send_backward", "all_to_all", "context", "shards", "plain"
]
Resource = Literal["switch link", "GPU link", "host link", "scale-up link"]


class Bottleneck(Struct, frozen=True):
    """What limits a phase: the busiest resource, or if flows collide the busiest switch link."""

    phase: PhaseName
    phase_s: float
    """The phase's time on the slowest stage: the whole all-reduce, or one of the others."""
    kind: Resource
    ends: tuple[int, ...]
    """A link's two nodes in the direction of the load, or the GPU of a host or scale-up link."""
    gbps: int
    equals: int
    """Resources of its kind that are as busy, itself included."""
    collisions: float
    """How many times longer the phase takes because hashed flows collide. 1 if they are sprayed."""


class SwitchFailure(Struct, frozen=True):
    """One switch down. `slowdown` is failed over healthy time, or None if GPUs are cut off."""

    switch: int
    slowdown: float | None
    gpus_cut_off: int = 0


class StepParts(Struct, frozen=True):
    """A step's time in parts that add up to it. Communication counts what the fabric exposes."""

    compute_s: float
    """On the busiest stage."""
    bubble_s: float
    """The pipeline's."""
    expert_s: float
    pipeline_s: float
    data_s: float
    """Gradients and weights. If they cross the fabric, it has their time within servers too."""
    context_s: float
    within_servers_s: float
    """What else the scale-up links add, even on an infinitely fast fabric."""
    plain_s: float = 0.0
    """Of a workload that is plain traffic."""
    neighbours_s: float = 0.0
    """What the other tenants of its mix add."""


class WorkloadExplanation(Struct, frozen=True):
    """One workload, on packed servers."""

    step_s: float
    parts: StepParts
    bottlenecks: list[Bottleneck]
    worst_failures: list[SwitchFailure]
    """Some that cut most GPUs off, then unlike ones that cut none off, the worst first."""


class RoutingNeeds(Struct, frozen=True):
    """What the scores assume of the routing, with every switch up and in any placement."""

    scale_up_hops: bool
    """Some traffic between servers is relayed by another GPU of one of them."""
    non_minimal_paths: bool
    """Some pair of ports is used although the two GPUs have a nearer pair."""
    gpu_forwarding: bool
    longest_route: int
    """In links, scale-up hops included."""
    lossless_classes: int
    """So many keep the shortest paths between all leaves from deadlock."""
    port_pairing: PortPairing | None = None
    """None if no GPU has a second port."""


class Explanation(Struct, frozen=True):
    """The breakdown of a wiring's screen scores."""

    workloads: dict[str, WorkloadExplanation]
    routing: RoutingNeeds
    failures_by: Stage = "screen"
    """The stage whose slowdowns the workloads' worst failures have."""
    earlier_phases: tuple["Explanation", ...] = ()
    """Of a growing cluster, each with its own graph's nodes. The rest is the last phase's."""


class JobInOutage(Struct, frozen=True):
    """One workload or tenant, on packed servers."""

    healthy_s: float
    step_s: float | None
    """None if it cannot run: some of its GPUs are cut off, or a message has no route."""
    gpus_cut_off: int
    """Of its own."""
    must_restart: bool
    """Whether the outage stops it if it is running, as a lost port does without failover."""


class Outage(Struct, frozen=True, kw_only=True):
    """A wiring in its last phase, with some of its links down."""

    key: str
    stage: ScoredStage
    down: list[str] = []
    """As it was named."""
    switches: list[str] = []
    """Those that this stands for."""
    links: int
    """How many are down, with those of the switches."""
    gpus_cut_off: int
    """Those of the servers without which the rest still reach all that they did."""
    cut_off: list[tuple[int, int]]
    """The first and the last GPU of each run of them."""
    slowdown: float | None
    """The weighted mean over the jobs, or None if one cannot run."""
    workloads: dict[str, JobInOutage]


class WorstPairs(Struct, frozen=True):
    """Of all `pairs` of switches, so many were `tried`."""

    tried: int
    pairs: int
    worst: list[Outage]
    """The one that cuts most GPUs off, and the slowest that cuts none off, as far as any does."""


class LinksDown(Struct, frozen=True):
    """A share of some links down at random, on packed servers."""

    share: float
    step_times_s: list[float | None]
    """For each draw; None if the job would stop."""


class Stress(Struct, frozen=True):
    """Screen step times, over all workloads, under conditions that the search did not see."""

    step_time_s: float
    resilience: float
    packed_s: float
    scattered_s: list[float | None]
    """The screen's draw, then others. None if a job has no route."""
    other_routing: Routing
    other_routing_step_time_s: float
    other_routing_resilience: float
    links_down: list[LinksDown]
    trunks_down: list[LinksDown]
    """Of the links between switches alone, if there are any."""
    drained_s: list[float | None] = []
    """With hosts out of use: a draw of the screen's, then others. None if a job has no route."""
