"""What a file says beside its rows: in styles, comments, footnotes and marks on parallel cables."""

import json
import re

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.convert import inferred
from tests.cli.support import small
from tests.fabric.campaigns import CABLES, NICS, campaign
from tests.fabric.hall import DOWN, HEADER, ROWS, TWO_SPEEDS, UP
from tests.fabric.readings import built, design_of, dot, plain, renamed, sheet
from tests.fabric.test_odd_files import ONE_SPINE, PAIRS, THIRD, with_edges
from tests.fabric.workbooks import as_workbook
from tests.report.test_site_names import READABLE, exported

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


def refusal_of(data, *rest):
    with pytest.raises(InputError) as refusal:
        design_of(data, *rest)
    return str(refusal.value)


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


@pytest.mark.parametrize("mark", SET_APART)
def test_rows_that_are_set_apart_are_asked_about_and_both_answers_work(mark):
    message = refusal_of(data := SET_APART[mark])
    assert mark in message
    without = design_of(data, re.search(r"skip_rows: .*", message)[0])
    assert built(without) == built(CableList(plain()))
    assert built(design_of(data, re.search(r"`(skip_columns: .*?)`", message)[1]))[1].links > 96


def test_a_sheet_of_further_parallel_cables_is_asked_about():
    data = as_workbook({"A": [HEADER, *ROWS], "Upgrade kit": [HEADER, *MORE]})
    mapping = re.search(r"\n  (sheets: .*)", refusal_of(data))[1]
    assert built(design_of(data, mapping)) == built(CableList(plain()))


@pytest.mark.parametrize("column", [("Speed", 400, "-"), ("Qty", 1, "")])
def test_a_column_that_is_read_is_never_offered_to_be_skipped(column):
    message = refusal_of(marked(*column))
    assert "Fill in" in message and "skip_columns" not in message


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


@pytest.mark.parametrize("words", COUNTED)
def test_words_that_may_count_a_row_without_ports_are_asked_about(words):
    message = refusal_of(data := COUNTED[words])
    assert words in message and "quantity" in message
    mapping = re.search(r"skip_remarks: true|skip_columns: \[.*?\]", message)[0]
    assert built(design_of(data, mapping))[1].links in (48 + len(PAIRS), 96)


@pytest.mark.parametrize(
    "data",
    [
        sheet([*ROWS, ["Note: uplinks run at 200G"]]),
        as_workbook({"Cover": [["Uplink speed", "200G"]], "A": [HEADER, *ROWS]}),
        with_edges("// all at 200G", ROWS),
        sheet(DOWN + [[a, f"200GE1/0/{p[3:]}", b, f"200GE1/0/{q[3:]}"] for a, p, b, q in UP]),
    ],
)
def test_a_speed_that_stands_anywhere_is_not_overruled(data):
    assert re.search("200G.*would be scored at 400G", refusal_of(data))


def test_a_unit_may_have_a_column_of_its_own():
    rows = [[*row, 400, "Gb/s"] for row in DOWN] + [[*row, 25, "GB/s"] for row in UP]
    design = design_of(sheet(rows, [*HEADER, "Speed", "Unit"]), "", TWO_SPEEDS)
    meant = CableList(re.sub(r"(sp.),400", r"\1,200", plain()))
    assert built(design, TWO_SPEEDS) == built(meant, TWO_SPEEDS)


@pytest.mark.parametrize("lane", ["{}s{}", "{}/{}", "{} lane {}"])
def test_a_row_for_each_lane_is_asked_about(lane):
    hardware = {
        "switches": [{"name": "sw", "price": 1, "ports": {400: 32, 100: 128}}],
        "nics": NICS[:1],
        "cables": [*CABLES[1::2], {"name": "o", "gbps": 100, "max_m": 500, "price": 300}],
    }
    question = campaign(48, cluster={"gpus_per_server": 4}, hardware=hardware)
    rows = [[*row, 400] for row in DOWN] + [
        [a, lane.format(p, n), b, lane.format(q, n), 100] for a, p, b, q in UP for n in range(4)
    ]
    message = refusal_of(data := sheet(rows, [*HEADER, "Speed"]), "", question)
    assert "one link of 400G" in message
    design = design_of(data, re.search(r"`(switches: .*?)`", message)[1], question)
    for format in READABLE:
        again = design_of(exported(design, format, question), "", question)
        assert built(again, question) == built(design, question)


