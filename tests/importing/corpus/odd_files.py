"""Files whose form, and not their rows, once gave another wiring than was meant."""

import io
import itertools
import re
import zipfile

import pytest

from fabricsearch.campaign.errors import InputError
from tests.importing.hall import DOWN, HEADER, ROWS, UP
from tests.importing.readings import (
    Case,
    built,
    design_of,
    dot,
    meaning,
    plain,
    plain_with,
    sheet,
)
from tests.importing.workbooks import as_csv, as_workbook

PAIRS = [[f"lf{low}", f"sp{top}", 3] for low in range(8) for top in range(2)]
COUNTED = {"Hosts": [HEADER, *DOWN], "Up": [["Leaf", "Spine", "Qty"], *PAIRS]}
THIRD = [[f"lf{low}", "swp30", "sp2", f"swp{low + 1}"] for low in range(8)]


def rewritten(book, *changes):
    data = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(book)) as old, zipfile.ZipFile(data, "w") as new:
        for name in old.namelist():
            text = old.read(name).decode()
            for part, pattern, replacement in changes:
                text = re.sub(pattern, replacement, text) if name.endswith(part) else text
            new.writestr(name, text)
    return data.getvalue()


def with_edges(more, rows=DOWN):
    return dot(rows)[:-1] + more.encode() + b"\n}"


def marked(title, usual, odd):
    return sheet([[*row, usual] for row in ROWS] + [[*row, odd] for row in THIRD], [*HEADER, title])


READ = {
    "indented strict": dot(opening="\t strict graph {"),
    "a comment like a graph": dot(opening='/*\ngraph {2}\n*/ strict graph "a, b" // x, y\n{'),
    "a brace in the last comment": dot() + b"\n// was: graph old {}\n",
    "invisible edges": with_edges("lf0 -- lf1 -- lf2 [style=invis]", ROWS),
    "counted edges": with_edges("\n".join(f"{a} -- {b} [count={n}]" for a, b, n in PAIRS)),
    "edges with one key": dot(edge='"{}":"{}" -- "{}":"{}" [key=0]'),
    "groups of nodes": with_edges("{lf0 lf1 lf2 lf3 lf4 lf5 lf6 lf7} -- {sp0 sp1}\n" * 3),
    "tables side by side": as_csv(
        [*one, "", *other] for one, other in zip([HEADER, *DOWN], [HEADER, *UP], strict=True)
    ),
    "a header far down": as_workbook({"A": [HEADER, *DOWN], "B": [["x"]] * 30 + [HEADER, *UP]}),
    "a second header": sheet([*DOWN, ["Leaf", "Uplink", "Spine", "Downlink"], *UP]),
    "free second ports": sheet(
        [r for a, p, *far in DOWN for r in ([a, p, *far], [a, f"{p}b"] + [""] * 2)] + UP
    ),
    "a first column Name": sheet([["cable", *row] for row in ROWS], ["Name", *HEADER]),
    "ends with colons": sheet([[f"{a}:{p}", f"{b}:{q}"] for a, p, b, q in ROWS], ["From", "To"]),
    "slot and port": sheet(
        [[a, *((p[5:], 1) if "mlx" in p else ("", p)), b, q] for a, p, b, q in ROWS],
        ["Source", "Slot", "Port", "Destination", "Port"],
    ),
    "two speeds that agree": sheet(
        [[*r, 400000, "400G"] for r in ROWS], [*HEADER, "Mbps", "Speed"]
    ),
    "a column in bytes": sheet([[*row, 50] for row in ROWS], [*HEADER, "Bandwidth (GB/s)"]),
    "power cables": sheet(
        [[*row, "dcim.interface"] for row in ROWS] + [[*row, "dcim.powerport"] for row in THIRD],
        [*HEADER, "side_a_type"],
    ),
}


