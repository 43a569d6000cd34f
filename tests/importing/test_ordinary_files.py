"""A file as people ordinarily save it reads with no question, and with the clean file's key."""

import itertools
import random
import re
from contextlib import suppress

import networkx
import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.notes import NOT_CHECKED, inferred
from fabricsearch.importing.number_formats import formatted
from fabricsearch.report.exports.formats import export
from tests.fabric.campaigns import cable_list, campaign, random_genome
from tests.importing.corpus import asides, cell_formats, odd_files, pairs, sheets, spines
from tests.importing.corpus.spellings import (
    both_ends,
    domain_on_some_rows,
    harmless_columns,
    hosts_in_capitals,
    ranges_of_ports,
    speeds_in_bytes,
)
from tests.importing.hall import AT_400, DOWN, HEADER, PORTS, QUESTION, ROWS, TWO_SPEEDS, UP
from tests.importing.offers import random_offer
from tests.importing.readings import built, confirmed, design_of, draft, plain, refusal_of, sheet
from tests.importing.workbooks import as_csv, as_workbook


def but(files, *asked):
    assert set(asked) <= set(files)
    return {name: data for name, data in files.items() if name not in asked}


def with_columns(titles, cells):
    return sheet([[*row, *cells(at)] for at, row in enumerate(ROWS)], [*HEADER, *titles])


ORDINARY = {
    **but(
        sheets.SAME,
        "unused ports",
        "management",
        "slow links",
        "sheets",
        "dot, as PTM's guide has it",
    ),
    **but(
        odd_files.READ,
        *("invisible edges", "counted edges", "groups of nodes", "tables side by side"),
        *("a header far down", "a second header", "power cables"),
    ),
    **but(asides.SOUND, "numbered links", "a folded group", "banded"),
    **{f"bands of {name}": asides.styled(ROWS, band) for name, band in cell_formats.BANDS.items()},
    "labels and serial numbers": with_columns(
        ["Etikett", "Seriennummer"], lambda at: [f"K-{at:04}", f"MT{at * 7919:06X}"]
    ),
    "serial numbers that are all letters by chance": with_columns(
        ["Serial"], lambda at: ["".join(random.Random(at).choices("ABCDEF123", k=6))]
    ),
    "lengths and racks": with_columns(
        ["Length (m)", "Rack"], lambda at: [3 if at < 48 else 20 + at % 2 * 10, f"A{at // 20 + 1}"]
    ),
    "a kind of cable for each tier": with_columns(
        ["Medium"], lambda at: ["DAC" if at < 48 else "AOC"]
    ),
    "installers": with_columns(["Who"], lambda at: [["Ann", "Bob", "Chen"][at % 3]]),
    "a footnote": sheet([*ROWS, [], ["Prices hold until May."]]),
    "a cover": as_workbook({"Cover": [["Offer 12"], ["Spines", 2]], "Links": [HEADER, *ROWS]}),
}


@pytest.mark.parametrize("name", ORDINARY)
def test_an_ordinary_file_needs_no_mapping(name):
    assert built(design_of(ORDINARY[name])) == built(CableList(plain()))


@pytest.mark.parametrize(
    "data",
    [spines.REFUSED["spines numbered from 2"], pairs.SOUND["odd spines"], pairs.SOUND["Order 96"]],
    ids=range(3),
)
def test_nothing_is_suspected_of_a_file_that_only_looks_like_a_slip(data):
    assert built(design_of(data)) == built(CableList(pairs.meant()))


@pytest.mark.parametrize(
    "habit",
    [
        both_ends,
        domain_on_some_rows,
        harmless_columns,
        hosts_in_capitals,
        ranges_of_ports,
        speeds_in_bytes,
    ],
    ids=lambda habit: habit.__name__,
)
def test_a_random_offer_with_an_ordinary_habit_needs_no_mapping(habit):
    for seed in range(8):
        habit(offer := random_offer(rng := random.Random(seed)), rng)
        design = design_of(offer.saved(rng), "", offer.question)
        assert built(design, offer.question) == built(CableList(offer.meant), offer.question)


