"""A wiring on its site, in words and as a drawing."""

from collections.abc import Callable
from itertools import groupby
from operator import attrgetter

from msgspec import Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.site import Route
from fabricsearch.fabric.installation import Installation
from fabricsearch.fabric.racks import Rack, links_on_routes, racks_of
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table

_WIDTH, _LANE, _PADDING, _HEADING, _MOST_PITCH, _MOST_ROW_PITCH = 600, 14, 8, 22, 40, 16
_MOST_FAILED = 8

Slowdown = Callable[[list[int]], float | None]
"""Failed over healthy step time with some switches down, or None if the job stops."""


class Box(Struct, frozen=True, array_like=True):
    """A hall or a rack. A rack with no switch has no title."""

    x: float
    y: float
    width: float
    height: float
    title: str
    has_gpus: bool = False
    power: float = 0
    """The share of its limit that a rack's switches draw."""


class Duct(Struct, frozen=True):
    """A route, as an SVG path."""

    path: str
    title: str


class FloorPlan(Struct, frozen=True):
    """Halls stand one below another, with their routes to the right."""

    section: Section
    width: int
    height: float
    halls: list[Box]
    racks: list[Box]
    routes: list[Duct]


def floor_plan(
    installation: Installation, campaign: Campaign, slowdown: Slowdown | None
) -> FloorPlan:
    """For one offer's campaign. Without `slowdown`, no rack's loss is simulated."""
    racks, links = racks_of(installation, campaign), links_on_routes(installation, campaign)
    hottest = max(racks, key=lambda rack: (rack.switch_watts / rack.room.watts, len(rack.switches)))
    network = [rack for rack in racks if not rack.gpus]
    sentences = [
        f"It takes {text.count(len(network), 'network rack')} beside "
        f"{text.count(len(racks) - len(network), 'server rack')}. Nearest its limit of "
        f"{text.power(hottest.room.watts)} is {hottest.name}, with "
        f"{text.count(len(hottest.switches), 'switch')} and {text.power(hottest.switch_watts)}.",
        _worst_loss(racks, installation, slowdown),
    ]
    rows = [
        [_ends(route), f"{route.metres:,g} m", f"{number:,}", _limit(route)]
        for route, number in links.items()
    ]
    section = Section("On the site", sentences, Table(["Route", "Length", "Links", "Limit"], rows))
    halls, boxes = _drawn(racks, max(_WIDTH // 2, _WIDTH - _LANE * len(links) - _PADDING))
    halls |= _passages(links, halls)
    bottom = max(hall.y + hall.height for hall in halls.values())
    return FloorPlan(section, _WIDTH, bottom + 1, [*halls.values()], boxes, _ducts(links, halls))


def _worst_loss(racks: list[Rack], installation: Installation, slowdown: Slowdown | None) -> str:
    """Network racks that hold as many switches of each tier are taken to be alike."""
    worst = max(racks, key=attrgetter("gpus_cut_off"))
    if worst.gpus_cut_off:
        return (
            f"The worst rack to lose is {worst.name}, which cuts off "
            f"{text.count(worst.gpus_cut_off, 'GPU')} in other racks."
        )
    safe, unlike = "No rack's loss cuts off a GPU in another rack.", dict[tuple[int, ...], Rack]()
    for rack in sorted((each for each in racks if not each.gpus), key=lambda r: -r.cable_ends):
        unlike.setdefault(tuple(installation.devices[node].tier for node in rack.switches), rack)
    if not (slowdown and unlike):
        return safe
    found = {rack.name: slowdown([*rack.switches]) for rack in [*unlike.values()][:_MOST_FAILED]}
    if stops := [name for name, ratio in found.items() if ratio is None]:
        return f"{safe} Without {stops[0]}, the job stops all the same."
    name = max(found, key=lambda each: found[each] or 0)
    return (
        f"{safe} Of {text.count(len(found), 'kind')} of network rack that the screen tried, the "
        f"worst to lose is {name}: {text.harm(found[name], 0)}."
    )


def _drawn(racks: list[Rack], width: int) -> tuple[dict[str, Box], list[Box]]:
    left, right = (pick(rack.column for rack in racks) for pick in (min, max))
    pitch = min(_MOST_PITCH, (width - 2 * _PADDING) / (right - left + 1))
    halls, boxes, top, row_pitch = {}, [], 1.0, min(pitch, _MOST_ROW_PITCH)
    size = round(0.88 * pitch, 1), round(0.75 * row_pitch, 1)
    for name, group in groupby(racks, attrgetter("hall")):
        own = list(group)
        for rack in own:
            x = _PADDING + pitch * (rack.column - left)
            y = top + _HEADING + row_pitch * (rack.row - own[0].row)
            corner_and_size = round(x, 1), round(y, 1), *size
            power = round(rack.switch_watts / rack.room.watts, 2)
            title = _holding(rack.name, [rack]) if rack.switches else ""
            boxes.append(Box(*corner_and_size, title, rack.gpus > 0, power))
        height = round(_HEADING + row_pitch * (own[-1].row - own[0].row + 1) + _PADDING / 2, 1)
        halls[name] = Box(1, top, width, height, _holding(f"Hall {name}", own))
        top += height + _PADDING
    return halls, boxes


def _passages(links: dict[Route, int], halls: dict[str, Box]) -> dict[str, Box]:
    """Draw below the others each hall that holds no rack, but through which links run."""
    crossed = (name for route, number in links.items() if number for name in route.between)
    last, pitch = [*halls.values()][-1], _HEADING + _PADDING
    top = last.y + last.height + _PADDING
    return {
        name: Box(last.x, top + pitch * place, last.width, _HEADING, f"Hall {name}: only cables")
        for place, name in enumerate(name for name in dict.fromkeys(crossed) if name not in halls)
    }


def _holding(name: str, racks: list[Rack]) -> str:
    gpus, switches = sum(r.gpus for r in racks), sum(len(r.switches) for r in racks)
    power = text.power(sum(rack.switch_watts for rack in racks))
    held = [text.count(gpus, "GPU")] * bool(gpus)
    held += [text.count(switches, "switch"), power] * bool(switches)
    return f"{name}: {', '.join(held)}"


def _ducts(links: dict[Route, int], halls: dict[str, Box]) -> list[Duct]:
    """A hall with neither racks nor links is not drawn, and nor are its routes."""
    ducts = []
    for lane, (route, number) in enumerate(links.items(), 1):
        if halls.keys() >= {*route.between}:
            ends, share = [halls[name] for name in route.between], lane / (len(links) + 1)
            x, (start, end) = ends[0].x + ends[0].width, (h.y + h.height * share for h in ends)
            path = f"M{x:g} {start:.0f}H{x + (_WIDTH - x) * share:.0f}V{end:.0f}H{x:g}"
            ducts.append(Duct(path, f"{_ends(route)}: {text.count(number, 'link')}"))
    return ducts


def _ends(route: Route) -> str:
    return " to ".join(route.between)


def _limit(route: Route) -> str:
    return f"{route.max_links:,}" if route.max_links else text.MISSING
