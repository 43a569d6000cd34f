"""A vendor's file gives the wiring of the plain list that it means, or a question."""

import datetime
import re

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.design import CableList
from fabricsearch.importing import files
from fabricsearch.importing.convert import inferred
from fabricsearch.importing.resolve import read_design
from tests.fabric.campaigns import campaign
from tests.fabric.hall import (
    AT_400,
    DOWN,
    HEADER,
    MANAGEMENT,
    PORTS,
    ROWS,
    STORAGE,
    TWO_SPEEDS,
    UP,
    leaf,
)
from tests.fabric.readings import built, design_of, dot, plain, renamed, sheet
from tests.fabric.workbooks import as_csv, as_workbook


def merge_hosts(page):
    for host in range(12):
        page.merge_range(1 + host * 4, 0, 4 + host * 4, 0, f"n{host + 1}")


MANAGERS = [["ufm-1", "ib0", "lf0", "swp30"], ["ufm-1", "ib1", "lf1", "swp30"]]
NUMBERED = [
    [a, PORTS.index(p) + 1 if p in PORTS else int(p[3:]), b, int(q[3:])] for a, p, b, q in ROWS
]

SAME = {
    "as it comes": sheet(),
    "a to z": sheet(header=["A-Node Name", "A-Port", "Z-Node Name", "Z-Port"]),
    "ports last": sheet(
        [[a, b, q, p] for a, p, b, q in ROWS], ["src", "dst", "dstPort", "srcPort"]
    ),
    "two header rows": as_csv([["Source", "", "Destination", ""], ["Name", "Port"] * 2, *ROWS]),
    "title": b"\xef\xbb\xbf" + as_csv([["Hall 2"], [], HEADER, *DOWN, ["Up"], HEADER, *UP], ";"),
    "reversed": sheet([row[2:] + row[:2] for row in ROWS[::-1]]),
    "both ends": sheet(ROWS + [row[2:] + row[:2] for row in ROWS]),
    "unused ports": sheet([*ROWS, ["lf0", "swp31", "", ""], ["lf0", "swp32", "spare", "-"]]),
    "management": sheet(MANAGEMENT + ROWS),
    "slow links": sheet([*ROWS, ["n1", "eno1", "x", "1", "1G"]], [*HEADER, "Speed"]),
    **{
        speed: sheet([[*row, speed] for row in ROWS], [*HEADER, "Link speed"])
        for speed in ("NDR", "4xNDR", "4x-NDR", "ndr400", "400GbE")
    },
    "hosts called gpu01": sheet(renamed(lambda n: f"gpu{n:02}")),
    "racks": sheet(renamed(lambda n: f"r{(n - 1) // 3}-u{(n - 1) % 3 * 8}")[::-1]),
    "numbered ports": as_workbook({"P2P": [["Name", "HCA/Port", "Name", "Port"], *NUMBERED]}),
    "sheets": as_workbook(
        {
            "Cover": [["Proposal"], ["Host", 12]],
            "Hosts": [[], ["", "Hall 2"], ["", *HEADER], *(["", *row] for row in DOWN + UP[:1])],
            "Uplinks": [["Leaf", "Leaf port", "Spine", "Spine port"], *UP],
            "Old": [HEADER, ["n1", "mlx5_0", "lf7", "swp1"]],
        },
        lambda page: page.hide(),
    ),
    "merged": as_workbook({"A": [HEADER, *(["", *row[1:]] for row in DOWN), *UP]}, merge_hosts),
    "formula": as_workbook(
        {"A": [HEADER, *ROWS]}, lambda page: page.write_formula("A2", '="n"&1', None, "n1")
    ),
    "plain workbook": as_workbook({"A": [row.split(",") for row in plain().split("\n")[:-1]]}),
    "dot": dot(),
    "dot, as PTM's guide has it": dot(
        MANAGEMENT + ROWS,
        '/* Hall 2 */\nstrict graph G\n{\nhostnametype="hostname"\nedge [dir=none];\nn1 [os="x"]',
        '{}:{} -- "{}":"{}" [LLDP="match_type=ifname"]; // a cable\r'.replace("{}:", '"{}":', 1),
    ),
}


@pytest.mark.parametrize("name", SAME)
def test_a_file_as_it_arrives_gives_the_plain_lists_result(name):
    assert built(design_of(SAME[name])) == built(CableList(plain()))


