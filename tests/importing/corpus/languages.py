"""Slips and habits in several languages, each in several spellings."""

from tests.importing.corpus.spellings import counted
from tests.importing.workbooks import as_csv, as_workbook

SPELT = []


def spelt(*spellings):
    return lambda change: SPELT.extend((change, each) for each in spellings)


def spines(offer):
    return list(dict.fromkeys(row["b"] for row in offer.up))


def next_spine(offer, spelling="{}", **others):
    name = spelling.format(offer.spine.format(len(spines(offer)) + 1))
    return offer.to_each_leaf(name, offer.port.format, **others)


def lose_last_spine(offer):
    last = spines(offer)[-1]
    offer.up = [row for row in offer.up if row["b"] != last]


def with_line(offer, text, is_title=True):
    table, line = offer.table(offer.down + offer.up), (text.split("|") + [""] * 5)[:5]
    offer.saved = lambda _: as_csv([line, [], *table] if is_title else [*table, [], line])


@spelt("spine?", "spine-xx", "Spine N", "to core", "no spine", "Ersatz-Spine")
def word_for_a_free_port(offer, word):
    offer.up += offer.to_each_leaf(word, lambda _: "")


@spelt(
    *("spine1〜4", "spine1 à 4", "spine 1 bis 4", "spine1、spine2", "spine1至4", "spine1:4"),
    *("spine#", "spineX", "Spine-Ebene", "spine A/B", "spine1 ff.", "spine (4)", "每台spine"),
)
def several_spines_in_a_cell(offer, cell):
    offer.up = offer.to_each_leaf(cell, lambda _: "", a_port="", Qty=2)


@spelt("{}?", "{}†", "{} ✗")
def mark_after_a_name(offer, spelling):
    offer.up += next_spine(offer, spelling)


@spelt(
    *(("Ports used", "{}"), ("Notes", "{}本"), ("Bemerkung", "je {}"), ("Cable type", "{}条")),
    *(("Length", "{} Kabel"), ("Model", "{}*AOC"), ("Part number", "{}-fach")),
)
def quantity_in_a_cell(offer, spelling):
    title, cell = spelling
    counted(offer, title, lambda rows: cell.format(len(rows)))


@spelt("Jede Zeile steht für {} Kabel", "Chaque ligne = {} câbles", "每行{}根线缆", "各{}本")
def quantity_in_a_title(offer, title):
    title = title.format(len(offer.bundles()[0]))
    offer.up = [rows[0] | {"a_port": "", "b_port": ""} for rows in offer.bundles()]
    with_line(offer, title)


@spelt(
    "Verkabelung Halle 2", "Hall 2 east", "3 m DAC", "Lead time 6 weeks", "Angebot vom 12.03.2027"
)
def title_with_no_quantity(offer, title):
    offer.up = [rows[0] | {"a_port": "", "b_port": ""} for rows in offer.bundles()]
    offer.meant = "\n".join(dict.fromkeys(offer.meant.splitlines()))
    with_line(offer, title)


@spelt("Agg{}", "Bündel {}", "vPC{}", "聚合{}")
def bonds_in_place_of_cables(offer, bond):
    bundles = enumerate(offer.bundles())
    offer.up = [
        rows[0] | dict.fromkeys(("a_port", "b_port"), bond.format(n)) for n, rows in bundles
    ]


@spelt("{} à {}", "{}→{}", "{} und {}")
def range_with_both_ends_written_out(offer, span):
    offer.up = [
        rows[0] | {end: span.format(rows[0][end], rows[-1][end]) for end in ("a_port", "b_port")}
        for rows in offer.bundles()
    ]


@spelt(
    *(("Owner", "on hold"), ("Leg", "entfällt"), ("Cable type", "削除"), ("Colour", "存储")),
    *(("Length", "取消 2026"), ("Serial", "X"), ("Price", "0")),
)
def status_among_other_values(offer, spelling):
    title, mark = spelling
    usual = ["30", "1300"] if title in ("Length", "Serial", "Price") else ["Anna", "Ben", "Chi"]
    for at, row in enumerate(offer.down + offer.up):
        row[title] = usual[at % len(usual)]
    offer.up += next_spine(offer, **{title: mark})


@spelt("{} entfällt", "{}は削除", "We no longer offer {}", "The last spine is optional")
def spine_taken_back_in_a_title(offer, title):
    offer.up += (rows := next_spine(offer))
    with_line(offer, title.format(rows[0]["b"]))


@spelt(
    *(({"font_size": 1}, 2), ({"font_strikeout": True}, 5), ({"font_color": "gray"}, 4)),
    *(({"num_format": code}, 2) for code in ("(@)", ';;;"-"', "[Red]@", "**;**;**;**")),
)
def spine_marked_by_its_look(offer, spelling):
    style, column = spelling
    extra = next_spine(offer)
    rows = offer.table([row | {"Length": "30 m"} for row in offer.down + offer.up + extra])

    def touch(page):
        for at in range(len(rows) - len(extra), len(rows)):
            page.write(at, column, rows[at][column], page.book.add_format(style))

    offer.saved = lambda _: as_workbook({"Cables": rows}, touch)