@pytest.mark.parametrize("port", ["{} (spare)", "({})", "{} LAG"])
def test_words_beside_some_ports_are_asked_about(port):
    rows = [[a, port.format(p), b, port.format(q)] for a, p, b, q in MORE]
    assert "a quantity or a status" in refusal_of(sheet(ROWS + rows))


@pytest.mark.parametrize("lanes", ["s0-1", "s0/s1", "/0-1"])
def test_two_lanes_in_a_cell_are_two_cables(lanes):
    rows = [[a, p + lanes, b, q + lanes] for a, p, b, q in MORE]
    assert built(design_of(sheet(DOWN + rows)))[1].links == 48 + 2 * len(MORE)


LOST = {
    "lists 'sp1'": as_workbook(
        {"A": [HEADER, *ONE_SPINE], "B": [["Device", "Rack"], ["sp0", "A1"], ["sp1", "A1"]]}
    ),
    "lists 'sp2'": with_edges("sp2", ROWS),
    "not written out": sheet([*ONE_SPINE, ["..."] * 4]),
    "counts 96 cables": sheet([*ONE_SPINE, ["Total: 96 cables"]]),
    "but there are 72": sheet([*ONE_SPINE, ["Total cables", 96]]),
}


@pytest.mark.parametrize("cause", LOST)
def test_rows_that_the_file_speaks_of_are_missed(cause):
    message = refusal_of(LOST[cause])
    assert cause in message
    assert built(design_of(LOST[cause], message.splitlines()[1].strip()))[1].links in (72, 96)


@pytest.mark.parametrize(
    "rows",
    [
        DOWN + [[a, p, f"mdf{b[2]}", q[3:]] for a, p, b, q in UP],
        [[a, p, f"zd{at // 12}", f"A{at}"] for at, (a, p, *_) in enumerate(DOWN)]
        + [[f"zd{at // 12}", f"B{at}", b, q] for at, (*_, b, q) in enumerate(DOWN)]
        + UP,
    ],
)
def test_panels_above_or_below_the_leaves_are_no_tier(rows):
    assert re.search("'(mdf|zd)0'", refusal_of(sheet(rows).replace(b"lf", b"leaf")))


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


@pytest.mark.parametrize("name", SOUND)
def test_asides_that_leave_one_reading_are_passed_over(name):
    assert built(design_of(SOUND[name])) == built(CableList(plain()))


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


@pytest.mark.parametrize("other", [["Rack 2"], ["n1", "bmc", "oob1", "swp1"]])
def test_bands_are_known_though_a_row_that_is_no_cable_breaks_them(other):
    data = styled([*DOWN[:4], other, *DOWN[4:], *FOUR_EACH], lambda at: GREY if at % 2 else {})
    assert built(design_of(data)) == built(design_of(sheet(DOWN + FOUR_EACH)))


def test_rows_that_a_filter_hides_keep_their_colour():
    data = styled(ROWS + THIRD, lambda _: GREY, shows="sp2")
    assert built(design_of(data)) == built(design_of(sheet(ROWS + THIRD)))


def test_rows_that_a_filter_hides_are_still_struck_out():
    rows = [[*row, "AOC"] for row in ROWS + THIRD]
    data = styled(rows, lambda at: {"font_strikeout": at > len(ROWS)}, shows="sp0")
    assert "struck out" in refusal_of(data)


@pytest.mark.parametrize(
    "words",
    [
        "400G links (100G per lane)",
        "Links are 400G, lane rate 100 Gb/s",
        "All links NDR, 4x100G PAM4",
        "400G compute links, 25G management",
        "400G links from 800G twin-port cages",
    ],
)
def test_a_speed_of_something_else_beside_the_links_own_is_passed_over(words):
    assert built(design_of(sheet([*ROWS, [words]]))) == built(CableList(plain()))