def test_what_was_inferred_is_said_and_stays_with_the_list():
    design = design_of(SAME["management"])
    assert inferred(design) == [
        "12 hosts of 4 GPUs, from 'n1' to 'n12', are ranked in the order of their names.",
        "Ports of a host's GPUs, in order: mlx5_0, mlx5_3, mlx5_9, mlx5_10.",
        "Speeds that the file lacks: 400G from GPUs and 400G from leaves, since no other speeds "
        "fit the catalogue.",
        "Left out, as management links: 15 rows, the first on line 2.",
        "Left out, as no GPU reaches them: 1 row, the first on line 16.",
    ]
    assert design_of(design.csv.encode(), question=TWO_SPEEDS) == design
    assert "Not read: 'Old', 'Cover'" in inferred(design_of(SAME["sheets"]))[0]
    assert design_of(plain().encode()) == CableList(plain()) and not inferred(CableList(plain()))


def two_ports(name):
    rows = [
        [f"n{gpu // 4 + 1}", name(gpu % 4, port), leaf(gpu ^ port), f"p{gpu}-{port}", 200]
        for gpu in range(48)
        for port in range(2)
    ]
    return sheet(rows + [[*row, 400] for row in UP], [*HEADER, "Gbps"])


DUAL = plain([(gpu, leaf(gpu ^ port)) for gpu in range(48) for port in range(2)], 200)
QUESTIONS = {
    "speeds": (sheet(), "more than one way.*\n  gbps: .400, 400.", "gbps: NDR", plain()),
    "tiers": (sheet(), "lacks speeds", "gbps: [200, 400]", plain(gbps=200)),
    "storage": (
        sheet(ROWS + STORAGE),
        "4 GPUs and 5 ports",
        f"nics: {PORTS}\ngbps: 400",
        plain(),
    ),
    "two ports": (
        two_ports(lambda gpu, port: f"ib{gpu + 4 * port}"),
        r"nics: \[\[ib0, ib1\], \[ib2",
        "nics: [[ib0, ib4], [ib1, ib5], [ib2, ib6], [ib3, ib7]]",
        DUAL,
    ),
    "managers": (
        sheet(ROWS + MANAGERS),
        r"'ufm-1' \(lines 98, 99\) .* `ignore",
        "ignore: UFM-*\ngbps: 400",
        plain(),
    ),
    "host before rack": (
        sheet(renamed(lambda n: f"u{(n - 1) % 6}-r{(n - 1) // 6}")),
        "rank order",
        "hosts: [u*-r0, u*-r1]\ngbps: 400",
        plain(),
    ),
    "missing cable": (
        sheet(ROWS[:9] + ROWS[10:]),
        "GPU 1 of 'n3' has no cable.* `uncabled_gpus: true`",
        "uncabled_gpus: true\ngbps: 400",
        plain([(gpu, leaf(gpu)) for gpu in range(48) if gpu != 9]),
    ),
    "columns": (
        sheet(header=["Gerät", "Buchse", "Ziel", "Buchse"]),
        "begins 'Gerät.*\n  columns: ",
        "columns: [gerät, Buchse, Ziel, Buchse]\ngbps: 400",
        plain(),
    ),
    "revisions": (
        as_workbook({"A": [HEADER, *ROWS], "B": [HEADER, ["n1", "mlx5_0", "lf7", "swp40"]]}),
        "line 2 of 'B': port 'mlx5_0' of GPU 0 of 'n1' is used twice, here and on line 2 of 'A'",
        "sheets: A\ngbps: 400",
        plain(),
    ),
    "no header": (
        as_workbook({"A": [HEADER, *ROWS], "B": UP}),
        "the sheet 'B' seems to have cables",
        "sheets: [a]\ngbps: 400",
        plain(),
    ),
}


@pytest.mark.parametrize("name", QUESTIONS)
def test_a_file_with_two_readings_gets_a_question_that_a_mapping_answers(name):
    data, message, mapping, meant = QUESTIONS[name]
    with pytest.raises(InputError, match=re.compile(message, re.DOTALL)):
        design_of(data, question=TWO_SPEEDS)
    assert built(design_of(data, mapping, TWO_SPEEDS), TWO_SPEEDS) == built(
        CableList(meant), TWO_SPEEDS
    )


@pytest.mark.parametrize("name", ["ens{}f{}", "p{1}gpu{0}"])
def test_ports_whose_names_tell_their_gpu_need_no_mapping(name):
    design = design_of(two_ports(name.format), question=TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(DUAL), TWO_SPEEDS)


