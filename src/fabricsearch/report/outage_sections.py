"""Outages in words. Servers may import this: it loads no kernel."""

from collections.abc import Sequence

from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.simulate.explanation import JobInOutage, Outage, WorstPairs

_MOST_LISTED = 6


def outage_section(outage: Outage) -> Section:
    """What is down, which GPUs it cuts off, and each job's step."""
    switches = f"{text.count(len(outage.switches), 'switch')} ({_some(outage.switches)}) and "
    sentences = [f"Down: {switches * bool(outage.switches)}{text.count(outage.links, 'link')}."]
    if outage.gpus_cut_off:
        ranges = _some([f"gpu{first}-gpu{last}" for first, last in outage.cut_off])
        sentences.append(
            f"That cuts off the servers of {text.count(outage.gpus_cut_off, 'GPU')}: {ranges}."
        )
    else:
        sentences.append("No GPU is cut off.")
    by = "the screen" if outage.stage == "screen" else f"the {outage.stage} stage"
    sentences.append(f"These are the steps of packed jobs that start during the outage, by {by}.")
    if any(job.step_s and job.must_restart for job in outage.workloads.values()):
        sentences.append("A job that loses a port must restart, unless its library fails over.")
    rows = [
        [
            name,
            text.seconds(job.healthy_s),
            text.seconds(job.step_s) if job.step_s else text.MISSING,
            _fate(job),
        ]
        for name, job in outage.workloads.items()
    ]
    total = None
    if outage.slowdown and len(rows) > 1:
        total = ["Weighted mean", "", "", text.harm(outage.slowdown, 0)]
    table = Table(["Workload", "Usual step", "Step", "Effect"], rows, (0, 3), total)
    return Section(f"With {_some(outage.down)} down", sentences, table)


def pairs_section(pairs: WorstPairs) -> Section:
    """The worst two switches to lose together."""
    if not pairs.pairs:
        return Section("Two switches down", ["It has only one switch."])
    covered = (
        f"all {pairs.pairs:,}"
        if pairs.tried == pairs.pairs
        else f"{pairs.tried:,} of the {pairs.pairs:,}"
    )
    sentence = f"The screen tried {covered} pairs of switches." + (
        " It began from the worst single failures, so a worse pair may exist."
        * (pairs.tried < pairs.pairs)
    )
    rows = [
        [
            "Cuts most off" if each.gpus_cut_off else "Slowest that cuts none off",
            ",".join(each.switches),
            text.harm(None if each.gpus_cut_off else each.slowdown, each.gpus_cut_off),
        ]
        for each in pairs.worst
    ]
    return Section("Two switches down", [sentence], Table(["Pair", "Down", "Effect"], rows, (0, 1)))


def _fate(job: JobInOutage) -> str:
    if job.step_s:
        return text.harm(job.step_s / job.healthy_s, 0) + ", after a restart" * job.must_restart
    return f"cannot run: {text.harm(None, job.gpus_cut_off) if job.gpus_cut_off else 'no route'}"


def _some(names: Sequence[str]) -> str:
    if len(names) <= _MOST_LISTED:
        return text.listed(names)
    return text.listed([*names[: _MOST_LISTED - 1], f"{len(names) - _MOST_LISTED + 1:,} more"])
