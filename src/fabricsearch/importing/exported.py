"""The ranks that our own exports state, so that they read back unchanged."""

from collections import Counter, defaultdict

from fabricsearch.fabric.cable_list import GPU, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.columns import EXPORTED_RANK
from fabricsearch.importing.tables import Cable


def is_export(cables: list[Cable]) -> bool:
    """Whether the rows have our own columns and all their ports, so that no name hides several."""
    headers = (table.header for table in {cable.table for cable in cables})
    is_marked = all(header.having(EXPORTED_RANK, "exported") for header in headers)
    return is_marked and all(cable.a_port and cable.b_port for cable in cables)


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


def with_gpus(cables: list[Cable], server_gpus: int) -> list[Cable]:
    """Replace each cable's host by the GPU that its row states. The host becomes its label."""
    columns = {table: table.header.having(EXPORTED_RANK) for table in {c.table for c in cables}}
    if not any(columns.values()):
        return cables
    ranks = ["".join(map(cable.row.cell, columns[cable.table])) for cable in cables]
    likeness = _likeness_to_a_host(cables, ranks, server_gpus)

    def with_gpu(cable: Cable, rank: str) -> Cable:
        (host, port), (b, b_port) = sorted(
            cable.ends, key=lambda end: likeness[end[0]], reverse=True
        )
        return cable._replace(
            a=f"gpu{rank}", a_port=port, b=b, b_port=b_port, a_label=f"{host}:{port}"
        )

    return [with_gpu(c, rank) if rank else c for c, rank in zip(cables, ranks, strict=True)]


def _likeness_to_a_host(
    cables: list[Cable], ranks: list[str], server_gpus: int
) -> dict[str, tuple[bool, int]]:
    """A host is written first, but a graph's edges have no direction, and programs turn them.

    It has all the cables of some GPUs of one server, and no others.
    """
    of_device, firsts, in_all = (
        defaultdict[str, Counter[str]](Counter),
        Counter[str](),
        Counter(ranks),
    )
    for cable, rank in zip(cables, ranks, strict=True):
        for device, vote in (cable.a, 1), (cable.b, -1):
            of_device[device][rank] += 1
            firsts[device] += vote

    def may_be_a_host(own: Counter[str]) -> bool:
        has_all = all(GPU.fullmatch(f"gpu{rank}") and own[rank] == in_all[rank] for rank in own)
        return has_all and len({int(rank) // server_gpus for rank in own}) == 1

    return {device: (may_be_a_host(own), firsts[device]) for device, own in of_device.items()}
