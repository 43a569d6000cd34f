"""Pairs of files that differ by little, of which one is sound and one is a slip."""

from tests.importing.hall import DOWN, HEADER, TWO_SPEEDS, leaf
from tests.importing.readings import Case, dot, meaning, plain_with, sheet
from tests.importing.workbooks import as_csv, as_workbook

GPUS = [["a", "b", "gbps"], *([f"gpu{gpu}", leaf(gpu), 400] for gpu in range(48))]


def uplinks(spines=4, each=1, name="spine{}".format, port="swp{}".format, step=1):
    """A leaf has six hosts, so it is short of uplinks unless it has as many."""
    return [
        [f"lf{low}", port(10 + step * (top * each + at)), name(top + 1), port(low * each + at + 1)]
        for low in range(8)
        for top in range(spines)
        for at in range(each)
    ]


def listed(rows):
    return [[a, b, 400] for a, _, b, _ in rows]


def meant(spines=4, each=1):
    return plain_with(uplinks(spines, each))


UP = uplinks()
BARE = [[a, "", b, ""] for a, _, b, _ in UP]
FIRST, FURTHER = ([row for row in UP if (row[2] < "spine3") == is_so] for is_so in (True, False))


def titled(title, rows=UP):
    return as_csv([title.split("|"), [], HEADER, *DOWN, *rows])


def with_column(title, of_uplink, rows=UP, below=""):
    return sheet(
        [[*row, below] for row in DOWN] + [[*row, of_uplink(row)] for row in rows], [*HEADER, title]
    )


def in_halves(one, other):
    sheets = {"Hosts": DOWN, one: FIRST, other: FURTHER}
    return as_workbook({name: [HEADER, *rows] for name, rows in sheets.items()})


def with_style(style, applies, rows=UP):
    def touch(page):
        for at, row in enumerate(DOWN + rows, 1):
            if applies(row):
                page.write_row(at, 0, row, page.book.add_format(style))

    return as_workbook({"A": [HEADER, *DOWN, *rows]}, touch)


def with_bill(*lines):
    return as_workbook({"A": [HEADER, *DOWN, *UP], "BOM": [["Item", "Qty"], *lines]})


SOUND = {
    "every other port": sheet(DOWN + uplinks(step=2)),
    "ports named U": sheet(DOWN + uplinks(port="U{}".format)),
    "ports named Uplink": sheet(DOWN + uplinks(port="Uplink {}".format)),
    "odd spines": sheet(DOWN + uplinks(name=lambda n: f"spine{2 * n - 1}")),
    "spines by racks": sheet(DOWN + uplinks(name=lambda n: f"r{n + 2 * (n > 2)}-spine")),
    "spines by addresses": sheet(DOWN + uplinks(name=lambda n: f"10.0.0.{n + 1}")),
    **{
        title: titled(title)
        for title in (
            "Subnet manager: spine1",
            "spine1 in rack A12",
            "Order 96",
            "Total length|104",
        )
    },
    **{
        title: titled(title, BARE)
        for title in ("DC 2 Frankfurt", "Stand: 3. März 2027", "Uplink schedule, not checked")
    },
    **{
        cell: with_column("Type", lambda _, cell=cell: cell, BARE)
        for cell in ("InfiniBand", "structured cabling", "MPO-12 APC 2 km")
    },
    "one installer's spine": with_column(
        "Installer", lambda row: "Bob" if row[2] == "spine2" else "Ann", below="Ann"
    ),
    "uplinks numbered apart": sheet(
        [[*row, at + 16 * (at > 48)] for at, row in enumerate(DOWN + UP, 1)], [*HEADER, "Cable ID"]
    ),
    "parts for spines": with_bill(["Rail kits for spine switches", 8]),
    "parts beside spines": with_bill(["Spine switch", 4], ["Optics, spine switch", 32]),
    "a right count": sheet([*DOWN, *UP, ["Spine", 4, "", ""]]),
    "sheets by racks": in_halves("Rack N1", "Rack N2"),
    "sheets by spines": in_halves("Spines 1 and 2", "Spines 3 and 4"),
    "sheets that go on": in_halves("Uplinks", "Uplinks (cont.)"),
    "every other spine shaded": with_style(
        {"bg_color": "silver"},
        lambda row: row[2] in ("spine2", "spine4"),
        sorted(UP, key=lambda row: row[2]),
    ),
    "last rows underlined": with_style(
        {"underline": 1}, lambda row: "mlx5_10" in row or row[1] == "swp13"
    ),
    "first rows in bold": with_style({"bold": True}, lambda row: row[1] == "swp10"),
}


