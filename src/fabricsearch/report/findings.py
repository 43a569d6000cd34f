"""Put the simulator's account of one wiring into words and tables."""

import string
from statistics import fmean

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.tenants import with_tenants
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.simulate.explanation import (
    Bottleneck,
    Explanation,
    LinksDown,
    PhaseName,
    RoutingNeeds,
    StepParts,
    Stress,
)
from fabricsearch.simulate.scores import over_workloads
from fabricsearch.simulate.survival import fails_over, why_ports_stop

FAILURES_SHOWN = 3
STEP_PARTS = (
    "Compute",
    "Bubble",
    "Expert traffic",
    "Pipeline traffic",
    "Gradient traffic",
    "Context traffic",
    "Traffic within servers",
    "Plain traffic",
    "Other tenants",
)
"""The fields of `StepParts`, in order."""

_PHASES: dict[PhaseName, str] = {
    "all_reduce": "all-reduce",
    "send_forward": "forward send",
    "send_backward": "backward send",
    "all_to_all": "all-to-all",
    "context": "lap of keys and values",
    "shards": "a layer's sharded weights",
    "plain": "traffic",
}
_ROUTING = {"ecmp": "ECMP", "spray": "spraying"}
_PORT_PAIRING = {
    "position": "Each port of a GPU talks to the same port of its peer, as in stock NCCL, so cable "
    "every GPU's ports in the order that the exports give.",
    "best": "The library must pair two GPUs' ports for the shortest paths. Stock NCCL pairs them "
    "by position, which may be slower.",
}
_NIC_FAILOVER = {
    "port": (
        "Some traffic leaves its server through the NIC of another GPU, as with NCCL's PXN.",
        "A GPU with a second port must move its traffic there, which NCCL does only for ports "
        "merged into one NIC, with NCCL_IB_RESILIENCY_PORT_FAILOVER=1. A GPU with no other port "
        "is lost, and its server with it.",
    ),
    "server": (
        "Some traffic between servers takes a scale-up hop to another GPU's NIC, so the "
        "collective library must relay it.",
        "A GPU with no port left must send through another GPU of its server, which stock NCCL "
        "cannot do.",
    ),
}


def breakdown_section(explanation: Explanation) -> Section:
    """The parts of each workload's step."""
    workloads = explanation.workloads.values()
    times_s = zip(*(msgspec.structs.astuple(w.parts) for w in workloads), strict=True)
    named = zip(part_names(explanation), times_s, strict=False)
    rows = [[part, *map(text.seconds, part_s)] for part, part_s in named]
    total = ["Step", *(text.seconds(workload.step_s) for workload in workloads)]
    return Section(
        "Where the time goes",
        [
            "By the screen, on packed servers. Traffic counts only where computation does not hide "
            "it. Other traffic than gradients counts only where it outlasts that within servers."
        ],
        Table(["Part", *explanation.workloads], rows, total=total),
    )


def part_names(explanation: Explanation) -> tuple[str, ...]:
    """`STEP_PARTS`, of which the last two are listed only as far as some job has them."""
    parts = [workload.parts for workload in explanation.workloads.values()]
    if any(each.neighbours_s for each in parts):
        return STEP_PARTS
    return STEP_PARTS[: -1 if any(each.plain_s for each in parts) else -2]


def step_shares(parts: StepParts) -> list[float]:
    """Each part's share of the step's bar. One that saves time has none."""
    times_s = [max(0.0, time_s) for time_s in msgspec.structs.astuple(parts)]
    return [time_s / sum(times_s) for time_s in times_s]


def bottleneck_section(explanation: Explanation, names: list[str]) -> Section:
    """What limits each phase of traffic."""
    rows = [
        [
            f"{name}: {_PHASES[limit.phase]}",
            _resource(limit, names),
            text.seconds(limit.phase_s),
            f"{limit.collisions:.2f}x",
        ]
        for name, workload in explanation.workloads.items()
        for limit in workload.bottlenecks
    ]
    sentence = "The busiest link in each phase, and how much longer hash collisions make it take."
    return Section(
        "Bottlenecks",
        [sentence if rows else "No traffic leaves a server."],
        Table(["Phase", "Busiest link", "Time", "Collisions"], rows, words=(0, 1)),
    )


def _resource(limit: Bottleneck, names: list[str]) -> str:
    ends = " to ".join(names[node] for node in limit.ends)
    kind = "" if len(limit.ends) == 2 else f" {limit.kind}"
    others = f", and {limit.equals - 1:,} more" if limit.equals > 1 else ""
    return f"{ends}{kind} ({limit.gbps}G){others}"


def failure_section(
    explanation: Explanation, names: list[list[str]], campaign: Campaign
) -> Section:
    """The switches whose loss hurts most, and how they add up to the wiring's one figure.

    `names` has each phase's nodes.
    """
    phases = *explanation.earlier_phases, explanation
    rows = [
        [switch + f", in phase {number}" * (len(phases) > 1), *rest]
        for number, (phase, own) in enumerate(zip(phases, names, strict=True), 1)
        for switch, *rest in _failure_rows(phase, own)
    ]
    jobs = map(with_tenants, phase_campaigns(campaign) or [campaign])
    mean = max(filter(None, map(_mean_slowdown, phases, jobs)), default=None)
    failures = (each for p in phases for w in p.workloads.values() for each in w.worst_failures)
    total, cut_off = None, max((failure.gpus_cut_off for failure in failures), default=0)
    sentences = [
        "The screen fails every switch in turn, and these slowdowns are the final stage's for its "
        "suspects. Like cases are shown once."
    ]
    if mean or cut_off:
        is_mean = len(explanation.workloads) > 1 and bool(mean)
        total = [
            "Worst switch down",
            "weighted mean" * is_mean,
            text.harm(mean, cut_off),
        ]
        sentences.append(
            "The last row is the wiring's one figure"
            + ": its slowdown is the mean of each workload's worst, weighted as step time is"
            * is_mean
            + ", in its worst phase" * (len(phases) > 1)
            + ". It is the final stage's. Screen and fine scores estimate it."
        )
    if not fails_over(campaign):
        sentences.append(
            f"These slowdowns need a library that fails over. {why_ports_stop(campaign)}, and any "
            "of these failures is taken to stop the job."
        )
    table = Table(["Switch down", "Workload", "Effect"], rows, (0, 1), total)
    return Section("Worst failures", sentences, table)


