"""The installers' files: what each rack holds, and the links on each route."""

from itertools import accumulate

from fabricsearch.fabric.floor import NO_LIMIT
from fabricsearch.fabric.racks import Rack, links_on_routes, racks_of
from fabricsearch.prose.text import csv_text, inert
from fabricsearch.report.exports.plan import ExportPlan

RACK_COLUMNS = (
    *("rack", "hall", "kind", "gpus", "switches", "u", "max_u"),
    *("watts", "switch_watts", "max_switch_watts", "cable_ends", "gpus_cut_off", "contents"),
)
ROUTE_COLUMNS = ("a_hall", "b_hall", "metres", "links", "max_links")


def racks(plan: ExportPlan) -> dict[str, str]:
    """One row for each rack that holds a GPU or a switch."""
    standing, units = racks_of(plan.installation, plan.campaign), {}
    for rack in racks_of(plan.final, plan.campaign) if plan.final else standing:
        for node, below in zip(rack.switches, accumulate(rack.switches.values()), strict=True):
            units[(plan.final or plan.installation).devices[node].name] = rack.room.u + 1 - below
    rows = (
        (
            *(rack.name, rack.hall, "network" if rack.is_network_rack else "server", rack.gpus),
            *(len(rack.switches), sum(rack.switches.values()), rack.room.u),
            *(
                rack.watts,
                rack.switch_watts,
                "" if rack.room.watts == NO_LIMIT else rack.room.watts,
            ),
            *(rack.cable_ends, rack.gpus_cut_off, _contents(rack, plan, units)),
        )
        for rack in standing
    )
    return {"racks.csv": csv_text(RACK_COLUMNS, rows)}


def routes(plan: ExportPlan) -> dict[str, str]:
    """One row for each of the site's routes."""
    if not (links := links_on_routes(plan.installation, plan.campaign)):
        plan.notes.append("The campaign has no site.routes, so the file has no rows.")
    rows = ((*route.between, f"{route.metres:g}", n, route.max_links) for route, n in links.items())
    return {"routes.csv": csv_text(ROUTE_COLUMNS, rows)}


def _contents(rack: Rack, plan: ExportPlan, units: dict[str, int]) -> str:
    """Each switch with its lowest unit, as in `U41 leaf001 (51.2T); U39 spine001 (51.2T)`."""
    switches = ((plan.names[node], plan.installation.devices[node]) for node in rack.switches)
    return inert("; ".join(f"U{units[own.name]} {name} ({own.parts[0]})" for name, own in switches))
