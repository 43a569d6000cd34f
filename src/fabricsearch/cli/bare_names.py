"""A family's name means its usual build, but a campaign's tables put it beside every build."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.output import note

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.cli.client.source import Source
    from fabricsearch.fabric.design import Design
    from fabricsearch.report.overview import Overview
    from fabricsearch.simulate.result import Result

Shown = Callable[["Overview"], "list[Result]"]
"""The wirings that a user may have in mind."""


def put_forward(overview: "Overview") -> "list[Result]":
    """The pick, its offers to spend less or more, and the shortlist, but no beaten rival."""
    from fabricsearch.decision.shortlist import shortlist
    from fabricsearch.report.pick import pick_rows

    offers = [row.point.result for row in pick_rows(overview) if row.is_offer]
    return offers + [each.result for each in shortlist(overview.ranking_for())]


def worth_ordering(overview: "Overview") -> "list[Result]":
    """The results that are put forward, and those that a filter or a GPU price could pick."""
    return [*put_forward(overview), *(point.result for point in overview.ranking.contenders())]


def usual_build(
    family: str, campaign: "Campaign", source: "Source", shown: Shown | None
) -> "Design":
    """The design that a family's bare name means.

    Raises InputError if another of the family's builds is among those `shown`.
    """
    from fabricsearch.decision.point import KEY_DIGITS, points
    from fabricsearch.fabric.baselines import named_baseline
    from fabricsearch.prose import text

    usual = named_baseline(family, campaign)
    key, cost = usual.candidate.wiring.key, text.money(usual.candidate.bill.cost)
    cost = f"at least {cost}" if usual.candidate.bill.may_cost_more else cost
    overview = _first_shown(source) if shown else None
    results = shown(overview) if shown and overview else []
    results = [result for result in results if result.design.offer == campaign.offer_named()]
    if others := points(
        {r.key: r for r in results if r.known_as == family and r.key != key}.values()
    ):
        listed = text.listed([f"{p.key[:KEY_DIGITS]} ({text.money(p.cost)})" for p in others])
        raise InputError(
            f"{family} is ambiguous here. This campaign's report offers {listed} under that name,"
            f" and the family's usual build is {key[:KEY_DIGITS]} ({cost})."
            f" Give the key that you were shown, or {usual.name!r} for the usual build."
        )
    note(
        f"{family} is that family's usual build, {usual.name} ({key[:KEY_DIGITS]}, {cost})."
        " For another that a table shows, give its key."
    )
    return usual.candidate.design


def _first_shown(source: "Source") -> "Overview | None":
    """A folder has no report until its first run has ended."""
    if not source.has_results():
        return None
    return source.overview("fine" if source.status().saved["fine"] else "screen")
