"""Build and simulate one design, for its dossier. This takes seconds at 16,384 GPUs."""

from decimal import Decimal
from functools import lru_cache

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.installation import Installation, Line, install
from fabricsearch.fabric.site_names import node_names, site_names
from fabricsearch.importing.notes import stored_notes
from fabricsearch.report import findings, text
from fabricsearch.report.anatomy import dissect
from fabricsearch.report.describe import describe
from fabricsearch.report.diagram import tier_diagram
from fabricsearch.report.document import Section, Table
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.exports.order import bom_csv
from fabricsearch.report.placements import placement_section
from fabricsearch.simulate.evaluator import Evaluator


def sketch(campaign: Campaign, design: Design) -> Dossier:
    """The description, the diagram and the bill, which need no simulation."""
    candidate = assemble(design, campaign)
    installation = install(candidate, campaign)
    names = node_names(installation, site_names(design, campaign))
    return _sketch(campaign, candidate, installation, names)


def study(campaign: Campaign, design: Design, stress: bool = False, final: bool = True) -> Dossier:
    """The sketch, and what simulating the design shows.

    Its failures are the `final` stage's, which take seconds, or else the screen's.
    """
    evaluator = _evaluator(campaign.model_dump_json())
    candidate = evaluator.prepare(design)
    installation = install(candidate, campaign)
    names = node_names(installation, site_names(design, campaign))
    explanation = evaluator.explain(candidate, final=final)
    stressed = evaluator.stress(candidate) if stress else None
    result = evaluator.score(candidate, "screen")
    return replace(
        _sketch(campaign, candidate, installation, names),
        result=result,
        explanation=explanation,
        stress=stressed,
        routing=findings.routing_section(explanation.routing, campaign),
        findings=[
            findings.breakdown_section(explanation),
            placement_section(result, campaign),
            findings.bottleneck_section(explanation, names),
            findings.failure_section(explanation, names, campaign),
            *([findings.stress_section(stressed)] if stressed else []),
        ],
    )


@lru_cache(maxsize=2)
def _evaluator(campaign_json: str) -> Evaluator:
    """An evaluator keeps the campaign's traffic, so the next design starts sooner."""
    return Evaluator(Campaign.model_validate_json(campaign_json))


def _sketch(
    campaign: Campaign, candidate: Candidate, installation: Installation, names: list[str]
) -> Dossier:
    anatomy = dissect(candidate.wiring.graph, campaign.cluster.gpus_per_server)
    return Dossier(
        key=candidate.wiring.key,
        description=Section("The wiring", [*describe(anatomy), *stored_notes(candidate.design)]),
        diagram=tier_diagram(anatomy, names),
        bill=_bill_section(candidate, installation),
        bom_csv=bom_csv(installation.lines),
    )


def _bill_section(candidate: Candidate, installation: Installation) -> Section:
    """One row a part. The exported bill also splits cables by length."""
    parts: dict[tuple[str, ...], list[Line]] = {}
    for line in installation.lines:
        parts.setdefault((line.kind, line.name, line.status), []).append(line)
    cost = sum((line.total for line in installation.lines), Decimal(0))
    rows = [_bill_row(lines, cost) for lines in parts.values()]
    racks = {device.rack for device in installation.devices if device.tier}
    own_racks = len(racks - {d.rack for d in installation.devices if not d.tier})
    bill, cables = candidate.bill, installation.cables
    return Section(
        "Bill of materials",
        [
            f"{text.count(bill.switches, 'switch')}, {text.count(own_racks, 'network rack')} and "
            f"{text.count(bill.links, 'cable')} of up to {max(c.length_m for c in cables):g} m. "
            f"The fabric draws {text.power(bill.watts)}."
        ],
        Table(
            ["Kind", "Part", "Quantity", "Unit price", "Total", "Share"],
            rows,
            words=(0, 1),
            total=["Total", "", "", "", f"{cost:,f}", ""],
        ),
    )


def _bill_row(lines: list[Line], cost: Decimal) -> list[str]:
    prices = sorted({line.unit_price for line in lines})
    total = sum((line.total for line in lines), Decimal(0))
    kind, name, *_, sku, status = lines[0]
    return [
        ("NIC" if kind == "nic" else kind.capitalize()) + f", {status}" * (status != "new"),
        name + f" ({sku})" * (sku not in (None, name)),
        f"{sum(line.quantity for line in lines):,f}",
        "-".join(f"{price:,f}" for price in dict.fromkeys([prices[0], prices[-1]])),
        f"{total:,f}",
        f"{total / (cost or 1):.0%}",
    ]