PREFIXED = ("sheet2.xml", r"<(/?)(?=[a-z])", r"<\1x:"), ("sheet2.xml", "xmlns=", "xmlns:x=")
NO_VALUE = ("sheet2.xml", r'(<c r="C3")><v>3</v>', r'\1 t="str"><f>6/2</f>')
ZERO = ("sheet2.xml", r'(<c r="C3">)<v>3', r"\1<f>6/2</f><v>0")
STALE = ("workbook.xml", 'fullCalcOnLoad="1"', 'fullCalcOnLoad="true"')
FAR = as_workbook(COUNTED, lambda page: page.write("CV1000000", 1))
QUOTES = ["", *[""] * 60, '"', '"', *[""] * 34]
WIDE = [" ".join(f"{side}{n}" for n in range(5000)) for side in "ab"]
REFUSED = {
    "an unsaved text formula": (rewritten(as_workbook(COUNTED), NO_VALUE), "C3 has no saved"),
    "with a prefix": (rewritten(as_workbook(COUNTED), NO_VALUE, *PREFIXED), "C3 has no saved"),
    "a placeholder": (rewritten(as_workbook(COUNTED), ZERO, STALE), "C3 has no saved"),
    "cells past the limit": (rewritten(FAR, *PREFIXED), "the limit is 16,777,216 cells"),
    "a merged quantity": (
        as_workbook(COUNTED, lambda page: page.merge_range("C2:C3", 6)),
        "line 3 of 'Up' has '6' in the column 'Qty', merged",
    ),
    "a hidden sheet of uplinks": (
        as_workbook({"A": [HEADER, *DOWN], "B": [HEADER, *UP]}, lambda page: page.hide()),
        "sheet 'B' is not read",
    ),
    "a matrix": (
        as_workbook({"A": [HEADER, *DOWN], "B": [["", "x", "y"], *([a, 3, 3] for a, *_ in PAIRS)]}),
        "sheet 'B' is not read",
    ),
    "uplinks in prose": (
        as_workbook({"A": [HEADER, *DOWN], "B": [["Each leaf has 3 links to each of 2 spines"]]}),
        None,
    ),
    "a sheet of ranks": (
        as_workbook({"A": [HEADER, *ROWS], "B": [["Host", "Rank"], ["n1", 7]]}),
        "sheet 'B' is not read",
    ),
    "halves with no ports": (
        as_workbook(
            {"A": [HEADER, *DOWN]}
            | {name: [HEADER, *([r[0], "-", r[2], "?"] for r in UP[:24])] for name in "BC"}
        ),
        "several tables",
    ),
    "a change log": (
        as_workbook({"A": [HEADER, *ROWS], "Log": [["From", "To"], ["sp0", "sp1"]]}),
        "table=Log",
    ),
    "ditto marks": (
        "\n".join(",".join([*r, q]) for r, q in zip([HEADER, *ROWS], QUOTES, strict=True)).encode(),
        "names 'sp1'",
    ),
    "a mark in another language": (
        marked("Notes", "", "entfällt"),
        "'Notes' sets some rows apart: 'entfällt'",
    ),
    "a later phase": (marked("Bauabschnitt", 1, 2), "'Bauabschnitt' sets some rows apart: '2'"),
    "a heading": (sheet([*ROWS, ["Entfernt"], *THIRD]), "heading sets some rows apart: 'Entfernt'"),
    "an addition to a name": (
        sheet(
            DOWN + [[a, p, b + " (neu)" * (at % 4 > 1), q] for at, (a, p, b, q) in enumerate(UP)]
        ),
        r"'sp0 \(neu\)' is not named as",
    ),
    "an unknown kind of range": (
        sheet(
            DOWN + [[a, f"{10 + 3 * int(b[2])}:{12 + 3 * int(b[2])}", b, ""] for a, b, _ in PAIRS]
        ),
        None,
    ),
    "spines named for management": (
        sheet(DOWN + [[a, p, f"{b}-mgmt", q] for a, p, b, q in UP]),
        None,
    ),
    "uplinks that seem slow": (
        sheet([[*row, 400] for row in DOWN] + [[*row, 4] for row in UP], [*HEADER, "Speed"]),
        None,
    ),
    "half a port": (
        sheet([[*row, "NDR", "2x"] for row in ROWS], [*HEADER, "Speed", "Width"]),
        "'2x' in the column 'Width'",
    ),
    "a speed among other words": (
        sheet([[*row, "200G optic"] for row in ROWS], [*HEADER, "Notes"]),
        "mentions '200G optic'",
    ),
    "a subgraph's speed": (with_edges("subgraph up { gbps=200; x -- y }", ROWS), "subgraph 'up'"),
    "a manager in a server's place": (
        sheet([*DOWN[:44], *(["admin", *row[1:]] for row in DOWN[44:46]), *UP]),
        "'admin' has 2 cables",
    ),
    "a cable on another leaf": (
        sheet([[*DOWN[0][:2], "lf1", "swp40"], *ROWS[1:]]),
        "'lf1' has 7 x 400G to GPUs",
    ),
    "a far end shown once": (
        sheet(DOWN + [row if at % 2 == 0 else [*row[:2], "", ""] for at, row in enumerate(UP)]),
        "'sp0' is alone in its tier",
    ),
    "a quantity shown once": (
        as_workbook(
            COUNTED
            | {
                "Up": [
                    ["Leaf", "Spine", "Qty"],
                    *([a, b, 3 if b == "sp0" else ""] for a, b, _ in PAIRS),
                ]
            }
        ),
        "no quantity: 8 rows, the first on line 3 of 'Up'",
    ),
    "a quantity in a heading": (
        sheet([*DOWN, ["Uplinks, 3 each"], *([a, "", b, ""] for a, b, _ in PAIRS)]),
        "How many links is each",
    ),
    "rows left to the reader": (sheet([*ROWS, ["and likewise for sp12"]]), None),
    "a row for each fibre": (
        sheet(
            DOWN + [[a, f"{p} {way}", b, f"{q} {way}"] for a, p, b, q in UP for way in ("Tx", "Rx")]
        ),
        "form of the ports",
    ),
    "both ends by other numbers": (
        sheet(ROWS + [[b, f"{q}00", a, f"{p}00"] for a, p, b, q in UP]),
        None,
    ),
    "one slower uplink": (
        sheet([[*row, 200 if row == UP[0] else 400] for row in ROWS], [*HEADER, "Speed"]),
        "slower than any in the catalogue: 1 row",
    ),
    "too many edges": ("graph {{ {{{}}} -- {{{}}} }}".format(*WIDE).encode(), "2,097,152 links"),
    "endless quotes": (b"graph {" + b'\\"' * 200_000 + b"}", "not valid DOT"),
}
"""Each with the cause that is named, or None if only the counts show it."""


