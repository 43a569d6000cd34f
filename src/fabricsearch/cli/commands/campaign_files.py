"""Commands about campaign files."""

from typing import Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import CampaignFile, file_to_write
from fabricsearch.cli.output import JsonOption, print_json, say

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
    from fabricsearch.campaign.load import load_campaign
    from fabricsearch.cli.derived import cluster_line, workload_lines
    from fabricsearch.fabric.baselines import families_that_fit, named_baseline
    from fabricsearch.fabric.feasibility import feasibility_problems
    from fabricsearch.report.outdated import lenient_notes
    from fabricsearch.simulate.textbook import unrouted_families
    from fabricsearch.simulate.workload.summary import summarize

    campaign = load_campaign(file, feasibility_problems)
    families = families_that_fit(campaign)
    unrouted = unrouted_families(campaign, families)
    families = [family for family in families if family not in unrouted]
    summaries = [summarize(workload, campaign.cluster) for workload in campaign.workloads]
    if json:
        print_json({"textbook": families, "workloads": summaries})
        return
    say(f"{file} is valid. Textbook designs that fit: {', '.join(families) or 'none'}.")
    if not families and not unrouted:
        try:
            named_baseline("fat-tree", campaign)
        except InputError as refusal:
            say(f"A search may find nothing to build. For one, {refusal}.")
    for family, problem in unrouted.items():
        say(f"On plain {family}, {problem}. The search also tries its other builds.")
    for note in lenient_notes(campaign):
        say(note)
    say(cluster_line(campaign.cluster))
    for workload, summary in zip(campaign.workloads, summaries, strict=True):
        say("\n" + "\n".join(workload_lines(workload, summary, campaign.cluster)))


@app.command()
def schema(json: JsonOption = False) -> None:
    """Print the JSON Schema of campaign files, for editors."""
    from fabricsearch.campaign.schema import schema_for_editors

    print_json(schema_for_editors())
