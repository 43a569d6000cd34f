"""The two files of an order: the bill of materials and the cable list."""

from functools import cache
from itertools import chain, compress
from typing import get_args

from fabricsearch.fabric.cable_list import NOTHING, OTHER_GPUS
from fabricsearch.fabric.installation import Line
from fabricsearch.fabric.pricing.catalogue import Unordered
from fabricsearch.importing.columns import EXPORTED_IF_ANY
from fabricsearch.prose.text import csv_text, inert
from fabricsearch.report.exports.plan import ExportPlan

BOM_COLUMNS = ("kind", "name", "quantity", "unit_price", "total", "length_m")
CABLE_COLUMNS = (
    *("a", "a_port", "b", "b_port", "gbps", "cable", "length_m"),
    *("a_rack", "b_rack", "a_label", "b_label"),
)


def bom(plan: ExportPlan) -> dict[str, str]:
    """The bill of materials."""
    return {"bom.csv": bom_csv(plan.installation.lines, plan.options.prices)}


def goods(lines: list[Line]) -> list[Line]:
    """The lines that are parts or licences, and not only money."""
    return [line for line in lines if line.kind not in ("discount", *get_args(Unordered))]


def bom_csv(lines: list[Line], prices: bool = True) -> str:
    """Exact decimals, whose totals add up to the cost. Unused last columns are left out."""
    is_quote = any(line.sku or line.status != "new" for line in lines)
    columns = BOM_COLUMNS + ("sku", "status") * is_quote
    rows = (_bom_row(line, prices) for line in (lines if prices else goods(lines)))
    return csv_text(columns, (row[: len(columns)] for row in rows))


def _bom_row(line: Line, prices: bool) -> list[object]:
    money = (f"{amount:f}" * prices for amount in (line.unit_price, line.total))
    return [
        line.kind,
        inert(line.name),
        f"{line.quantity:f}",
        *money,
        line.length_m,
        inert(line.sku or ""),
        line.status,
    ]


def cables(plan: ExportPlan) -> dict[str, str]:
    """One row a cable, and one for any GPU that has none.

    The labels are the names that the DOT and NetBox exports use.
    """
    devices, safe = plan.installation.devices, cache(inert)
    names = [*map(safe, plan.names)]
    modules = 2 * bool(plan.campaign.hardware.modules)
    is_phased = bool(plan.installation.cables[0].phase)
    has_routes = bool(plan.campaign.site and plan.campaign.site.routes)
    has_legs = bool(modules) or plan.campaign.hardware.has_splitter_cables
    is_given = modules, modules, has_routes, is_phased, has_legs, has_legs, has_legs
    columns = *CABLE_COLUMNS, *compress(EXPORTED_IF_ANY, is_given)
    rows = (
        (
            *(names[link.a], link.a_port, names[link.b], link.b_port),
            *(link.gbps, safe(link.cable), link.length_m),
            *(devices[link.a].rack, devices[link.b].rack),
            *(f"{safe(a.host)}:{safe(a.port)}", f"{safe(b.host)}:{safe(b.port)}"),
            *(safe(link.a_socket.module), safe(link.b_socket.module))[:modules],
            *[" > ".join(link.halls)] * has_routes,
            *(link.phase,) * is_phased,
            *(link.assembly, link.a_socket.leg, link.b_socket.leg) * has_legs,
        )
        for link, a, b in plan.cables
    )
    blanks = [""] * (len(columns) - 3)
    gpus = [device.name for device in devices if not device.ports]
    is_ours = plan.names == [device.name for device in devices]
    gpus += [OTHER_GPUS] * (not is_ours and plan.has_odd_gpus)
    bare = ((gpu, "", NOTHING, *blanks) for gpu in gpus)
    return {"cables.csv": csv_text(columns, chain(rows, bare))}
