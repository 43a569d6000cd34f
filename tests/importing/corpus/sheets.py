"""A vendor's file as it arrives, with one reading or with two."""

import datetime

from tests.importing.hall import (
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
from tests.importing.readings import Case, dot, meaning, plain, renamed, sheet
from tests.importing.workbooks import as_csv, as_workbook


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


def two_ports(name):
    rows = [
        [f"n{gpu // 4 + 1}", name(gpu % 4, port), leaf(gpu ^ port), f"p{gpu}-{port}", 200]
        for gpu in range(48)
        for port in range(2)
    ]
    return sheet(rows + [[*row, 400] for row in UP], [*HEADER, "Gbps"])


DUAL = plain([(gpu, leaf(gpu ^ port)) for gpu in range(48) for port in range(2)], 200)
QUESTIONS = {
    "speeds": (sheet(), "gbps: NDR", plain()),
    "tiers": (sheet(), "gbps: [200, 400]", plain(gbps=200)),
    "storage": (sheet(ROWS + STORAGE), f"nics: {PORTS}\ngbps: 400", plain()),
    "two ports": (
        two_ports(lambda gpu, port: f"ib{gpu + 4 * port}"),
        "nics: [[ib0, ib4], [ib1, ib5], [ib2, ib6], [ib3, ib7]]",
        DUAL,
    ),
    "managers": (sheet(ROWS + MANAGERS), "ignore: UFM-*\ngbps: 400", plain()),
    "host before rack": (
        sheet(renamed(lambda n: f"u{(n - 1) % 6}-r{(n - 1) // 6}")),
        "hosts: [u*-r0, u*-r1]\ngbps: 400",
        plain(),
    ),
    "missing cable": (
        sheet(ROWS[:9] + ROWS[10:]),
        f"uncabled_gpus: true\ngbps: 400\nnics: {PORTS}",
        plain([(gpu, leaf(gpu)) for gpu in range(48) if gpu != 9]),
    ),
    "columns": (
        sheet(header=["Gerät", "Buchse", "Ziel", "Buchse"]),
        "columns: [gerät, Buchse, Ziel, Buchse]\ngbps: 400",
        plain(),
    ),
    "revisions": (
        as_workbook({"A": [HEADER, *ROWS], "B": [HEADER, ["n1", "mlx5_0", "lf7", "swp40"]]}),
        "sheets: A\ngbps: 400",
        plain(),
    ),
    "no header": (as_workbook({"A": [HEADER, *ROWS], "B": UP}), "sheets: [a]\ngbps: 400", plain()),
}
"""Each file, a mapping with release 0.5.0's keys, and what it then means."""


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
    (sheet([[*row, 400, 200] for row in ROWS], [*HEADER, "A speed", "Z speed"]), "", "200 and 400"),
    (sheet([row[::2] for row in ROWS], HEADER[::2]), "", "no port, so their GPU is not known"),
    (sheet(ROWS).replace(b"lf1,swp2", b"lfl,swp2"), "", "'lfl' is not named as"),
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


CASES = meaning(plain(), SAME) | {
    name: Case(data, meant, TWO_SPEEDS) for name, (data, _, meant) in QUESTIONS.items()
}
CASES |= {
    name: Case(two_ports(name.format), DUAL, TWO_SPEEDS) for name in ("ens{}f{}", "p{1}gpu{0}")
}
CASES |= {
    f"mistake {at}": Case(data, mapping=mapping) for at, (data, mapping, _) in enumerate(MISTAKES)
}
