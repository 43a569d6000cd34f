"""What a file says beside its rows: in styles, comments, footnotes and marks on cables."""

from tests.fabric.campaigns import CABLES, NICS, campaign
from tests.importing.corpus.odd_files import ONE_SPINE, PAIRS, THIRD, with_edges
from tests.importing.hall import DOWN, HEADER, ROWS, TWO_SPEEDS, UP
from tests.importing.readings import (
    Case,
    dot,
    meaning,
    plain,
    plain_with,
    sheet,
)
from tests.importing.workbooks import as_workbook

MORE = [[a, f"swp3{b[2]}", b, f"swp3{a[2]}"] for a, b, _ in PAIRS]
"""A fourth cable for each leaf and spine."""
BARE = [[a, "", b, ""] for a, b, _ in PAIRS]
EDGES = [f"{a} -- {b}" for a, b, _ in PAIRS]


def with_rows(rows, style=None, **options):
    def touch(page):
        for at, row in enumerate(rows, len(ROWS) + 1):
            page.write_row(at, 0, row, page.book.add_format(style))
            page.set_row(at, options=options)

    return as_workbook({"Cover": [["Offer"]], "Links": [HEADER, *ROWS]}, touch)


def marked(title, usual, odd, rows=MORE, others=ROWS):
    return sheet(
        [[*row, usual] for row in others] + [[*row, odd] for row in rows], [*HEADER, title]
    )


SET_APART = {
    "struck out": with_rows(MORE, {"font_strikeout": True}),
    "hidden": with_rows(THIRD, hidden=True),
    "coloured FF0000": with_rows(THIRD, {"font_color": "red"}),
    "coloured FFFF00": with_rows(MORE, {"bg_color": "yellow"}),
    "entfällt": marked("Notes", "", "entfällt"),
    "Phase": marked("Phase", 1, 2),
    "Include": marked("Include", 1, 0),
    "Cable type": marked("Cable type", "AOC", "-", THIRD),
    "Length": marked("Length", 30, 0),
    "Status": marked("Status", "Installed", ""),
    "Ausbau": sheet([*ROWS, ["Ausbau"], *MORE]),
    "Removed": sheet([*ROWS, ["Removed", "see rev B"], *THIRD]),
    "Future": with_edges(dot(THIRD, 'subgraph cluster_x { label="Future"').decode(), ROWS),
    "retired": with_edges(dot(THIRD, "sp2 [status=retired]").decode()[:-1], ROWS),
}


COUNTED = {
    **{
        words: marked(title, "", words, BARE, DOWN)
        for title, words in [
            ("Notes", "bundle of 3"),
            ("Notes", "dreifach"),
            ("Remarks", "3*400G"),
            ("Cable", "AOC (3 off)"),
            ("Description", "three in parallel"),
            ("Unit", "3"),
        ]
    },
    "three cables": sheet([*DOWN, *BARE, ["Note: each uplink row stands for three cables"]]),
    "(x3)": as_workbook({"Hosts": [HEADER, *DOWN], "Up (x3)": [HEADER, *BARE]}),
    "3 Kabel": as_workbook(
        {"A": [HEADER, *DOWN, *BARE]}, lambda page: page.write_comment("C50", "3 Kabel")
    ),
    "x3": with_edges("".join(f"{edge}; // x3\n" for edge in EDGES)),
    "triple links": with_edges("\n".join(["/* triple links */", *EDGES])),
    "3 links per pair": with_edges("\n".join(['label="3 links per pair"', *EDGES])),
    "three": with_edges("\n".join(f"{edge} [label=three]" for edge in EDGES)),
    "2 links each": ("# 2 links each\n" + plain()).encode(),
}