def offered_hosts(data, mapping, question):
    with pytest.raises(InputError, match="rank order") as refusal:
        design_of(data, mapping, question)
    return built(design_of(data, re.search("hosts: .*", str(refusal.value))[0], question), question)


ONE_SPINE = DOWN + [[a, f"swp{10 + at % 3}", b, q] for at, (a, _, b, q) in enumerate(UP[::2])]
"""What is left without the last spine, whose cables had each leaf's last ports."""


def halves(ports):
    """Each host's first two GPUs share a leaf, so the order of its ports decides the wiring."""
    down = [[f"n{g // 4}", ports[g % 4], f"lf{g // 12 * 2 + g % 4 // 2}", ""] for g in range(48)]
    return sheet(down + UP)


def among_leaves(pairs):
    rows = [f"gpu{gpu},sw{gpu // 2},400" for gpu in range(48)]
    return "\n".join(["a,b,gbps", *rows, *(f"sw{a},sw{b},400" for a, b in pairs)])


IN_HALVES = plain([(g, f"lf{g // 12 * 2 + g % 4 // 2}") for g in range(48)])
MESH = [*itertools.combinations(range(24), 2)]
SLOWER = ("half a port", "a speed among other words", "a subgraph's speed")
LOST = {
    "the last spine": sheet(ONE_SPINE),
    "a spine in the middle": sheet([row for row in ROWS if row[2] != "sp1"]),
}
CASES = {
    **meaning(plain(), READ | LOST | {name: data for name, (data, _) in REFUSED.items()}),
    **{name: Case(REFUSED[name][0], plain_with(UP, 200)) for name in SLOWER},
    **meaning(
        IN_HALVES,
        {
            f"ports {ports}": halves(ports)
            for ports in (
                ["ens2", "ens7", "ens1", "ens9"],
                ["mlx5_0", "mlx5_10", "mlx5_11", "mlx5_3"],
                ["0x0c", "0x4b", "0x54", "0xa1"],
                ["mlx5_0", "mlx5_9", "mlx5_3", "mlx5_10"],
            )
        },
    ),
    "a mesh that lost a row": Case(among_leaves(MESH[1:]).encode(), among_leaves(MESH)),
}
