"""What our own DOT and NetBox exports say of a cable, so that they read back unchanged."""

import re
from typing import NamedTuple

from fabricsearch.fabric.sheets.tables import Cable

COMMENT_MARK = "fabricsearch:"

_FACT = re.compile(r"(\w+)=(\w+)")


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


def with_gpus(cables: list[Cable]) -> list[Cable]:
    """With the GPU that a cable's row states in place of its host, which becomes its label."""
    columns = {table: table.header.having("exported rank") for table in {c.table for c in cables}}
    return [
        cable._replace(a=f"gpu{rank}", a_label=f"{cable.a}:{cable.a_port}")
        if (rank := "".join(map(cable.row.cell, columns[cable.table])))
        else cable
        for cable in cables
    ]
