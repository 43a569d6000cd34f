"""Never show or export, under a saved result's name, another wiring than was scored."""

from collections.abc import Sequence
from functools import lru_cache

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.outdated import outdated_notes, version_of
from fabricsearch.decision.point import KEY_DIGITS, barred_notes, network_notes, points
from fabricsearch.decision.proposed import given_names
from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.design import CableList, Design, is_list_reference
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.prose import text
from fabricsearch.simulate.result import SIMULATOR, Result

_READ_LITERALLY = 1, 2
"""The versions of the simulators under which a cable list was not checked for mistakes."""


def design_as_saved(campaign: Campaign, result: Result) -> Design:
    """The design that gives the result's wiring. Raises if none does."""
    return as_saved(campaign, result)[1]


def as_saved(campaign: Campaign, result: Result) -> tuple[Campaign, Design]:
    """The quote and the design that give the result's wiring. Raises if none does.

    An earlier release's wiring is priced as it would be today, even beyond the limits.
    """
    if result.simulator == SIMULATOR[result.stage]:
        return campaign, result.design
    from fabricsearch.fabric.assemble import assemble

    design = result.design
    if isinstance(design, CableList) and version_of(result.simulator) in _READ_LITERALLY:
        design = CableList(design.csv, design.sha256, literal=True)
    try:
        if assemble(design, campaign).wiring.key == result.key:
            return campaign, design
        change = "wires it differently"
    except Unbuildable as refusal:
        if refusal.limit in ("max_cost", "max_order", "max_watts"):
            limits = campaign.limits.with_derived(**{refusal.limit: None})
            return as_saved(campaign.with_derived(limits=limits), result)
        change = f"refuses it ({refusal})"
    raise InputError(
        f"{result.key[:KEY_DIGITS]} was scored by {result.simulator}, and this fabricsearch"
        f" {change}. Use the version that scored it, or start a new campaign --from this"
        " one's ID or folder, or afresh if you have only its archive."
    )


def apart_notes(campaign: Campaign, result: Result) -> list[str]:
    """The warning about a wiring that is several networks. An earlier release's is built again."""
    if result.networks or result.simulator == SIMULATOR[result.stage]:
        return network_notes(result.networks)
    if is_list_reference(result.design):
        return ["Its scores do not say whether every two GPUs have a route, but `explain` does."]
    return network_notes(_networks(campaign.model_dump_json(), result.design))


@lru_cache(maxsize=64)
def _networks(campaign_json: str, design: Design) -> int | None:
    from fabricsearch.fabric.assemble import compact_of_design
    from fabricsearch.fabric.networks import networks

    campaign = Campaign.model_validate_json(campaign_json)
    try:
        return networks(compact_of_design(design, campaign), campaign.limits.gpu_forwarding)
    except InputError:
        return None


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
