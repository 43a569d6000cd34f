"""What a reader is told of whether a pick is settled, and of how to settle it."""

import shlex

from fabricsearch.decision.filters import UNFILTERED, Filters, Question
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.prose import text
from fabricsearch.report.overview import Overview


def is_settled(overview: Overview, filters: Filters = UNFILTERED) -> bool:
    """Whether the pick is known to be settled.

    Unless it has been worked out, only the question that a campaign ended on is known to be.
    An older simulator's scores settle nothing.
    """
    status = overview.status
    if outdated_notes(overview.front.simulator):
        return False
    if overview.standing:
        # Archiving may have dropped a fine result without which the finalists do not decide.
        return overview.standing.settled and (not status.archived or _is_final(overview, filters))
    is_cut_short = status.search and (status.search.left_out or status.search.unchecked)
    is_whole = status.state == "done" and not is_cut_short
    if not is_whole or has_grown(overview) or Question(overview.gpu_price, filters) != Question():
        return False
    return _is_final(overview, filters)


def _is_final(overview: Overview, filters: Filters) -> bool:
    return all(point.result.stage == "final" for point in overview.ranking_for(filters).wirings[:1])


def has_grown(overview: Overview) -> bool:
    """Whether a finished campaign has results or proposals that its end may not have weighed."""
    status, weighed = overview.status, {result.key for result in overview.verdicts}
    return status.state == "done" and (
        overview.newest_position() > (status.final_position or 0)
        or not weighed.issuperset(proposal.key for proposal in overview.proposals)
    )


def standing_notes(overview: Overview, filters: Filters = UNFILTERED) -> list[str]:
    """By which scores the pick was made, and if it is provisional, what to do."""
    notes, wirings = [], overview.ranking_for(filters).wirings
    if overview.front.stage == "fine" and wirings and wirings[0].result.stage == "final":
        finalists = text.count(sum(map(filters.admits, wirings)), "finalist")
        notes.append(f"It is ranked by the final scores of {finalists}, from many fresh draws.")
    if (standing := overview.standing) and is_settled(overview, filters):
        within = f"that would win with {text.percent(standing.gap)} off their training cost"
        rest = f", but for {standing.beyond:,} unlikely ones" if standing.beyond else ""
        notes.append(f"The screened wirings {within} were re-checked{rest}.")
    return notes + provisional_notes(overview, filters)


def provisional_notes(overview: Overview, filters: Filters = UNFILTERED) -> list[str]:
    """A warning with the command that settles the pick, unless it is settled."""
    if overview.front.stage != "fine" or is_settled(overview, filters):
        return []
    return [provisional_note(overview, Question(overview.gpu_price, filters).options())]


def provisional_note(overview: Overview, options: str) -> str:
    """That warning, for the question that has those options on the command line."""
    status, standing = overview.status, overview.standing
    why = "wirings that might beat it may lack precise scores"
    if standing and standing.needs_copy:
        why = "other parts may bring a better wiring under the cap on its order"
    elif standing and standing.left:
        what = "orders" if standing.stage == "order" else f"{standing.stage} scores"
        why = f"{what} are missing for {text.count(standing.left, 'wiring')}"
    name, first = shlex.quote(overview.holder), ""
    is_outdated = outdated_notes(overview.front.simulator)
    if status.archived and has_grown(overview) and not is_outdated:
        check = f"fabricsearch shortlist FILE{options}"
        return f"The pick is provisional here. Its archive's FILE may settle it: run `{check}`."
    if is_outdated or status.archived or overview.is_only_files:
        name, first = "NEW", "run its campaign file again as NEW, and then "
    elif status.active:
        first = "wait for the campaign to end, and then "
    elif standing and standing.problem:
        why += f", and cannot be had now ({standing.problem.rstrip('.')})"
    command = f"fabricsearch shortlist {name}{options}"
    return f"The pick is provisional: {why}. To settle it, {first}run `{command}`."
