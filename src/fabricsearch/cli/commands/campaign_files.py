"""Commands about campaign files."""

from typing import TYPE_CHECKING, Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import CampaignFile, file_to_write
from fabricsearch.cli.output import JsonOption, note, print_json, say

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign

app = typer.Typer()


@app.command()
def init(
    name: Annotated[str, typer.Argument(metavar="PATH", help="A new file.")] = "campaign.yaml",
) -> None:
    """Write a commented campaign file to start from."""
    from fabricsearch.campaign.template import starter_campaign

    path = file_to_write(name)
    try:
        with path.open("x", encoding="utf-8") as file:
            file.write(starter_campaign())
    except FileExistsError:
        raise InputError(f"{path} exists already. Name another file.") from None
    say(f"Wrote {path}. Put in your cluster, prices and workloads, then `check` and `run` it.")


@app.command()
def check(file: CampaignFile, json: JsonOption = False) -> None:
    """Check a campaign file, and show what follows from it."""
    from fabricsearch.campaign.claims import claim_lines
    from fabricsearch.cli.derived import cluster_line, phase_lines, routing_lines, workload_lines
    from fabricsearch.decision.outdated import lenient_notes
    from fabricsearch.fabric.feasibility import feasibility_problems
    from fabricsearch.report.overview import ownership_notes
    from fabricsearch.service.server.calibrating import load_calibrated
    from fabricsearch.simulate.workload.memory import memory_notes
    from fabricsearch.simulate.workload.summary import summaries

    campaign = load_calibrated(file, feasibility_problems)
    fits = {offer: _textbook(own) for offer, own in campaign.by_offer().items()}
    families = [*dict.fromkeys(family for own, _ in fits.values() for family in own)]
    derived = summaries(campaign)
    if json:
        for warning in memory_notes(campaign):
            note(warning)
        offers = (
            {"offers": {name: own for name, (own, _) in fits.items()}} if campaign.offers else {}
        )
        fitted = {"calibration": campaign.calibration} if campaign.calibration else {}
        routing = {name: own.routing for name, own in campaign.by_offer().items()}
        found = {"textbook": families, "routing": routing.get("", routing), "workloads": derived}
        print_json(found | offers | fitted)
        return
    say(f"{file} is valid. Textbook designs that fit: {', '.join(families) or 'none'}.")
    for offer, (own, warnings) in fits.items():
        for line in [f"Under offer {offer}: {', '.join(own) or 'none'}."] * bool(offer) + warnings:
            say(line)
    for line in (*lenient_notes(campaign), *memory_notes(campaign), *campaign.calibration):
        say(line)
    lines = *routing_lines(campaign), *claim_lines(campaign), *phase_lines(campaign)
    say("\n".join([cluster_line(campaign), *lines, *ownership_notes(campaign)]))
    for workload, summary in zip(campaign.workloads, derived, strict=True):
        say("\n" + "\n".join(workload_lines(workload, summary, campaign.cluster)))


def _textbook(campaign: "Campaign") -> tuple[list[str], list[str]]:
    """The families that fit and have routes, and warnings about the others."""
    from fabricsearch.fabric.baselines import families_that_fit, named_baseline
    from fabricsearch.fabric.feasibility import catalogue_problems
    from fabricsearch.simulate.textbook import unrouted_families

    campaign = campaign.varied(limits={"lossless_classes": campaign.limits.searched_classes})
    families = families_that_fit(campaign)
    unrouted = unrouted_families(campaign, families)
    warnings = [
        f"On plain {family}, {problem}. The search also tries its other builds."
        for family, problem in unrouted.items()
    ]
    if not families and (problems := [*catalogue_problems(campaign)]):
        warnings += (f"It cannot win. {'.'.join(map(str, at))}: {why}." for at, why in problems)
    elif not families:
        try:
            named_baseline("fat-tree", campaign)
        except InputError as refusal:
            warnings.append(f"A search may find nothing to build. For one, {refusal}.")
    return [family for family in families if family not in unrouted], warnings


@app.command()
def schema(json: JsonOption = False) -> None:
    """Print the JSON Schema of campaign files, for editors."""
    from fabricsearch.campaign.schema import schema_for_editors

    print_json(schema_for_editors())