LOST = {
    "lists 'sp1'": as_workbook(
        {"A": [HEADER, *ONE_SPINE], "B": [["Device", "Rack"], ["sp0", "A1"], ["sp1", "A1"]]}
    ),
    "lists 'sp2'": with_edges("sp2", ROWS),
    "not written out": sheet([*ONE_SPINE, ["..."] * 4]),
    "counts 96 cables": sheet([*ONE_SPINE, ["Total: 96 cables"]]),
    "but there are 72": sheet([*ONE_SPINE, ["Total cables", 96]]),
}


def filtered(page):
    page.autofilter(0, 0, len(ROWS), 3)
    page.filter_column(2, "x == lf0")
    for at, row in enumerate(ROWS, 1):
        page.set_row(at, options={"hidden": row[2] != "lf0"})


def banded(page):
    for at, row in [*enumerate(ROWS, 1)][48::2]:
        page.write_row(at, 0, row, page.book.add_format({"bg_color": "#eeeeee"}))


def old_lengths(page):
    page.write_column("E1", ["Length", 5, 5], page.book.add_format({"font_strikeout": True}))


SOUND = {
    **{
        touch.__name__: as_workbook({"A": [HEADER, *ROWS]}, touch)
        for touch in (filtered, banded, old_lengths)
    },
    "a folded group": as_workbook(
        {"A": [HEADER, *ROWS]}, lambda page: page.set_row(5, options={"hidden": 1, "level": 1})
    ),
    "numbered links": sheet(
        [[*row, ""] for row in DOWN] + [[*row, at % 6 // 2] for at, row in enumerate(UP)],
        [*HEADER, "Link #"],
    ),
    "spines by another name": sheet(
        [[a, p, b.replace("sp", "backbone"), q] for a, p, b, q in ROWS]
    ).replace(b"lf", b"leaf"),
    "numbered rows": "\n".join(
        f"{at or ''},{row}" for at, row in enumerate(plain().split("\n"))
    ).encode(),
    "a total": sheet([*ROWS, ["Total cables", 96]]),
    "comments": with_edges("// Hall 2, rev 3: 400G, 3 links to each spine", ROWS),
    **{
        title: f'"{title}"\n{plain()}'.encode()
        for title in ("Page 2 of 4", "6 uplinks per leaf", "2 units, 4 rails", "3 m cables")
    },
    **{
        title: f'"{title}"\n{plain()}'.encode()
        for title in ("Rev: 2", "Links - rev. 2", "2. Uplinks", "Cable schedule, 3 March 2026")
    },
    "a kind of port": sheet(DOWN + [[a, f"{p} OSFP", b, q] for a, p, b, q in UP]),
    **{
        f"{lower} below leaves": sheet(ROWS)
        .replace(b"lf", lower.encode())
        .replace(b",sp", b",leaf")
        for lower in ("rail", "t0-")
    },
}


FOUR_EACH = sorted(UP + MORE, key=lambda row: (row[0], row[2]))
GREY = {"bg_color": "#eeeeee"}


def styled(rows, style_of, shows=None):
    """`style_of` takes a row's number. With `shows`, a filter hides all but that switch's rows."""

    def touch(page):
        for at, row in enumerate(rows, 1):
            page.write_row(at, 0, row[:4], page.book.add_format(style_of(at)))
            page.set_row(at, options={"hidden": shows and shows not in row})
        if shows:
            page.autofilter(0, 0, len(rows), 3)
            page.filter_column(2, f"x == {shows}")

    return as_workbook({"A": [[*HEADER, "Cable"], *rows]}, touch)


def with_quantities(counts):
    rows = [f"lf{n},sp{spine},400,{count}" for n, count in enumerate(counts) for spine in (0, 1)]
    return "\n".join(["a,b,gbps,quantity", *plain().splitlines()[1:49], *rows])


def dual(without=(), again=()):
    rows = [(gpu, f"leaf-{side}") for side in "ab" for gpu in range(48)]
    rows = [row for row in [*rows, *again] if row not in without]
    return "\n".join(["a,b,gbps", *(f"gpu{gpu},{leaf},200" for gpu, leaf in rows)]).encode()


def by_lanes(lane):
    rows = [
        [a, lane.format(p, n), b, lane.format(q, n), 100] for a, p, b, q in UP for n in range(4)
    ]
    return sheet([[*row, 400] for row in DOWN] + rows, [*HEADER, "Speed"])


def with_gpus(title, order):
    rows = [[*row, f"NIC of GPU {order[at % 4]}"] for at, row in enumerate(DOWN)]
    return sheet(rows + UP, [*HEADER, title])


WITH_LANES = campaign(
    48,
    cluster={"gpus_per_server": 4},
    hardware={
        "switches": [{"name": "sw", "price": 1, "ports": {400: 32, 100: 128}}],
        "nics": NICS[:1],
        "cables": [*CABLES[1::2], {"name": "o", "gbps": 100, "max_m": 500, "price": 300}],
    },
)
ADDED = {
    "a sheet of further cables": as_workbook(
        {"A": [HEADER, *ROWS], "Upgrade kit": [HEADER, *MORE]}
    ),
    "no speed": marked("Speed", 400, "-"),
    "no quantity": marked("Qty", 1, ""),
    **{
        port: sheet(ROWS + [[a, port.format(p), b, port.format(q)] for a, p, b, q in MORE])
        for port in ("{} (spare)", "({})", "{} LAG")
    },
    "struck out under a filter": styled(
        [[*row, "AOC"] for row in ROWS + THIRD],
        lambda at: {"font_strikeout": at > len(ROWS)},
        shows="sp0",
    ),
    "panels below the leaves": sheet(
        [[a, p, f"zd{at // 12}", f"A{at}"] for at, (a, p, *_) in enumerate(DOWN)]
        + [[f"zd{at // 12}", f"B{at}", b, q] for at, (*_, b, q) in enumerate(DOWN)]
        + UP
    ),
    **{
        words[0]: as_workbook({"Cover": [words], "A": [HEADER, *ONE_SPINE]})
        for words in (["8 leaves, 2 spines"], ["Spines", 2], ["6 uplinks per leaf"], ["96 cables"])
    },
    **{f"GPUs under {t}": with_gpus(t, [0, 2, 1, 3]) for t in ("Notes", "Label", "Zweck")},
    "a lost row of a quantity": with_quantities([3] * 8).replace("lf2,sp1,400,3\n", "").encode(),
}
SLOWER = {
    "in a footnote": sheet([*ROWS, ["Note: uplinks run at 200G"]]),
    "on a cover": as_workbook({"Cover": [["Uplink speed", "200G"]], "A": [HEADER, *ROWS]}),
    "in a comment": with_edges("// all at 200G", ROWS),
    "in ports": sheet(
        DOWN + [[a, f"200GE1/0/{p[3:]}", b, f"200GE1/0/{q[3:]}"] for a, p, b, q in UP]
    ),
    **{
        words: sheet([*ROWS, [words]])
        for words in ("400G down, 200G up", "Links of 50G per lane", "200G compute, 25G management")
    },
}
IN_BYTES = [[*row, 400, "Gb/s"] for row in DOWN] + [[*row, 25, "GB/s"] for row in UP]
CASES = {
    **meaning(plain(), SET_APART | COUNTED | LOST | SOUND | ADDED),
    **meaning(plain(), {f"lanes as {e}": by_lanes(e) for e in ("{}s{}", "{} lane {}")}, WITH_LANES),
    **meaning(plain_with(UP, 200), SLOWER),
    "a column of units": Case(
        sheet(IN_BYTES, [*HEADER, "Speed", "Unit"]), plain_with(UP, 200), TWO_SPEEDS
    ),
    "a moved cable": Case(dual([(5, "leaf-b")], [(6, "leaf-b")]), dual().decode(), TWO_SPEEDS),
    "lost second cables": Case(
        dual([(gpu, "leaf-b") for gpu in range(4)]), dual().decode(), TWO_SPEEDS
    ),
}