def test_all_that_was_not_read_is_listed_and_stays_with_the_list():
    rows = [[*row, f"K{at}"] for at, row in enumerate([*ROWS, ["lf0", "swp31", "", ""]])]
    book = {"Cover": [["Offer"]], "Links": [["Hall 2"], [*HEADER, "Tag"], *rows]}
    design = design_of(as_workbook(book))
    assert inferred(design) == [
        "12 hosts of 4 GPUs, from 'n1' to 'n12', are ranked in the order of their names.",
        "Ports of a host's GPUs, in order: mlx5_0, mlx5_3, mlx5_9, mlx5_10.",
        "Speeds that the file lacks: 400G from GPUs and 400G from leaves, since no other speeds "
        "fit the catalogue.",
        "Left out, as they have one end: 1 row, on line 99 of 'Links'.",
        "Not read: the sheet 'Cover'; line 1 of 'Links' ('Hall 2'); the column 'Tag'.",
        "10 switches and 96 links: tier 1 has 8 with 12 links; tier 2 has 2 with 24 links.",
        NOT_CHECKED,
    ]
    assert design_of(design.csv.encode(), question=TWO_SPEEDS) == design
    assert design_of(plain().encode()) == CableList(plain())


NAMES = ["spine", "leaf", "tbd", "spare", "mgmt1", "pdu-1", "node-2", "sp1", "sp-1", "SP01x", "7"]
NAMES += ["a", "b", "all spines", "spine[1-4]", "sw1.hall.example", "sw1", "交换机", "#1", "Total"]


def test_any_sound_plain_list_reads_whatever_its_switches_are_called():
    """Given counts, nothing is asked. Otherwise only of a range, or a name that joins switches."""
    rng, count = np.random.default_rng(39), 0
    question = campaign(48, 64, gpu_forwarding=True, lossless_classes=0, max_nics_per_gpu=4)
    while count < 60:
        with suppress(Unbuildable):
            wiring = assemble(random_genome(rng), question).wiring
            count += 1
            header, *rows = (row.split(",") for row in cable_list(wiring.graph).splitlines())
            own = {name for row in rows for name in row[:2] if not re.match("gpu|none", name)}
            between = networkx.Graph(row[:2] for row in rows if {*row[:2]} <= own)
            names = dict(zip(sorted(own), rng.permutation(NAMES), strict=False))
            hubs = {names.get(name, name).lower() for name, peers in between.degree if peers > 1}
            data = as_csv([header, *([names.get(cell, cell) for cell in row] for row in rows)])
            try:
                for asked in draft(data, "", question).questions:
                    assert asked.key == "switches" and {*asked.answer} <= hubs | {"spine[1-4]"}
                counts = f"expect: {{switches: {len(own)}, links: {wiring.graph.links.sum()}}}"
                assert built(design_of(data, counts, question), question)[0] == wiring.key
                mapping = confirmed(data, "", question)
                assert built(design_of(data, mapping, question), question)[0] == wiring.key
            except InputError as refusal:
                pytest.fail(str(refusal))


def test_a_plain_list_may_be_irregular_and_its_odd_switches_are_pointed_out():
    for seed in range(5):
        text = odd_files.among_leaves([*networkx.random_regular_graph(6, 24, seed).edges][1:])
        assert built(design_of(text.encode())) == built(CableList(text))
    text = odd_files.among_leaves([*itertools.combinations(range(24), 2)][1:])
    assert "'sw0' has 2 x 400G to GPUs and 22 x" in inferred(design_of(text.encode()))[0]
    lacking = design_of(asides.dual([(5, "leaf-b")]), "", TWO_SPEEDS)
    assert "gpu5 has 1 where most have 2" in inferred(lacking)[0]


def test_only_the_gpus_that_no_job_runs_on_may_lack_a_row():
    job = QUESTION.workloads[0].model_copy(update={"gpus": 46})
    roomy = QUESTION.model_copy(update={"workloads": [job]})
    design = design_of(sheet(DOWN[:47] + UP), f"switches: lf7\nnics: {PORTS}", roomy)
    assert built(design, roomy)[1].links == 95
    lost = "\n".join(row for row in plain().split("\n")[:-1] if "gpu5," not in row)
    for data in sheet(ROWS[:5] + ROWS[6:]), lost.encode():
        assert re.search("(GPU 1 of 'n2'|gpu5) has no cable", refusal_of(data, "", roomy))


def test_our_own_list_reads_under_a_quote_with_other_cables():
    data = export(QUESTION, CableList(plain()), "cables").packed()[1]
    header, *rows = (line.split(",") for line in data.decode().splitlines())
    for row in rows[-8:]:
        row[header.index("cable")] = "other optic"
    assert built(design_of(as_csv([header, *rows]))) == built(CableList(plain()))