COUNTS = (
    "{0}x spine",
    "{0} x QM9700 spine",
    "Total {1}",
    "Summe|{1}",
    "Gesamt: {1} Kabel",
    "合計|{1}",
)


@spelt(*COUNTS)
def count_of_lost_rows(offer, words):
    words = words.format(len(spines(offer)), len(offer.down + offer.up))
    lose_last_spine(offer)
    with_line(offer, words, is_title=False)


@spelt(*COUNTS, "Total length|3840 m", "Seite 1 von 1", "(c) 2027 Acme")
def count_that_is_right(offer, words):
    with_line(offer, words.format(len(spines(offer)), len(offer.down + offer.up)), is_title=False)


@spelt("{}", "C{:04}")
def numbered_rows_that_are_lost(offer, serial):
    for at, row in enumerate(offer.down + offer.up, 1):
        row["Cable ID"] = serial.format(at)
    lose_last_spine(offer)


@spelt("{} runs the subnet manager", "Leaves' last ports are reserved for future spines")
def remark_that_takes_nothing_back(offer, title):
    with_line(offer, title.format(spines(offer)[0]))


@spelt((2, "entfällt"), (2, "取消"), (4, "removed in rev B"))
def spine_taken_back_in_a_comment(offer, spelling):
    rows = offer.table(offer.down + offer.up + next_spine(offer))
    data = as_workbook({"A": rows}, lambda page: page.write_comment(len(rows) - 1, *spelling))
    offer.saved = lambda _: data


@spelt("insert_textbox", "set_footer", "set_header")
def quantity_outside_the_cells(offer, method):
    words = f"Each uplink row is {len(offer.bundles()[0])} cables"
    given = ("H2", words) if method == "insert_textbox" else (f"&C&12{words}&RPage &P",)
    rows = offer.table(offer.down + [b[0] | {"a_port": "", "b_port": ""} for b in offer.bundles()])
    offer.saved = lambda _: as_workbook({"A": rows}, lambda page: getattr(page, method)(*given))


@spelt("style=dashed", "color=gray", 'label="Reserve"', "count=4")
def spine_set_apart_as_a_node(offer, attribute):
    rows = offer.down + offer.up + next_spine(offer)
    edges = ['"{a}":"{a_port}" -- "{b}":"{b_port}" [speed="{speed}"]'.format(**row) for row in rows]
    text = "\n".join(["graph {", *edges, f'"{rows[-1]["b"]}" [{attribute}]', "}"])
    offer.saved = lambda _: text.encode()


@spelt("Qty")
def sum_on_each_of_a_bundles_rows(offer, title):
    bare = {"a_port": "", "b_port": ""}
    offer.up = [row | bare | {title: len(rows)} for rows in offer.bundles() for row in rows]


@spelt("per lane", "Geschwindigkeit pro Lane")
def note_that_speeds_are_a_lanes(offer, note):
    for row in offer.up:
        row |= {"speed": 100, "Notes": note}


@spelt("GPU position", "Device ID", "Slot")
def gpus_under_a_harmless_title(offer, title):
    for gpu, row in enumerate(offer.down):
        row[title] = [0, 2, 1, 3][gpu % 4]


@spelt("{}A/B", "{}a,b", "{} (A+B)", "{}L/R", "OSFP{} P1/P2", "{}.1/.2")
def two_lanes_in_a_cell(offer, cell):
    ends = "a_port", "b_port"
    offer.up = [
        row | dict.fromkeys(ends, cell.format(n)) for n, row in enumerate(offer.up[::2], 30)
    ]


@spelt("800Gb/s twin-port OSFP", "800G-2xDR4", "800G Doppelport")
def speed_of_a_cage_in_a_part(offer, part):
    for row in offer.down:
        row |= {"speed": "", "Cable type": "400G SR4"}
    offer.up = [row for rows in offer.bundles() for row in rows[:2]]
    for n, row in enumerate(offer.up):
        lane = f"{n // 2 + 30}/{n % 2 + 1}"
        row |= {"a_port": lane, "b_port": lane, "speed": "", "Cable type": part}


@spelt("Rev B", "Variante 2", "2 to 1")
def sheet_with_some_of_the_uplinks(offer, name):
    fewer = [row for rows in offer.bundles() for row in rows[1:]]
    offer.sheets[name] = offer.table(offer.down + fewer)
    offer.meant = "\n".join(dict.fromkeys(offer.meant.splitlines()))


@spelt(0)
def sheet_for_each_spine(offer, _):
    for at, spine in enumerate(spines(offer)):
        offer.sheets[f"Part {at}"] = offer.table([row for row in offer.up if row["b"] == spine])


@spelt([], [31000, 124000])
def bill_with_more_spines(offer, prices):
    bill = ["QM9700", "Spine switch", len(spines(offer)), *prices]
    offer.sheets["BOM"] = [["Item", "Description", "Qty"], bill]
    lose_last_spine(offer)


@spelt((1, 3), (2, 3, 4), (1, 2, 5, 6))
def spines_numbers_with_gaps(offer, numbers):
    rows = (
        offer.to_each_leaf(f"spine{n}", offer.port.format, 21 + at) for at, n in enumerate(numbers)
    )
    offer.up = [row for each in rows for row in each]
