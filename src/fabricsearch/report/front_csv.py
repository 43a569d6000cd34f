"""A front as a spreadsheet."""

from collections.abc import Iterable

import msgspec

from fabricsearch.decision.point import Point, points
from fabricsearch.decision.proposed import given_names
from fabricsearch.decision.records import Front, Proposal
from fabricsearch.prose.text import csv_text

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


def front_csv(front: Front, proposals: Iterable[Proposal] = ()) -> str:
    """One row a member, cheapest first, with unrounded scores and the design as JSON."""
    return csv_text(
        (
            *_FIELDS,
            "design",
            "gpus_without_cable",
            "oversubscription",
            "counts_checked",
            "networks",
            "may_cost_more",
            "order_cost",
        ),
        (
            [
                *(getattr(point.result, field) for field in _FIELDS),
                msgspec.json.encode(point.result.design).decode(),
                point.gpus_without_cable,
                point.result.oversubscription,
                _counts_checked(point),
                point.result.networks,
                str(point.result.may_cost_more).lower(),
                point.order_cost,
            ]
            for point in points(front.members, given_names(proposals))
        ),
    )


def _counts_checked(point: Point) -> str:
    """The cell under `counts_checked`. It is empty for a wiring that no list has proposed."""
    return "false" if point.counts_mark else "true" * bool(point.counts_checked)
