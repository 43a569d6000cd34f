"""The ranks that our own exports state, so that they read back unchanged."""

from collections import defaultdict

from fabricsearch.fabric.cable_list import GPU, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.columns import EXPORTED_RANK
from fabricsearch.importing.tables import Cable


def check_labels(cables: list[Cable], server_gpus: int) -> None:
    """Whoever edits an export may move a host's port and leave its rank, or the reverse."""
    places: dict[str, dict[tuple[int, int], Cable]] = defaultdict(dict)
    columns = {table: table.header.having("a_label") for table in {c.table for c in cables}}
    for cable in cables:
        label = cable.a_label or "".join(map(cable.row.cell, columns[cable.table]))
        host, _, port = plain_name(label).rpartition(":")
        if host and (gpu := GPU.fullmatch(plain_name(cable.a))):
            rank, named = int(gpu[1]), GPU.match(port)
            places[host].setdefault(
                (rank // server_gpus, rank - int(named[1]) if named else 0), cable
            )
    odd = [host for host, each in places.items() if len(each) > 1]
    if 0 < 2 * len(odd) <= len(places):
        one, other, *_ = places[odd[0]].values()
        raise refusal(
            f"lines {one.line} and {other.line} give ports of {shown(odd[0])} the ranks of "
            f"{one.a} and {other.a}, which do not go with their names. If a cable was moved, "
            "change the switch's end of its row, and leave the host's port with its rank"
        )


def with_gpus(cables: list[Cable]) -> list[Cable]:
    """Replace each cable's host by the GPU that its row states. The host becomes its label."""
    columns = {table: table.header.having(EXPORTED_RANK) for table in {c.table for c in cables}}
    return [
        cable._replace(a=f"gpu{rank}", a_label=f"{cable.a}:{cable.a_port}")
        if (rank := "".join(map(cable.row.cell, columns[cable.table])))
        else cable
        for cable in cables
    ]
