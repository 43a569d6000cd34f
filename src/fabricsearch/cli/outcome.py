"""What `run` and the service's commands both say of a campaign."""

from typing import TYPE_CHECKING

from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note, print_json, say, show

if TYPE_CHECKING:
    from fabricsearch.cli.client.source import Source
    from fabricsearch.decision.records import Status


def show_outcome(campaign: "Source", status: "Status", json: bool) -> None:
    """Print a campaign's pick and front, or as JSON its status. Raises unless it is done."""
    if json:
        print_json(status)
    else:
        from fabricsearch.report.claims import claims_section
        from fabricsearch.report.firmness import saved_firmness
        from fabricsearch.report.terminal import outcome_view, status_view

        overview = campaign.own_answer()
        is_picked = bool(overview.ranking.wirings)
        firmness = saved_firmness(overview, campaign.last_whatif()) if is_picked else None
        show(outcome_view(overview, claims_section(campaign.claims_in(overview)), firmness))
        say("")
        show(status_view(status))
    if status.state != "done":
        raise Failure(f"The campaign ended as {status.state}. {status.message or ''}".strip())


def note_reuse(status: "Status") -> None:
    """Say what the campaign took over from an earlier one, or why it took no score."""
    if status.reuse:
        note(status.reuse)
