"""The part of a design's dossier that needs no simulation."""

from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal
from functools import partial
from typing import get_args

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import network_notes
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.installation import Installation, Line, device_names
from fabricsearch.fabric.networks import networks
from fabricsearch.fabric.pricing.catalogue import POWER_UNITS, Unordered
from fabricsearch.fabric.site_names import node_names, site_names
from fabricsearch.importing.notes import stored_notes
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.anatomy import dissect
from fabricsearch.report.describe import describe
from fabricsearch.report.diagram import tier_diagram
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.exports.order import bom_csv, goods
from fabricsearch.report.floor_plan import Slowdown, floor_plan
from fabricsearch.report.ordered import installed
from fabricsearch.simulate.result import Result

_BILL = "Bill of materials"


def sketch(
    campaign: Campaign,
    design: Design,
    prices: bool = True,
    saved: Result | None = None,
    is_rough: bool = False,
) -> Dossier:
    """The description, the diagram and the bill, which need no simulation."""
    candidate = assemble(design, campaign)
    return sketch_of(campaign, candidate, names_of(campaign, candidate), saved, is_rough, prices)


def names_of(campaign: Campaign, candidate: Candidate) -> list[str]:
    """What each node of its graph is called."""
    generic = device_names(candidate.wiring.compact)
    return node_names(generic, site_names(candidate.design, campaign))


def sketch_of(
    campaign: Campaign,
    candidate: Candidate,
    names: list[str],
    saved: Result | None,
    is_rough: bool,
    prices: bool = True,
    slowdown: Slowdown | None = None,
) -> Dossier:
    """The same for a design that is built already. If it has no order, its bill says why."""
    anatomy = dissect(candidate.wiring.graph, campaign.cluster.gpus_per_server)
    offered = campaign.for_offer(candidate.wiring.offer)
    apart = network_notes(networks(candidate.wiring.compact, campaign.limits.gpu_forwarding))
    dossier = partial(
        Dossier,
        key=candidate.wiring.key,
        description=Section(
            "The wiring", [*describe(anatomy), *apart, *stored_notes(candidate.design)]
        ),
        diagram=tier_diagram(anatomy, names),
        phases=len(campaign.cluster.phases),
    )
    try:
        installation = installed(candidate, campaign, saved, is_rough=is_rough)
    except Unbuildable as refusal:
        why = f"It has no order, and so cannot be picked or exported: {refusal}."
        return dossier(bill=Section(_BILL, [why]), bom_csv="")
    return dossier(
        bill=_bill_section(candidate, installation, prices),
        bom_csv=bom_csv(installation.lines, prices),
        floor=floor_plan(installation, offered, slowdown) if campaign.site else None,
    )


def _bill_section(candidate: Candidate, installation: Installation, prices: bool) -> Section:
    """One row a part. The exported bill also splits cables by length."""
    parts: dict[tuple[str, ...], list[Line]] = {}
    for line in installation.lines if prices else goods(installation.lines):
        parts.setdefault((line.kind, line.name, line.status), []).append(line)
    cost = sum((line.total for line in installation.lines), Decimal(0))
    places = text.exact_places(
        x for line in installation.lines for x in (line.unit_price, line.total)
    )
    rows = [_bill_row(lines, installation.orders, cost, places) for lines in parts.values()]
    quantity = "Quantity" + " by phase" * bool(installation.orders)
    table = Table(["Kind", "Part", quantity], [row[:3] for row in rows], words=(0, 1))
    if prices:
        total = ["Total", "", "", "", f"{cost:,.{places}f}", ""]
        table = Table([*table.columns, "Unit price", "Total", "Share"], rows, table.words, total)
    racks = {device.rack for device in installation.devices if device.tier}
    own_racks = len(racks - {d.rack for d in installation.devices if not d.tier})
    bill, cables = candidate.bill, installation.cables
    return Section(
        _BILL,
        [
            f"{text.count(bill.switches, 'switch')}, {text.count(own_racks, 'network rack')} and "
            f"{text.count(bill.links, 'cable')} of up to {max(c.length_m for c in cables):g} m. "
            f"The fabric draws {text.power(installation.totals.milliwatts / POWER_UNITS)}.",
            *_apart(installation.lines) * prices,
            *installation.notes * prices,
        ],
        table,
    )


def _apart(lines: list[Line]) -> list[str]:
    """The order, and what running it adds."""
    totals = defaultdict[str, Decimal](Decimal)
    for line in lines:
        totals[line.kind if line.kind in get_args(Unordered) else "order"] += line.total
    names = {"power": "power", "replacement": "replaced parts"}
    running = [f"{totals[kind]:,.2f} for {name}" for kind, name in names.items() if totals[kind]]
    order = f"The order is {totals['order']:,.2f}. Running it adds {text.listed(running)}."
    return [order] * bool(running)


def _bill_row(
    lines: list[Line], orders: Sequence[list[Line]], cost: Decimal, places: int
) -> list[str]:
    prices = sorted({line.unit_price for line in lines})
    total = sum((line.total for line in lines), Decimal(0))
    kind, name, sku, status = lines[0].kind, lines[0].name, lines[0].sku, lines[0].status
    quantities = (
        sum(
            line.quantity
            for line in order
            if (line.kind, line.name, line.status) == (kind, name, status)
        )
        for order in orders or [lines]
    )
    return [
        ("NIC" if kind == "nic" else kind.capitalize()) + f", {status}" * (status != "new"),
        name + f" ({sku})" * (sku not in (None, name)),
        " + ".join(f"{Decimal(each):,f}" for each in quantities),
        "-".join(f"{price:,.{places}f}" for price in dict.fromkeys([prices[0], prices[-1]])),
        f"{total:,.{places}f}",
        f"{total / (cost or 1):.0%}",
    ]