def _failure_rows(explanation: Explanation, names: list[str]) -> list[list[str]]:
    rows: dict[tuple[str, ...], list[str]] = {}
    for name, workload in explanation.workloads.items():
        losses = [each for each in workload.worst_failures if each.slowdown is None]
        slowdowns = workload.worst_failures[len(losses) :]
        for failure in losses[:FAILURES_SHOWN] + slowdowns[:FAILURES_SHOWN]:
            switch, harmed = names[failure.switch], "all" if failure.slowdown is None else name
            harm = text.harm(failure.slowdown, failure.gpus_cut_off)
            rows.setdefault((switch.rstrip(string.digits), harmed, harm), [switch, harmed, harm])
    return list(rows.values())


def _mean_slowdown(explanation: Explanation, campaign: Campaign) -> float | None:
    worst = [
        max((failure.slowdown or 0 for failure in workload.worst_failures), default=0)
        for workload in explanation.workloads.values()
    ]
    return over_workloads(campaign, (each or 1 for each in worst)) if any(worst) else None


def needs_in_any_phase(explanation: Explanation) -> RoutingNeeds:
    """The most that any phase needs of the routing."""
    phases = (
        msgspec.structs.astuple(p.routing) for p in (explanation, *explanation.earlier_phases)
    )
    return RoutingNeeds(*(max(filter(None, n), default=n[0]) for n in zip(*phases, strict=True)))


def routing_section(needs: RoutingNeeds, campaign: Campaign) -> Section:
    """What the switches and the collective library must do for the scores to hold."""
    sentences = [
        f"The scores assume {_ROUTING[campaign.routing]} over shortest paths between the two "
        f"ports. The longest route has {text.count(needs.longest_route, 'link')}"
        f"{', counting any hops within servers' * needs.scale_up_hops}."
    ]
    if needs.non_minimal_paths:
        sentences.append(
            "Hosts must use all their ports, even where one pair is nearer than another."
        )
    if needs.port_pairing:
        sentences.append(_PORT_PAIRING[needs.port_pairing])
    relays, failover = _NIC_FAILOVER[campaign.cluster.nic_failover]
    if needs.scale_up_hops:
        sentences.append(relays)
    sentences.append(
        "One lossless class is enough: with every switch up, its routes cannot deadlock."
        if needs.lossless_classes == 1
        else f"To be safe from deadlock it needs {needs.lossless_classes} lossless classes (PFC "
        "priorities or virtual lanes), or a lossy transport. A packet must move to the next class "
        "at each switch where its route turns from down to up."
    )
    if needs.gpu_forwarding:
        sentences.append("GPUs must forward other GPUs' traffic between their own NIC ports.")
    sentences.append(
        f"When a switch fails, routes must go around it. {failover} A detour that runs out of "
        "lossless classes must finish in a lossy queue."
    )
    return Section("Routing that it needs", sentences)


def stress_section(stress: Stress, has_phases: bool = False) -> Section:
    """Step times under conditions that the search did not see."""
    packed_s, other = stress.packed_s, _ROUTING[stress.other_routing]
    rows = [_stress_row("Packed servers, all links up", [packed_s], packed_s)]
    if stress.scattered_s:
        rows.append(_draws_row("Scattered servers", stress.scattered_s, packed_s))
    if stress.drained_s:
        rows.append(_draws_row("Hosts out of use", stress.drained_s, packed_s))
    rows += [_links_down_row("links", down, packed_s) for down in stress.links_down]
    rows += [_links_down_row("links between switches", d, packed_s) for d in stress.trunks_down]
    switched_s = stress.other_routing_step_time_s
    return Section(
        "Under stress",
        [
            f"By the screen{', in the last phase' * has_phases}. "
            f"With {other} instead, its step time would go from "
            f"{text.seconds(stress.step_time_s)} to {text.seconds(switched_s)} "
            f"({text.change(switched_s, stress.step_time_s)}), and its resilience from "
            f"{stress.resilience:.3f} to {stress.other_routing_resilience:.3f}."
        ],
        Table(["Case", "Mean step", "Slowest draw", "Its change"], rows),
    )


def _links_down_row(links: str, down: LinksDown, packed_s: float) -> list[str]:
    return _draws_row(f"{down.share:.0%} of {links} down", down.step_times_s, packed_s)


def _draws_row(what: str, draws_s: list[float | None], packed_s: float) -> list[str]:
    times_s = [time_s for time_s in draws_s if time_s is not None]
    case = f"{what}, {text.count(len(draws_s), 'draw')}"
    if cut := len(draws_s) - len(times_s):
        return [case, text.MISSING, text.MISSING, f"the job stops in {cut}"]
    return _stress_row(case, times_s, packed_s)


def _stress_row(case: str, times_s: list[float], packed_s: float) -> list[str]:
    worst_s = max(times_s)
    return [
        case,
        text.seconds(fmean(times_s)),
        text.seconds(worst_s),
        text.change(worst_s, packed_s),
    ]
