"""What `run` and the service's commands both say of a campaign."""

from typing import TYPE_CHECKING

from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note, print_json, say, show

if TYPE_CHECKING:
    from fabricsearch.cli.client.source import Source
    from fabricsearch.report.records import Status


def show_outcome(campaign: "Source", status: "Status", json: bool) -> None:
    """Print a finished campaign's front, or as JSON its status. Raises unless it is done."""
    if json:
        print_json(status)
    else:
        from fabricsearch.report.terminal import highlights_view, status_view

        show(highlights_view(campaign.front()))
        say("")
        show(status_view(status))
    if status.state != "done":
        raise Failure(f"The campaign ended as {status.state}. {status.message or ''}".strip())


def note_lost_scores(earlier: "Source", campaign: "Source") -> None:
    """Say so if a change has left no score of the earlier campaign valid."""
    from fabricsearch.service.api.requote import changes_to_scores

    if changed := changes_to_scores(earlier.input(), campaign.input()):
        note(f"No score can be reused, because {', '.join(changed[:5])} changed.")
