"""Never show or export, under a saved result's name, other hardware than it was scored with."""

from collections.abc import Iterator, Sequence

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.outdated import outdated_notes, version_of
from fabricsearch.decision.point import KEY_DIGITS, barred_notes, points
from fabricsearch.decision.proposed import given_names
from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.prose import text
from fabricsearch.simulate.result import SIMULATOR, Result

_READ_LITERALLY = 1, 2
"""The versions of the simulators under which a cable list was not checked for mistakes."""


def design_as_saved(campaign: Campaign, result: Result) -> Design:
    """The result's design, for a use that shows no parts, or that prices them afresh."""
    return as_saved(campaign, result, with_bill=False)[1]


def as_saved(campaign: Campaign, result: Result, with_bill: bool = True) -> tuple[Campaign, Design]:
    """The quote and the design that give the result's wiring and bill. Raises if none does."""
    if result.simulator == SIMULATOR[result.stage]:
        return campaign, result.design
    from fabricsearch.fabric.assemble import assemble

    design, changes = result.design, []
    if isinstance(design, CableList) and version_of(result.simulator) in _READ_LITERALLY:
        design = CableList(design.csv, design.sha256, literal=True)
    for quote in _quotes(campaign, design.offer):
        try:
            _, wiring, bill, *_ = assemble(design, quote)
        except Unbuildable as refusal:
            changes.append(f"refuses it ({refusal})")
            continue
        if wiring.key != result.key:
            changes = ["wires it differently"]
            break
        if not with_bill or (bill.cost == result.cost and result.watts in (None, bill.watts)):
            return quote, design
        changes.append(f"prices it at {bill.cost:,}")
    raise InputError(
        f"{result.key[:KEY_DIGITS]} was scored by {result.simulator}, and this fabricsearch"
        f" {changes[0]}. Use the version that scored it, or start a new campaign --from this"
        " one's ID or folder, or afresh if you have only its archive."
    )


def _quotes(campaign: Campaign, offer: str) -> Iterator[Campaign]:
    """As 0.6.0 priced it. Up to 0.4.0, `max_watts` chose a protocol, and never cooler parts."""
    from fabricsearch.fabric.old_pricing.quote import OldQuote

    yield OldQuote.of(campaign)
    old = OldQuote.of(campaign.for_offer(offer))
    limits = old.limits.varied(max_watts=None)
    for each in old.hardware.by_protocol() if old.limits.max_watts else ():
        yield old.with_derived(hardware=each, limits=limits)
    yield campaign


def saved_notes(
    result: Result, proposals: Sequence[Proposal], is_repriced: bool = False
) -> list[str]:
    """What whoever exports a saved result must know. A key has one design: the first scored."""
    notes = outdated_notes(result.simulator)
    if notes and is_repriced:
        notes = [
            f"The bill is today's, but {result.key[:KEY_DIGITS]} was scored by {result.simulator},"
            " an old simulator with known mistakes. Before you order, `compare` it with a new"
            " campaign's pick."
        ]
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
