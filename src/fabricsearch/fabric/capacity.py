"""Find out that a site's racks or routes allow no wiring at all. Each test is a sound bound."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.fabric.floor import STEPS_PER_M, Floor, Size, stock_steps
from fabricsearch.fabric.graph import components
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.shape import MAX_SWITCHES
from fabricsearch.fabric.siting import Sizes


class _Leaf(NamedTuple):
    """A switch with all its ports at one speed."""

    empty: Size
    full_watts: int
    ports: int


def rack_problems(catalogue: Catalogue, gpu_speeds: set[int]) -> Iterator[Problem]:
    """Racks must hold a switch port for each GPU: in its own hall, if leaves stay there."""
    floor, rows, sizes = catalogue.floor, catalogue.floor.rows, Sizes(catalogue)
    leaves = [
        _Leaf(sizes.of(model.name, ()), sizes.least_watts(model, gbps), ports)
        for _, model in catalogue.switches
        for gbps, ports in model.ports.items()
        if gbps in gpu_speeds
    ]
    in_server_rack, _ = _most_ports(floor.server_rack, leaves)
    in_rack, limit = _most_ports(floor.network_rack, leaves)
    u, watts = floor.network_rack
    if not in_server_rack and not in_rack:
        least_u, least_watts = np.min([leaf.empty for leaf in leaves], axis=0)
        needs = f"{least_u} U" if limit == "u" else f"{least_watts / 1000:g} kW"
        path: FieldPath = ("site", "network_rack", limit)
        text = f"no switch fits in a rack, since each takes at least {needs}; raise it"
        yield Problem(path if floor.site else ("cluster", "network_rack_u"), text)
    elif floor.site:
        network_racks = np.bincount(floor.grid.hall, rows.west + rows.east).astype(np.int64)
        racks = np.array([hall.racks for hall in floor.halls])
        ports = racks * in_server_rack + network_racks * in_rack
        gpus = np.diff(np.minimum(racks.cumsum() * floor.gpus_per_rack, floor.gpus), prepend=0)
        parts: list[tuple[FieldPath, str, int | slice]] = [(("site",), "the site", slice(None))]
        if floor.site.leaves_stay_in_hall and floor.site.halls:
            halls = enumerate(floor.halls)
            parts = [(("site", "halls", n, "network_racks"), f"hall {h.name}", n) for n, h in halls]
        for path, name, own in parts:
            if ports[own].sum() < gpus[own].sum():
                yield Problem(
                    path,
                    f"{name} has {gpus[own].sum():,} GPUs, but with {network_racks[own].sum():,} "
                    f"network racks of {u} U and {watts / 1000:g} kW it holds switches for at most "
                    f"{ports[own].sum():,}; add network racks, or raise site.network_rack.{limit}",
                )


def _most_ports(room: Size, leaves: list[_Leaf]) -> tuple[int, str]:
    """In one rack, and the limit that decides that."""
    low = [leaf for leaf in leaves if leaf.empty.u <= room.u]
    if not (fitting := [leaf for leaf in low if leaf.empty.watts <= room.watts]):
        return 0, "kw" if low else "u"
    u, empty, full, ports = np.array([(*leaf.empty, *leaf[1:]) for leaf in fitting]).T
    switches = np.arange(1, min(room.u, MAX_SWITCHES) + 1)
    port_watts = max(((full - empty - 1) / ports).min(), 1e-9)  # Both are rounded up.
    partly_lit = (room.watts + 1 - switches * (empty.min() - 1)) / port_watts
    by_power = min(
        np.minimum(switches * ports.max(), partly_lit).max(),
        (room.watts * ports / np.maximum(full - 1, 1e-9)).max(),
    )
    by_height = int((room.u * ports // u).max())
    return (by_height, "u") if by_height <= by_power else (int(by_power), "kw")


def route_problems(floor: Floor, reach_steps: int) -> Iterator[Problem]:
    """The routes that some cable spans must join all the halls that have servers."""
    routes, names = floor.site.routes if floor.site else (), [hall.name for hall in floor.halls]
    steps = np.array([stock_steps(round(r.metres * 1000) + floor.slack_mm) for r in routes])
    a, b = np.array([[*map(names.index, r.between)] for r in routes], np.intp).reshape(-1, 2).T
    part = components(len(names), a[steps <= reach_steps], b[steps <= reach_steps])
    if len({part[index] for index, hall in enumerate(floor.halls) if hall.racks}) > 1:
        index = min(np.flatnonzero(part[a] != part[b]).tolist(), key=steps.__getitem__)
        yield Problem(
            ("site", "routes", index, "metres"),
            f"a link along it takes {steps[index] / STEPS_PER_M:,g} m with slack, and none reaches "
            f"beyond {reach_steps / STEPS_PER_M:,g} m, so the halls cannot be joined; add optics "
            "that do",
        )
