"""Lay out a tier diagram: a few servers, the switches above them, and the links among those.

Every line is a real link. The drawing stays the same size however large the fabric is.
"""

from collections import Counter
from itertools import chain, pairwise, zip_longest
from statistics import fmean

from msgspec import Struct

from fabricsearch.prose import text
from fabricsearch.report.anatomy import Anatomy

WIDTH = 720
LABEL_WIDTH = 118
ROW_HEIGHT = 74
MARGIN = 36
MOST_IN_A_ROW = 24
ROW_WITH_PEERS = 12
UPLINKS_A_SWITCH = 4
PLANE_COLOURS = 8


class Box(Struct, frozen=True):
    """A GPU or a switch. Switches of one plane share a colour."""

    x: float
    name: str
    colour: int


class Row(Struct, frozen=True):
    """The drawn part of a tier."""

    y: float
    title: str
    caption: str
    boxes: list[Box]


class Link(Struct, frozen=True):
    """An SVG path, in the colour of its plane."""

    path: str
    colour: int


class Server(Struct, frozen=True):
    """The frame around a server's drawn GPUs."""

    left: float
    right: float
    name: str
    more_follow: bool


class Diagram(Struct, frozen=True):
    """Rows from the GPUs upward."""

    width: int
    height: int
    rows: list[Row]
    links: list[Link]
    servers: list[Server]


def tier_diagram(anatomy: Anatomy, names: list[str]) -> Diagram:
    """The diagram of a wiring whose nodes have these names."""
    x, servers = _place_gpus(anatomy)
    drawn = [list(x)]
    for index in range(1, len(anatomy.tiers)):
        switches = _choose(anatomy, index, x)
        x |= _spread(anatomy, switches, x)
        if peers := _peers(anatomy, switches):
            x |= _spread(anatomy, switches + peers, x)
        drawn.append(switches + peers)
    planes = sorted({int(anatomy.plane[node]) for node in x} - {-1})
    colours = {plane: place % PLANE_COLOURS for place, plane in enumerate(planes)}
    colour = {node: colours.get(int(anatomy.plane[node]), -1) for node in x}
    height = 2 * MARGIN + ROW_HEIGHT * (len(drawn) - 1)
    rows = [
        Row(
            y=height - MARGIN - ROW_HEIGHT * index,
            title=text.count(len(tier.nodes), tier.noun, tier.plural),
            caption="all drawn" if len(nodes) == len(tier.nodes) else f"{len(nodes)} drawn",
            boxes=[Box(x[node], names[node], colour[node]) for node in nodes],
        )
        for index, (tier, nodes) in enumerate(zip(anatomy.tiers, drawn, strict=True))
    ]
    return Diagram(WIDTH, height, rows, _links(anatomy, x, rows, colour), servers)


def _place_gpus(anatomy: Anatomy) -> tuple[dict[int, float], list[Server]]:
    """The GPUs at both ends of the servers at both ends of the cluster."""
    size = anatomy.gpus_per_server
    count = anatomy.gpus // size
    chosen, slots = _ends(count), _ends(size)
    span = (WIDTH - LABEL_WIDTH) / len(chosen)
    x, servers = {}, []
    for place, (server, following) in enumerate(pairwise([*chosen, count])):
        left, right = LABEL_WIDTH + span * place + 10, LABEL_WIDTH + span * (place + 1) - 10
        for index, slot in enumerate(slots):
            x[server * size + slot] = round(left + (right - left) * (index + 0.5) / len(slots), 1)
        servers.append(
            Server(round(left), round(right), f"server {server}", following > server + 1)
        )
    return x, servers


def _ends(count: int) -> list[int]:
    return sorted({*range(count)[:2], *range(count)[-2:]})


def _choose(anatomy: Anatomy, tier: int, x: dict[int, float]) -> list[int]:
    """Switches of a tier that are linked to what is drawn, the most widely shared first.

    The drawn nodes take turns to bring in a neighbour, so that every plane and pod shows.
    """
    neighbours = [anatomy.arcs.leaving(node).target for node in x]
    offers = [targets[anatomy.tier[targets] == tier].tolist() for targets in neighbours]
    sharers = Counter(switch for offer in offers for switch in set(offer))
    ranked = [sorted(set(offer), key=lambda switch: (-sharers[switch], switch)) for offer in offers]
    if anatomy.tiers[tier].level > 1:
        ranked = [offer[:UPLINKS_A_SWITCH] for offer in ranked]
    elif any(node < anatomy.gpus and offer for node, offer in zip(x, ranked, strict=True)):
        ranked = [offer for node, offer in zip(x, ranked, strict=True) if node < anatomy.gpus]
    chosen: dict[int, None] = {}
    for turn in zip_longest(*ranked):
        joining = dict.fromkeys(switch for switch in turn if switch is not None)
        if chosen and len(chosen | joining) > MOST_IN_A_ROW:
            break
        chosen |= joining
    return list(chosen)[:MOST_IN_A_ROW] or anatomy.tiers[tier].nodes[:1].tolist()


def _peers(anatomy: Anatomy, switches: list[int]) -> list[int]:
    """More of a tier whose switches are linked to each other, so that those links show."""
    neighbours = [anatomy.arcs.leaving(switch).target for switch in switches]
    offers = [near[anatomy.tier[near] == anatomy.tier[switches[0]]].tolist() for near in neighbours]
    in_turns = dict.fromkeys(chain.from_iterable(zip_longest(*offers)))
    peers = [peer for peer in in_turns if peer is not None and peer not in switches]
    return peers[: max(0, ROW_WITH_PEERS - len(switches))]


def _spread(anatomy: Anatomy, switches: list[int], x: dict[int, float]) -> dict[int, float]:
    """Space switches evenly, each as near as it can be to the nodes below it."""

    def centre(switch: int) -> tuple[float, int, int]:
        below = [node for node in anatomy.arcs.leaving(switch).target.tolist() if node in x]
        below = [node for node in below if node < anatomy.gpus] or below
        return round(fmean([x[node] for node in below] or [0])), anatomy.plane[switch], switch

    step = (WIDTH - LABEL_WIDTH) / len(switches)
    return {
        switch: round(LABEL_WIDTH + step * (place + 0.5), 1)
        for place, switch in enumerate(sorted(switches, key=centre))
    }


def _links(
    anatomy: Anatomy, x: dict[int, float], rows: list[Row], colour: dict[int, int]
) -> list[Link]:
    links = []
    for a in x:
        for b in sorted(set(anatomy.arcs.leaving(a).target.tolist()) & x.keys()):
            if a < b:
                ya, yb = rows[anatomy.tier[a]].y, rows[anatomy.tier[b]].y
                # A link within a tier arches over it.
                arch = f"Q{(x[a] + x[b]) / 2:.1f} {ya - 24 - abs(x[a] - x[b]) / 14:.1f} "
                path = f"M{x[a]} {ya}{arch if ya == yb else 'L'}{x[b]} {yb}"
                links.append(Link(path, colour[b]))
    return links
