"""How far a wiring's step depends on where its jobs run."""

from msgspec import UNSET

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import Placement
from fabricsearch.campaign.layouts import in_words
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.scores import over_workloads, placement_shares, steps_by_placement
from fabricsearch.simulate.workload.memory import memory_notes

_NOTICEABLE = 0.001
"""A placement that lengthens no workload's step by this share is as fast as the packed one."""


def weights_sentence(cluster: Cluster) -> str:
    """What the step time is a mean of."""
    shares = placement_shares(cluster).items()
    each = [f"{100 * share:.3g}% {_where(kind, cluster)}" for kind, share in shares]
    return (
        "Step time is the weighted geometric mean over the workloads and their placements: "
        f"{text.listed(each)}."
    )


def job_notes(result: Result) -> list[str]:
    """The layout of each job that lists several, and what each tenant of a mix loses in it."""
    notes = [
        f"On it {name} runs fastest as {in_words(layout)}, and the scores are of that layout."
        for name, layout in result.layouts.items()
    ]
    slowed = [
        f"{score.slowdown - 1:+.1%} for {name}"
        for name, score in result.workloads.items()
        if score.slowdown is not UNSET
    ]
    shared = f"Sharing the fabric changes a job's step by {text.listed(slowed)}." if slowed else ""
    return [*notes, shared] if shared else notes


def pick_notes(result: Result, campaign: Campaign) -> list[str]:
    """Its jobs' layouts, its oversubscription, and its step in its worst placement."""
    notes = job_notes(result)
    if (ratio := result.oversubscription) is not None:
        taper = (
            f"oversubscribed by up to {text.ratio(ratio)}" if ratio > 1 else "not oversubscribed"
        )
        notes.append(f"Counting all their links to switches, its leaves are {taper}.")
    if len(steps_s := _steps_s(result, campaign)) > 1:
        notes.append(_worst_sentence(steps_s, campaign))
    return notes


def placement_section(result: Result, campaign: Campaign) -> Section:
    """Each workload's step, and each tenant's, in each placement that counts."""
    cluster, steps_s = campaign.cluster, _steps_s(result, campaign)
    columns = [steps_by_placement(score) for score in result.workloads.values()]
    rows = [
        [_where(kind, cluster).capitalize(), *(text.seconds(own_s[kind]) for own_s in columns)]
        for kind in steps_s
    ]
    table = Table(["Step", *result.workloads], rows)
    opening = f"By {result.stage} scores. {weights_sentence(cluster)}"
    notes = (
        *pick_notes(result, campaign),
        *memory_notes(campaign, bool(outdated_notes(result.simulator))),
    )
    return Section("Placements", [opening, *notes], table)


def _steps_s(result: Result, campaign: Campaign) -> dict[Placement, list[float]]:
    """Step times by placement and workload. Empty if the result lacks some workload's."""
    scores = [result.workloads.get(workload.name) for workload in campaign.workloads]
    steps_s = [steps_by_placement(score) for score in scores if score]
    kinds = placement_shares(campaign.cluster) if all(scores) else {}
    return {kind: [each[kind] for each in steps_s] for kind in kinds}


def _worst_sentence(steps_s: dict[Placement, list[float]], campaign: Campaign) -> str:
    means_s = {kind: over_workloads(campaign, own_s) for kind, own_s in steps_s.items()}
    worst = max(means_s, key=means_s.__getitem__)
    slowdowns = [
        own / packed - 1 for own, packed in zip(steps_s[worst], steps_s["packed"], strict=True)
    ]
    opening = f"In its worst placement, {_where(worst, campaign.cluster)}, a step takes"
    if (most := max(slowdowns)) < _NOTICEABLE:
        return (
            f"In its worst placement a step takes {text.seconds(means_s[worst])}, as when packed."
        )
    name = campaign.workloads[slowdowns.index(most)].name
    return (
        f"{opening} {text.seconds(means_s[worst])}, "
        f"{text.percent(means_s[worst] / means_s['packed'] - 1)} longer than packed"
        + f" ({text.percent(most)} for {name})" * (len(slowdowns) > 1)
        + "."
    )


def _where(kind: Placement, cluster: Cluster) -> str:
    if kind == "drained":
        return f"with {100 * cluster.hosts_out:.3g}% of hosts out of use"
    return f"on {kind} servers"