@pytest.mark.parametrize(
    "words", ["400G down, 200G up", "Links of 50G per lane", "200G compute, 25G management"]
)
def test_a_speed_that_may_be_some_links_is_asked_about(words):
    assert "would be scored at 400G" in refusal_of(sheet([*ROWS, [words]]))


@pytest.mark.parametrize(
    ("title", "ways"),
    [
        ("Route", ["Tray 1", "Tray 2"]),
        ("Notes", ["link 1 of 2", "link 2 of 2"]),
        ("Path", ["A", "B"]),
        ("Tray", [1, 2]),
        ("Run", ["via north duct", "via south duct"]),
    ],
)
def test_parallel_cables_may_be_told_apart_by_their_way(title, ways):
    rows = [[*row, ""] for row in DOWN] + [[*row, ways[at % 2]] for at, row in enumerate(FOUR_EACH)]
    meant = design_of(sheet(DOWN + FOUR_EACH))
    assert built(design_of(sheet(rows, [*HEADER, title]))) == built(meant)


def test_parallel_cables_may_have_a_sheet_for_each_way():
    east, west = [HEADER, *FOUR_EACH[::2]], [HEADER, *FOUR_EACH[1::2]]
    data = as_workbook({"Hosts": [HEADER, *DOWN], "Uplinks east": east, "Uplinks west": west})
    assert built(design_of(data)) == built(design_of(sheet(DOWN + FOUR_EACH)))


@pytest.mark.parametrize("port", ["Ethernet{}", "et-0/0/{}", "Eth1/{}", "FourHundredGigE0/0/0/{}"])
def test_spines_may_be_of_another_make(port):
    rows = DOWN + [[a, p, f"backbone{b[2]}", port.format(q[3:])] for a, p, b, q in UP]
    assert built(design_of(sheet(rows).replace(b"lf", b"leaf"))) == built(CableList(plain()))


@pytest.mark.parametrize(
    ("title", "cells"),
    [
        ("Installer", ["Ann", "Bob", "Chen"]),
        ("Installed by", ["JS", "MK"]),
        ("Checked", ["Y", "N"]),
        ("Part number", ["MFP7E10-N010", "MFP7E10-N020"]),
        ("Loss dB", [0.3, 0.5]),
        ("Status", ["Installed", "In progress"]),
    ],
)
def test_columns_of_people_parts_and_measurements_are_passed_over(title, cells):
    header, *rows, _ = (line.split(",") for line in plain().splitlines())
    data = sheet([[*row, cells[at % len(cells)]] for at, row in enumerate(rows)], [*header, title])
    assert built(design_of(data)) == built(CableList(plain()))


def test_a_column_of_rails_is_no_quantity():
    header, *rows, _ = plain().splitlines()
    rails = [int(re.search(r"lf(.)", row)[1]) % 4 for row in rows]
    text = "\n".join([f"{header},Rail", *map("{},{}".format, rows, rails)])
    assert design_of(text.encode()) == CableList(text)


@pytest.mark.parametrize("names", [["north", "south"], ["A", "B"], ["zeus", "hera", "ares"]])
def test_a_tier_of_like_switches_may_have_names_without_numbers(names):
    rows = [f"leaf{leaf},{name},400,2" for leaf in range(8) for name in names]
    down = plain().replace("lf", "leaf").splitlines()[1:49]
    text = "\n".join(["a,b,gbps,quantity", *down, *rows])
    assert design_of(text.encode()) == CableList(text)


def test_the_gpus_that_need_a_cable_are_those_on_which_the_job_is_placed():
    job = {"gpus": 32, "parallel": {"tp": 8}}
    file = small(cluster={"gpus": 48, "gpus_per_server": 12})
    file["workloads"] = [file["workloads"][0] | job]
    question = parse_campaign(json.dumps(file).encode())

    def without(*gpus):
        rows = (f"gpu{gpu},leaf1,400" for gpu in range(48) if gpu not in gpus)
        return "\n".join(["a,b,gbps", *rows]).encode()

    spares = [gpu for gpu in range(48) if gpu % 12 >= 8]
    assert design_of(without(*spares), "", question) == CableList(without(*spares).decode())
    assert "gpu40 has no cable" in refusal_of(without(40), "", question)


