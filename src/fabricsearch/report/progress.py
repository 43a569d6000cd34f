"""A campaign's progress, and how far its front can be trusted, in words."""

from fabricsearch.report import text
from fabricsearch.report.document import Section, Table
from fabricsearch.report.records import Front, Status
from fabricsearch.search.evidence import Trust

FAMILIES_SHOWN = 10

_STEADY_AFTER = 200
"""Screens. The first ones include start-up, so their rate says little of the time left."""
_ENDINGS = {
    "budget": "the whole budget was searched",
    "exhausted": "no new wiring could be found",
}


def share_done(status: Status) -> float:
    """From 0 to 1."""
    return 1 if status.state == "done" else min(1, status.spent / status.budget)


def progress_line(status: Status) -> str:
    """The state, the counts, and the time left or taken."""
    counts = f"{status.spent:,} of {status.budget:,} screened, {status.saved['fine']:,} re-checked"
    if (others := status.saved["screen"] - status.spent) > 0:
        counts += f", {others:,} reused or your own"
    return f"{status.state}: {counts}{_timing(status)}"


def _timing(status: Status) -> str:
    if status.finished_at:
        return f", in {text.duration(status.finished_at - status.submitted_at)}"
    left = status.budget - status.spent
    if status.state != "running":
        return ""
    if left <= 0:
        return f", {status.rechecks_pending:,} to go"
    if not status.screens_per_s or status.spent < min(_STEADY_AFTER, status.budget / 10):
        return ""
    return f", about {text.duration(left / status.screens_per_s)} left"


def stage_note(front: Front) -> str:
    """Which scores a front holds, and of what."""
    members = text.count(len(front.members), "wiring")
    note = (
        f"Fine scores, from simulating the whole step: {members} of {front.saved:,} re-checked."
        if front.stage == "fine"
        else f"Screen scores, which are quick estimates: {members} of {front.saved:,} screened."
    )
    if front.failed:
        note += f" {front.failed:,} could not be scored, so the front may lack them."
    return note


def status_notes(status: Status) -> list[str]:
    """Why the campaign stopped or waits, and what it did besides saving scores."""
    notes = [status.message] if status.message else []
    if status.stopped_because in _ENDINGS:
        notes.append(f"It stopped because {_ENDINGS[status.stopped_because]}.")
    notes.append(
        f"Failed to score: {status.failed:,}. Proposals of a known wiring: {status.duplicates:,}. "
        f"Computed again after a fault: {status.repeated:,}."
    )
    if status.disagreements:
        repeats = text.count(status.disagreements, "repeat")
        notes.append(f"ALARM: {repeats} disagreed with the saved score, so a worker is faulty.")
    if status.archived:
        notes.append("It is archived: only its input and its fronts are kept here.")
    return notes


def trust_section(status: Status) -> Section:
    """Whether to trust the front or search longer, and the families that were tried."""
    title = "Trust it, or search longer?"
    trust = status.search
    if trust is None or not trust.evaluations:
        return Section(title, status_notes(status))
    sentences = [
        _exhausted(trust) if status.stopped_because == "exhausted" else trust.advice(),
        f"{trust.new_members:,} of the {text.count(trust.front_size, 'wiring')} on the screen's "
        f"front came in the last quarter. The first three quarters already matched "
        f"{trust.matched_share:.1%} of that front within 1% of cost and 0.5% of step time, and "
        f"{trust.closely_matched_share:.1%} within 0.1% of step time.",
        *status_notes(status),
    ]
    shown, rest = trust.families[:FAMILIES_SHOWN], trust.families[FAMILIES_SHOWN:]
    rows = [(family.name, family.tried, family.on_front) for family in shown]
    if rest:
        others = text.count(len(rest), "other family", "other families")
        rows.append((others, sum(f.tried for f in rest), sum(f.on_front for f in rest)))
    cells = [[name, f"{tried:,}", f"{on_front:,}"] for name, tried, on_front in rows]
    return Section(title, sentences, Table(["Family", "Screened", "On the screen's front"], cells))


def _exhausted(trust: Trust) -> str:
    skipped = f" It left out at least {text.count(trust.too_slow, 'wiring')} as too slow to score."
    return "A longer search would add nothing." + (skipped if trust.too_slow else "")
