"""Never show or export, under a saved result's name, other hardware than it was scored with."""

from collections.abc import Sequence
from contextlib import suppress

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.report import text
from fabricsearch.report.outdated import outdated_notes, version_of
from fabricsearch.report.point import KEY_DIGITS, barred_notes, points
from fabricsearch.report.proposed import given_names
from fabricsearch.report.records import Proposal
from fabricsearch.simulate.result import SIMULATOR, Result

_READ_LITERALLY = 1, 2
"""The versions of the simulators under which a cable list was not checked for mistakes."""


def design_as_saved(campaign: Campaign, result: Result) -> Design:
    """The result's design, for a use that shows no parts."""
    return as_saved(campaign, result)[1]


def as_saved(campaign: Campaign, result: Result) -> tuple[Campaign, Design]:
    """The quote and the design that give the result's wiring and bill. Raises if none does."""
    if result.simulator == SIMULATOR[result.stage]:
        return campaign, result.design
    from fabricsearch.fabric.assemble import assemble

    design = result.design
    if isinstance(design, CableList) and version_of(result.simulator) in _READ_LITERALLY:
        design = CableList(design.csv, design.sha256, literal=True)
    for quote in _earlier_quotes(campaign):
        with suppress(Unbuildable):
            _, wiring, bill, *_ = assemble(design, quote)
            if (wiring.key, bill.cost, bill.watts) == (result.key, result.cost, result.watts):
                return quote, design
    try:
        _, wiring, bill, *_ = assemble(design, campaign)
        if (wiring.key, bill.cost) == (result.key, result.cost):
            return campaign, design
        change = (
            "wires it differently" if bill.cost == result.cost else f"prices it at {bill.cost:,}"
        )
    except Unbuildable as refusal:
        change = f"refuses it ({refusal})"
    raise InputError(
        f"{result.key[:KEY_DIGITS]} was scored by {result.simulator}, and this fabricsearch"
        f" {change}. Use the version that scored it, or run the campaign again."
    )


def _earlier_quotes(campaign: Campaign) -> list[Campaign]:
    """Each protocol alone. Up to 0.4.0, `max_watts` chose one of them, and never cooler parts."""
    quotes = campaign.hardware.by_protocol()
    if len(quotes) < 2 or campaign.limits.max_watts is None:
        return []
    limits = campaign.limits.model_copy(update={"max_watts": None})
    return [campaign.model_copy(update={"hardware": each, "limits": limits}) for each in quotes]


def saved_notes(result: Result, proposals: Sequence[Proposal]) -> list[str]:
    """What whoever exports a saved result must know. A key has one design: the first scored."""
    notes = outdated_notes(result.simulator)
    if names := [each.name or "a list" for each in proposals if each.key == result.key]:
        whose = "generic ones"
        if isinstance(result.design, CableList):
            whose = "those of the first list that had this wiring"
        notes.append(
            f"{result.key[:KEY_DIGITS]} was proposed as {text.listed(names)}. The names of hosts,"
            f" switches and ports here are {whose}. For a proposal's own, give its file to the"
            " export command."
        )
    return notes + barred_notes(points([result], given_names(proposals)))