def test_a_racks_hosts_may_be_trays_but_a_servers_may_not():
    racks = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
    assert built(design_of(sheet(), question=racks), racks) == built(CableList(plain()), racks)
    with pytest.raises(InputError, match="has 6 hosts"):
        design_of(sheet(), question=campaign(48, hardware=AT_400))
    fewer = sheet([row for row in ROWS if row[0] != "n3"])
    with pytest.raises(InputError, match=r"2 or 12 hosts, and no set .* 11 such as 'n1'.* `none`"):
        design_of(fewer, question=racks)
    mapping = f"hosts: [n1, n2, none, {', '.join(f'n{n}' for n in range(4, 13))}]"
    meant = plain([(gpu, leaf(gpu)) for gpu in range(48) if gpu // 4 != 2])
    assert built(design_of(fewer, mapping, racks), racks) == built(CableList(meant), racks)


def test_a_commands_mapping_is_the_file_beside_the_sheet(tmp_path):
    (tmp_path / "acme.xlsx").write_bytes(as_workbook({"A": [HEADER, *ROWS]}))
    (tmp_path / "acme.mapping.yaml").write_text("gbps: 400G")
    design = read_design(str(tmp_path / "acme.xlsx"), TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(plain()), TWO_SPEEDS)


def touched(touch):
    return as_workbook({"A": [HEADER, *ROWS]}, touch)


def date_in_d2(page):
    page.write_datetime("D2", datetime.date(2026, 1, 3), page.book.add_format({"num_format": 14}))


MISTAKES = [
    (touched(lambda page: page.write_formula("C5", "=C1")), "", "cell C5 has no saved value"),
    (touched(lambda page: page.write_formula("C5", "=X", None, "#REF!")), "", "line 5 .* '#REF!'"),
    (touched(date_in_d2), "", "line 2 of 'A': .* made it a date"),
    (touched(lambda page: page.write("XFD1048576", "x")), "", "the limit is 16,777,216 cells"),
    (SAME["sheets"][:-40], "", "damaged"),
    (b"\xd0\xcf\x11\xe0\xa1\xb1", "", "save it as plain .xlsx"),
    (sheet([ROWS[0], ["", *ROWS[1][1:]], *ROWS[2:]]), "", "line 3: the port 'mlx5_3' has no dev"),
    (sheet([*ROWS, ROWS[-1]]), "", "line 98: port 'swp15' of 'lf7' is used twice"),
    (sheet([[*row, "2xNDR"] for row in ROWS], [*HEADER, "Speed"]), "", "line 2: gbps is '2xNDR'"),
    (sheet([[*row, 400, 200] for row in ROWS], [*HEADER, "A speed", "Z speed"]), "", "400 and 200"),
    (sheet([row[::2] for row in ROWS], HEADER[::2]), "", "no port, so their GPU is not known"),
    (sheet(ROWS).replace(b"lf1,swp2", b"lfl,swp2"), "", r"'lfl' \(line 7\) is joined to only one"),
    (sheet([*ROWS, ["gpu7", "ib0", "lf0", "swp30"]]), "hosts: n*", "'gpu7' is named like a GPU"),
    (
        sheet([*ROWS, *(["lf0", f"swp{n}", "sp0", f"swp{n}"] for n in range(40, 80))]),
        "switches: lf0",
        "at none do",
    ),
    (dot()[:-1], "", "not valid DOT: syntax error in line 98"),
    (dot() + b"\n" + dot(), "", "does not end where its graph does"),
    (dot().replace(b'\n"lf7"', b'}\n"lf7"', 1), "", "does not end where its graph does"),
    (dot().replace(b'"sp1"', b'""', 1), "", "has an empty name"),
    (sheet()[:-12], "", "line 97 stops short"),
    (b"<graphml><node", "", "not valid GraphML"),
    (sheet(), "host: [n1]", "unknown field `host`. Its keys are"),
    (sheet(), "gbps: fast", "mapping: gbps is 'fast'"),
    (sheet(), "hosts: [n*, n1]", "'n1' twice"),
    (sheet(), "hosts: [m*]", r"no device is called 'm\*'"),
    (sheet(), "nics: [a, b, c]", "for 3 GPUs, and a server has 4"),
    (sheet(), "nics: [mlx5_0, mlx5_3, mlx5_9, mlx5_11]", "'mlx5_11' .* is on no host"),
    (SAME["sheets"], "sheets: Host", "no sheet 'host'"),
]


@pytest.mark.parametrize(("data", "mapping", "message"), MISTAKES, ids=range(len(MISTAKES)))
def test_a_mistake_is_named(data, mapping, message):
    with pytest.raises(InputError, match=message):
        design_of(data, mapping)


@pytest.mark.parametrize(
    ("module", "limit", "message"),
    [
        (cable_list, "MAX_CABLE_LIST_BYTES", "larger than"),
        (cable_list, "MAX_CABLE_LIST_LINKS", "more than 1 rows"),
        (files, "MAX_UNPACKED_BYTES", "unpacked, it is larger"),
    ],
)
def test_a_file_past_a_limit_is_refused(monkeypatch, module, limit, message):
    monkeypatch.setattr(module, limit, 1)
    with pytest.raises(InputError, match=message):
        design_of(SAME["sheets"])