DOUBTFUL = {
    "pasted twice": (sheet(DOWN + BARE + BARE), "from line 82 on repeat those from line 50"),
    "with its header": (sheet([*DOWN, *BARE, HEADER, *BARE]), "pasted twice"),
    "in a plain list": (as_csv(GPUS + listed(uplinks(6)) * 2), "pasted twice"),
    "a count among the rows": (sheet([*DOWN, *UP, ["Spine", 6, "", ""]]), "'Spine 6'"),
    "a count of pieces": (with_bill(["Spine switch", "6 pcs"]), "6 pcs"),
    "ports that go on": (sheet(DOWN + uplinks(port="swp{}+".format, step=2)), "how many cables"),
    **{
        title: (titled(title, BARE), title)
        for title in (
            "Uplinks je 2",
            "Chaque liaison est doublée",
            "每行两根线缆",
            "各二本",
        )
    },
    "a count in a bill's fourth line": (with_bill([4, "Spine switch", 6]), "Spine switch 6"),
    "a count before a year": (titled("2 uplinks 2027", BARE), "2 uplinks"),
    "a project's total": (titled("Project total: 88 cables"), "88 cables"),
    **{title: (titled(title), title) for title in ("spine4 in 2028", "spine4 in Q3")},
    **{
        cell: (with_column("Notes", lambda _, cell=cell: cell, BARE), cell)
        for cell in ("LAG to spine", "bundle of fibres", "redundant for HA", "the links are bonded")
    },
    "a status for a label": (
        with_column("Label", lambda row: "Tentative" if "spine4" in row else "Firm", below="Firm"),
        "Tentative",
    ),
    "a count after a length": (with_column("Length", lambda _: "30 m, je 2", BARE), "je 2"),
    "edges drawn double": (
        dot(DOWN)[:-1] + dot(BARE, "", '{0} -- {2} [color="black:black"]'),
        "black:black",
    ),
}


FURTHER_SPINES = {
    "a sheet": in_halves("Uplinks", "Erweiterung"),
    "numbered sheets": in_halves("Stufe 1", "Stufe 2"),
    "a heading": sheet([*DOWN, *FIRST, ["扩容", "", "", ""], *FURTHER]),
    "a column": with_column("Stufe", lambda row: 1 + (row in FURTHER), below=1),
    "grey": with_style({"font_color": "gray"}, FURTHER.__contains__),
    "bold": with_style({"bold": True}, FURTHER.__contains__),
    "bold, spine by spine": with_style(
        {"bold": True}, FURTHER.__contains__, sorted(UP, key=lambda row: row[2])
    ),
    "underlined": with_style({"underline": 1}, FURTHER.__contains__),
}


SEVERAL = {
    "edges pasted twice": (dot(DOWN)[:-1] + dot(BARE * 2, "", "{0} -- {2}"), "pasted twice"),
    "a part that counts in German": (
        with_column("Cable type", lambda _: "AOC doppelt", BARE),
        "AOC doppelt",
    ),
    **{
        title: (titled(title, BARE), title)
        for title in ("Alle Uplinks doppelt", "Cada enlace es doble", "All uplinks are bonded")
    },
    "bonds above hosts without ports": (
        sheet([[*row[:3], ""] for row in DOWN] + uplinks(port="Grp{}".format)),
        "bond",
    ),
    "as many bonds as hosts": (sheet(DOWN + uplinks(6, port="Agg{}".format)), "bond"),
}


UNSEEN = {
    "a plain list pasted twice": as_csv(GPUS + listed(uplinks(3)) * 2),
    "a title that counts in Finnish": titled("Kaksi kaapelia", BARE),
}


def first(cases):
    return {name: data for name, (data, _) in cases.items()}


COUNTED = first(DOUBTFUL | SEVERAL) | UNSEEN
PASTED = ("pasted twice", "with its header", "edges pasted twice")
BONDS = [[*row, 200] for row in DOWN] + [[*row, 400] for row in uplinks(3, port="Agg{}".format)]
CASES = {
    **meaning(meant(), SOUND),
    **meaning(meant(each=2), COUNTED),
    **meaning(meant(), {name: COUNTED[name] for name in PASTED}),
    **meaning(meant(2), FURTHER_SPINES),
    "in a plain list": Case(COUNTED["in a plain list"], meant(6)),
    "a plain list pasted twice": Case(UNSEEN["a plain list pasted twice"], meant(3)),
    "a bond at its cables' sum": Case(
        sheet(BONDS, [*HEADER, "Speed"]),
        plain_with(uplinks(3, 2), 200).replace(",400", ",200"),
        TWO_SPEEDS,
    ),
}
