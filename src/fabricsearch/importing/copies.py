"""Without ports, nothing tells a table that was pasted twice from one of parallel cables."""

from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from itertools import filterfalse

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import refusal
from fabricsearch.importing.cells import links_of
from fabricsearch.importing.stated_speeds import StatedSpeeds
from fabricsearch.importing.tables import Cable, by_table

_LEAST_SWITCHES = 4


def check_copies(
    cables: list[Cable], hosts: set[str], speeds: StatedSpeeds, is_plain: bool
) -> None:
    """Parallel cables are written together, or at least switch by switch.

    A program may write a plain list in any order, so there a copy must also give the leaves more
    uplinks than their GPUs can fill, or take in the GPUs' rows.
    """
    name = cache(plain_name)

    def is_uplink(cable: Cable) -> bool:
        return name(cable.a) not in hosts and name(cable.b) not in hosts

    def gbps(rows: Iterable[Cable]) -> float:
        return sum(links_of(cable) * float(speeds.roughly(cable) or 0) for cable in rows)

    bare = by_table([cable for cable in cables if not (cable.a_port or cable.b_port)])
    for own in (
        _in_order(own) for table, own in bare.items() if not table.header.having("a_label")
    ):
        up = [*filter(is_uplink, own)]
        parts = [up, [*filterfalse(is_uplink, own)]]
        if is_plain:
            down = [*filterfalse(is_uplink, cables)]
            leaves = {name(end) for cable in down for end in (cable.a, cable.b)}
            of_leaves = (each for each in up if name(each.a) in leaves or name(each.b) in leaves)
            parts = [own] * all(parts) + [up] * (_is_twice(up) and gbps(of_leaves) > gbps(down))
        for rows in filter(_is_twice, parts):
            half = len(rows) // 2
            raise refusal(
                f"the {half:,} rows from line {rows[half].line} on repeat those from line "
                f"{rows[0].line} on, and no ports tell whether the table was pasted twice. If so, "
                "delete the copy. If each row is a cable of its own, sort the rows, or give each "
                "pair one row and a quantity"
            )


def _in_order(cables: list[Cable]) -> list[Cable]:
    """Graphviz gives edges node by node. Any that the text does not spell out come first."""
    places: dict[tuple[str, str], list[int]] = defaultdict(list)
    for at, pair in enumerate(cables[0].table.as_written):
        places[pair].append(at)
    return sorted(cables, key=lambda cable: (places.get((cable.a, cable.b)) or [-1]).pop())


def _is_twice(cables: list[Cable]) -> bool:
    """The second half is the first, which has several devices at each end and is no such pair."""
    half = len(cables) // 2
    rows = [cable.row.cells for cable in cables]
    if rows[:half] != rows[half:] or rows[: half // 2] == rows[half // 2 : half]:
        return False
    one, other = {cable.a for cable in cables}, {cable.b for cable in cables}
    return len(one) > 1 and len(one | other) >= _LEAST_SWITCHES