def with_quantities(counts):
    rows = [f"lf{n},sp{spine},400,{count}" for n, count in enumerate(counts) for spine in (0, 1)]
    return "\n".join(["a,b,gbps,quantity", *plain().splitlines()[1:49], *rows])


def test_leaves_may_differ_in_the_quantities_that_their_rows_state():
    text = with_quantities([1, 4, 4, 4, 3, 3, 3, 3])
    assert design_of(text.encode()) == CableList(text)
    lost = with_quantities([3] * 8).replace("lf2,sp1,400,3\n", "")
    assert re.search("'lf2'.*lost", refusal_of(lost.encode()))


def test_a_word_to_which_a_plain_list_joins_many_gpus_is_a_switch():
    rows = [f"gpu{gpu},{name},200" for gpu in range(48) for name in ("hub", f"rail{gpu % 4}")]
    text = "\n".join(["a,b,gbps", *rows])
    assert design_of(text.encode(), "", TWO_SPEEDS) == CableList(text)
    assert "'tbd'" in refusal_of(text.replace("hub", "TBD").encode(), "", TWO_SPEEDS)


def dual(without=(), again=()):
    rows = [(gpu, f"leaf-{side}") for side in "ab" for gpu in range(48)]
    rows = [row for row in [*rows, *again] if row not in without]
    return "\n".join(["a,b,gbps", *(f"gpu{gpu},{leaf},200" for gpu, leaf in rows)]).encode()


def test_a_plain_list_that_lacks_a_few_gpus_second_cables_is_scored_as_it_is_and_says_so():
    design = design_of(data := dual([(5, "leaf-b")]), "", TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(data.decode()), TWO_SPEEDS)
    assert "gpu5 has 1 where most have 2" in inferred(design)[0]
    assert design_of(design.csv.encode(), "", TWO_SPEEDS) == design


@pytest.mark.parametrize(
    "data", [dual([(gpu, "leaf-b") for gpu in range(4)]), dual([(5, "leaf-b")], [(6, "leaf-b")])]
)
def test_a_plain_list_that_lacks_many_cables_or_has_one_moved_is_refused(data):
    assert "another number of cables" in refusal_of(data, "", TWO_SPEEDS)


@pytest.mark.parametrize(
    "words", [["8 leaves, 2 spines"], ["Spines", 2], ["6 uplinks per leaf"], ["96 cables in all"]]
)
def test_rows_are_missed_if_a_remark_counts_more(words):
    def book(rows):
        return as_workbook({"Cover": [words], "A": [HEADER, *rows]})

    assert "may be lost" in refusal_of(book(ONE_SPINE))
    assert built(design_of(book(ONE_SPINE), "skip_remarks: true"))[1].links == 72
    assert built(design_of(book(ROWS)))[1].links == 96


@pytest.mark.parametrize("words", ["Room for up to 4 spines", "Phase 2: 4 spines", "Hall 4 spines"])
def test_a_remark_on_what_may_come_misses_no_rows(words):
    assert built(design_of(as_workbook({"Cover": [[words]], "A": [HEADER, *ROWS]})))[1].links == 96


@pytest.mark.parametrize("title", ["Notes", "Description", "Label", "Zweck"])
def test_words_that_give_each_port_another_gpu_than_its_name_does_are_asked_about(title):
    def with_gpus(order):
        rows = [[*row, f"NIC of GPU {order[at % 4]}"] for at, row in enumerate(DOWN)]
        return sheet(rows + UP, [*HEADER, title])

    assert "the ports' GPUs" in refusal_of(with_gpus([0, 2, 1, 3]))
    assert built(design_of(with_gpus(range(4)))) == built(CableList(plain()))
    assert built(design_of(with_gpus([0, 2, 1, 3]).replace(title.encode(), b"GPU")))


def test_nics_that_are_named_by_bus_address_are_offered_in_its_order():
    buses = dict(zip([row[1] for row in DOWN], ["18", "4f", "9a", "c0"], strict=False))
    data = sheet(renamed("n{}".format, lambda port: f"0000:{buses[port]}:00.0"))
    mapping = re.search(r"nics: .*", refusal_of(data))[0]
    assert built(design_of(data, mapping)) == built(CableList(plain()))
