"""A front as a spreadsheet."""

import msgspec

from fabricsearch.report.point import points
from fabricsearch.report.records import Front
from fabricsearch.report.text import csv_text

_FIELDS = (
    "key",
    "step_time_s",
    "resilience",
    "cost",
    "step_time_error_s",
    "failure_slowdown",
    "gpus_cut_off",
    "switches",
    "links",
    "watts",
    "known_as",
    "source",
    "stage",
    "position",
)


def front_csv(front: Front) -> str:
    """One row a member, cheapest first, with unrounded scores and the design as JSON."""
    return csv_text(
        (*_FIELDS, "design", "gpus_without_cable", "oversubscription"),
        (
            [
                *(getattr(point.result, field) for field in _FIELDS),
                msgspec.json.encode(point.result.design).decode(),
                point.gpus_without_cable,
                point.result.oversubscription,
            ]
            for point in points(front.members)
        ),
    )
