"""The room: servers fill racks in rank order, row by row, and network racks end each row.

Prices play no part, so a new quote moves nothing.
"""

from typing import NamedTuple

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.portable import inner

STEPS_PER_M = 2
"""Lengths are counted in steps of half a metre."""
_HALF_METRE_STOCK_M = 3


class Floor(NamedTuple):
    """Everything about a cluster that decides a cable's length."""

    gpus: int
    gpus_per_rack: int
    racks: int
    racks_per_row: int
    rack_pitch_mm: int
    row_pitch_mm: int
    slack_mm: int
    server_rack_slots: int
    network_rack_slots: int


def floor_of(cluster: Cluster) -> Floor:
    """The cluster's room, in whole numbers."""
    gpus_per_rack = min(cluster.gpus, cluster.gpus_per_server * cluster.servers_per_rack)
    racks = ceil_div(cluster.gpus, gpus_per_rack)
    return Floor(
        gpus=cluster.gpus,
        gpus_per_rack=gpus_per_rack,
        racks=racks,
        racks_per_row=min(racks, cluster.racks_per_row),
        rack_pitch_mm=round(cluster.rack_pitch_m * 1000),
        row_pitch_mm=round(cluster.row_pitch_m * 1000),
        slack_mm=round(cluster.cable_slack_m * 1000),
        server_rack_slots=cluster.switch_space_u // cluster.switch_height_u,
        network_rack_slots=max(1, cluster.network_rack_u // cluster.switch_height_u),
    )


@inner
def stock_steps(run_mm: int) -> int:
    """Stock cables come in half metres up to 3 m, and then in whole metres."""
    step_mm = 1000 // STEPS_PER_M
    steps = max(1, (run_mm + (step_mm - 1)) // step_mm)
    return steps + (steps & (steps > _HALF_METRE_STOCK_M * STEPS_PER_M))
