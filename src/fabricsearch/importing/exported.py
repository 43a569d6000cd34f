"""What our own DOT and NetBox exports say of a cable, so that they read back unchanged."""

import re
from collections import defaultdict
from typing import NamedTuple

from fabricsearch.fabric.cable_list import GPU, OTHER_GPUS, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.columns import EXPORTED_RANK
from fabricsearch.importing.tables import ROWS_BEFORE_HEADER, Cable, Contents

COMMENT_MARK = "fabricsearch:"
UNNAMED_PORT = "unnamed"
"""With a number, a port that has no name beside some that have."""

_FACT = re.compile(r"(\w+)=(\w+)")
_NETBOX = "side_a_device", "side_b_device", "comments"


class Facts(NamedTuple):
    """A NetBox cable's comment has those that are not empty."""

    gbps: str = ""
    gpu: str = ""
    """Of the GPU at end a."""
    known_switch: str = ""
    """`a`, `b` or `ab`."""
    uncabled_gpus: str = ""

    def comment(self) -> str:
        return " ".join([COMMENT_MARK, *(f"{k}={v}" for k, v in self._asdict().items() if v)])


def facts_in(comment: str) -> Facts:
    said = dict(_FACT.findall(comment[:500])) if comment.startswith(COMMENT_MARK) else {}
    return Facts(*(said.get(name, "") for name in Facts._fields))


def spread_comments(rows: list[list[str]], contents: Contents) -> None:
    """Give what the NetBox export says in its `comments` columns of its own, after the others."""
    titles = ([*map(plain_name, row)] for row in rows[:ROWS_BEFORE_HEADER])
    top, header = next((each for each in enumerate(titles) if {*_NETBOX} <= {*each[1]}), (0, []))
    if not header:
        return
    a, b, comment = map(header.index, _NETBOX)
    for row in rows[top + 1 :]:
        if len(row) == len(header):
            facts = facts_in(row[comment])
            row[comment] = "" if any(facts) else row[comment]
            row += facts.gbps, facts.gpu
            ends = {"a": row[a], "b": row[b]}
            contents.switches += [name for end, name in ends.items() if end in facts.known_switch]
            contents.bare_gpus += [OTHER_GPUS] * bool(facts.uncabled_gpus)
    rows[top] += "gbps", EXPORTED_RANK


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
    """With the GPU that a cable's row states in place of its host, which becomes its label."""
    columns = {table: table.header.having("exported rank") for table in {c.table for c in cables}}
    return [
        cable._replace(a=f"gpu{rank}", a_label=f"{cable.a}:{cable.a_port}")
        if (rank := "".join(map(cable.row.cell, columns[cable.table])))
        else cable
        for cable in cables
    ]
