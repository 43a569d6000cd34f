"""Commands about one design, which need no service."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fabricsearch.cli.arguments import (
    CampaignArgument,
    DesignArgument,
    StageOption,
    open_campaign,
    open_design,
)
from fabricsearch.cli.output import JsonOption, print_json, say, show

if TYPE_CHECKING:
    from fabricsearch.report.dossier import Dossier

app = typer.Typer()

FormatOption = Annotated[
    Literal["bom", "cables", "graphml", "dot", "netbox", "simai"], typer.Option("--format")
]
StressOption = Annotated[
    bool,
    typer.Option("--stress", help="Also try other placements, the other routing and lost links."),
]


@app.command()
def evaluate(
    campaign: CampaignArgument,
    design: DesignArgument,
    stage: StageOption = "screen",
    json: JsonOption = False,
) -> None:
    """Score one wiring, with its breakdown and path lengths."""
    question, source = open_campaign(campaign)
    wanted = open_design(design, question, source)
    from fabricsearch.cli.evaluation import evaluate_design

    evaluation = evaluate_design(question, wanted, stage)
    if json:
        print_json(evaluation.record())
    else:
        show(evaluation.view())


@app.command()
def explain(
    campaign: CampaignArgument,
    design: DesignArgument,
    stress: StressOption = False,
    json: JsonOption = False,
) -> None:
    """Describe one wiring: its tiers, parts, bottlenecks and worst failures."""
    from fabricsearch.report.terminal import dossier_view

    [dossier] = _study(campaign, [design], stress)
    if json:
        print_json(dossier)
    else:
        show(dossier_view(dossier))


@app.command()
def compare(
    campaign: CampaignArgument,
    first: DesignArgument,
    second: DesignArgument,
    stress: StressOption = False,
    json: JsonOption = False,
) -> None:
    """Show two wirings side by side."""
    from fabricsearch.report.terminal import comparison_view

    dossiers = _study(campaign, [first, second], stress)
    if json:
        print_json(dossiers)
    else:
        show(comparison_view(*dossiers))


@app.command()
def export(
    campaign: CampaignArgument,
    design: DesignArgument,
    export_format: FormatOption,
    out: Annotated[Path, typer.Option(help="The file to write. For netbox, a folder or a .zip.")],
    json: JsonOption = False,
) -> None:
    """Write a wiring's bill of materials, cable list or graph."""
    from fabricsearch.report.exports.formats import write_export

    question, source = open_campaign(campaign)
    written = write_export(question, open_design(design, question, source), export_format, out)
    if json:
        print_json({"files": [str(path) for path in written]})
    else:
        say("\n".join(f"Wrote {path}." for path in written))


def _study(campaign: str, designs: list[str], stress: bool) -> "list[Dossier]":
    question, source = open_campaign(campaign)
    wanted = [open_design(design, question, source) for design in designs]
    from fabricsearch.report.dossier import study

    return [study(question, design, stress) for design in wanted]