def test_a_racks_hosts_may_be_trays_but_a_servers_may_not():
    racks = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
    assert built(design_of(sheet(), question=racks), racks) == built(CableList(plain()), racks)
    assert "has 6 hosts" in refusal_of(sheet(), "", campaign(48, hardware=AT_400))


def test_a_column_may_give_each_ports_gpu_or_each_hosts_rank():
    rows = [[*row, [0, 2, 1, 3][at % 4], 11 - at // 4] for at, row in enumerate(DOWN)]
    data = odd_files.halves(["p0", "p1", "p2", "p3"]).decode().splitlines()
    table = [[*line.split(","), *row[4:]] for line, row in zip(data[1:], rows, strict=False)]
    design = design_of(sheet(table + UP, [*HEADER, "GPU", "Host rank"]))
    meant = plain([(g, f"lf{(47 - g) // 12 * 2 + g % 2}") for g in range(48)])
    assert built(design) == built(CableList(meant))


@pytest.mark.parametrize("lanes", ["s0-1", "s0/s1", "/0-1"])
def test_two_lanes_in_a_cell_are_two_cables(lanes):
    rows = [[a, p + lanes, b, q + lanes] for a, p, b, q in asides.MORE]
    assert built(design_of(sheet(DOWN + rows)))[1].links == 48 + 2 * len(asides.MORE)


def test_a_number_format_may_give_a_speeds_unit():
    data = cell_formats.with_column("Speed", 25, '0" GB/s"', UP)
    design = design_of(data, "gbps: 400", TWO_SPEEDS)
    meant = CableList(re.sub(r"(sp.),400", r"\1,200", plain()))
    assert built(design, TWO_SPEEDS) == built(meant, TWO_SPEEDS)


@pytest.mark.parametrize(
    ("value", "code", "shown"),
    [
        (400, '"3 x "0"G"', "3 x 400G"),
        (400, r"\2\x0\G", "2x400G"),
        (400_000, '0,"G"', "400G"),
        (7, '"leaf"00', "leaf07"),
        (7, '[Red]"sp"General_)', "sp7"),
        (112, '"Eth"0"/"00', "Eth1/12"),
        (1.6, '0"T"', "1.6T"),
        (0, '"in use";;"removed"', "removed"),
        (2, '[=1]"in use";[=2]"spare";0', "spare"),
        (3, '[=1]"in use";0', "3"),
        ("sp2", '@" (removed)"', "sp2 (removed)"),
        ("sp2", '0"G"', "sp2"),
        (4, ";;;", "4"),
    ],
)
def test_what_a_number_format_shows(value, code, shown):
    assert formatted(str(value), value, code) == shown


def test_ports_that_stock_nccl_would_pair_otherwise_are_named():
    def planes(crossed):
        ends = [(gpu, port, port ^ (gpu == crossed)) for gpu in range(48) for port in (0, 1)]
        rows = [[f"n{g // 4}", f"gpu{g % 4}p{p}", f"sw{plane}", g, 200] for g, p, plane in ends]
        return " ".join(inferred(design_of(sheet(rows, [*HEADER, "Speed"]), "", TWO_SPEEDS)))

    assert "Swap the cables of n1:gpu1p0 and n1:gpu1p1." in planes(crossed=5)
    assert "Swap" not in planes(crossed=None)


@pytest.mark.parametrize(
    "footer",
    [
        [["Note 1:", "Lengths are estimates"]],
        [["", "Note:", "Lengths are estimates"]],
        [["Prepared by", "J. Doe", "Approved by", "A. Smith"]],
        [["Total", 96, "Switches", 10], [], ["Legend"], ["Blue", "", "Compute"]],
    ],
)
def test_a_footer_of_several_cells_is_a_note_and_cables_below_an_empty_row_are_cables(footer):
    rows = [HEADER, *ROWS[:-3], [], *ROWS[-3:], [], *footer]
    for data in as_csv(rows), as_workbook({"Links": rows}):
        assert built(design := design_of(data)) == built(CableList(plain()))
        assert str(footer[0][1]) in " ".join(inferred(design))
    assert "names a device" in refusal_of(sheet([*ROWS, [], ["Note", "", "Drop sp1", "in May"]]))


@pytest.mark.parametrize("cell", ["H100", 4])
def test_a_column_of_the_gpus_model_or_number_is_not_read(cell):
    design = design_of(with_columns(["GPU"], lambda at: [cell if at < 48 else ""]))
    assert built(design) == built(CableList(plain()))
    assert "Not read: the column 'GPU'." in inferred(design)
