"""NetBox's CSV files: the cables that it imports or exports, and its lists of connections."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from fabricsearch.fabric.cable_list import OTHER_GPUS, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.columns import EXPORTED_RANK, Bookkeeping
from fabricsearch.importing.tables import ROWS_BEFORE_HEADER, Contents

COMMENT_MARK = "fabricsearch:"

_FACT = re.compile(r"(\w+)=(\w+)")
_LAYOUTS = (
    ("side_a_device", "side_a_name", "side_b_device", "side_b_name"),
    ("device a", "termination a", "device b", "termination b"),
    ("device", "interface", "connection", "connection"),
    ("device", "name", "connection", "connection"),
)
"""Of its import of cables, and of its exports of cables, connections and interfaces."""
_BOOKKEEPING = re.compile(
    r"id|label|type|length(_unit)?|colou?r( name)?|created|last updated|side_._(site|type)|"
    r"(rack|location|site)( [ab])?|cable( color)?|link peers|mac address|mtu|ip addresses"
)
_TYPES = ("side_a_type", "side_b_type")
_EXPORTED = ("comments", "description", "type", "length", "length_unit")
"""What our export fills, from a quote that may not be this campaign's."""
_TAGGED = re.compile(r"(.+?) \(.+\)")


class Facts(NamedTuple):
    """Our export puts those that are not empty in a cable's comment."""

    gbps: str = ""
    gpu: str = ""
    """Of the GPU at end a."""
    uncabled_gpus: str = ""

    def comment(self) -> str:
        return " ".join([COMMENT_MARK, *(f"{k}={v}" for k, v in self._asdict().items() if v)])


def facts_in(comment: str) -> Facts:
    said = dict(_FACT.findall(comment[:500])) if comment.startswith(COMMENT_MARK) else {}
    return Facts(*(said.get(name, "") for name in Facts._fields))


def rewrite_netbox(rows: list[list[str]], contents: Contents) -> None:
    """If the rows are NetBox's, give them a plain list's columns, and mark its bookkeeping.

    Each stays on its line, and in a workbook keeps its style.
    """
    for top, row in enumerate(rows[:ROWS_BEFORE_HEADER]):
        titles = [*map(plain_name, row)]
        if layout := next((each for each in _LAYOUTS if set(each) <= set(titles)), None):
            _rewrite(rows[top:], top + 1, titles, [*map(titles.index, layout)], contents)
            return
        if {"id", *_LAYOUTS[1][1::2]} <= set(titles) and not any("device" in t for t in titles):
            raise refusal(
                "it is NetBox's list of cables without the columns Device A and Device B. Export "
                "it with `All Data` in place of `Current View`"
            )


def _rewrite(
    rows: list[list[str]], top: int, titles: list[str], ends: list[int], contents: Contents
) -> None:
    comment = titles.index("comments") if "comments" in titles else None
    types = [at for at, title in enumerate(titles) if title in _TYPES]
    others = [at for at in range(len(titles)) if at not in (*ends, *types)]
    cables, not_data = [], 0
    for line, row in enumerate(rows[1:], top + 1):
        if sum(map(bool, row)) < 2 or row == rows[0]:
            row[:] = [cell for cell in row if cell][:1] * (row != rows[0])
            continue
        row += [""] * (len(titles) - len(row))
        if not _is_data([row[at] for at in types], line):
            row[:], not_data = [], not_data + 1
            continue
        a, a_port, b, b_port = (row[at].strip() for at in ends)
        if ends[2] == ends[3]:
            b, b_port = _far_end(b, line)
        facts = facts_in(row[comment]) if comment is not None else Facts()
        contents.bare_gpus += [OTHER_GPUS] * bool(facts.uncabled_gpus)
        is_ours = (at for at in others if any(facts) and titles[at] in _EXPORTED)
        for at in is_ours:
            row[at] = ""
        row[:] = a, a_port, b, b_port, facts.gbps, facts.gpu, *(row[at] for at in others)
        cables.append(row)
    rows[0][:] = (
        "a",
        "a_port",
        "b",
        "b_port",
        "gbps",
        EXPORTED_RANK,
        *(
            (Bookkeeping if _BOOKKEEPING.fullmatch(titles[at]) else str)(rows[0][at])
            for at in others
        ),
    )
    _drop_asset_tags(cables)
    if not_data:
        contents.notes.append(f"Left out, as NetBox's power or console cables: {not_data:,} rows.")


def _is_data(types: Sequence[str], line: int) -> bool:
    if panel := next((each for each in types if each.endswith(("frontport", "rearport"))), ""):
        raise refusal(
            f"line {line} ends at a patch panel ({shown(panel)}). Export NetBox's list of "
            "interface connections, which follows each path through its panels"
        )
    return not any(each.startswith(("dcim.power", "dcim.console")) for each in types)


def _far_end(connection: str, line: int) -> tuple[str, str]:
    device, _, port = connection.partition(" > ")
    if " > " in port or (connection and not port):
        raise refusal(
            f"line {line}: the connection {shown(connection)} is not one device's port, as "
            "`leaf1 > swp1` is. Export NetBox's list of cables, with its devices and terminations"
        )
    return device, port


def _drop_asset_tags(rows: list[list[str]]) -> None:
    """NetBox shows a device as `name (asset tag)`. The tag stays if two devices share a name."""
    names = {row[at] for row in rows for at in (0, 2)}
    bare = {name: found[1] if (found := _TAGGED.fullmatch(name[:300])) else name for name in names}
    uses = Counter(bare.values())
    for row in rows:
        row[0], row[2] = (bare[name] if uses[bare[name]] == 1 else name for name in row[:3:2])
