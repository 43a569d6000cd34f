"""Files whose form, and not their rows, once gave another wiring than the one that was meant."""

import io
import itertools
import re
import zipfile

import msgspec
import networkx
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.resolve import design_from_json, read_design
from tests.fabric.campaigns import campaign
from tests.fabric.hall import AT_400, DOWN, HEADER, QUESTION, ROWS, TWO_SPEEDS, UP
from tests.fabric.readings import built, design_of, dot, plain, renamed, sheet
from tests.fabric.workbooks import as_csv, as_workbook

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


@pytest.mark.parametrize("name", READ)
def test_a_file_with_one_reading_is_read(name):
    assert built(design_of(READ[name])) == built(CableList(plain()))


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
        "'B' is hidden",
    ),
    "a matrix": (
        as_workbook({"A": [HEADER, *DOWN], "B": [["", "x", "y"], *([a, 3, 3] for a, *_ in PAIRS)]}),
        "the sheet 'B' seems to have cables",
    ),
    "uplinks in prose": (
        as_workbook({"A": [HEADER, *DOWN], "B": [["Each leaf has 3 links to each of 2 spines"]]}),
        "the sheet 'B' seems to have cables",
    ),
    "a sheet of ranks": (
        as_workbook({"A": [HEADER, *ROWS], "B": [["Host", "Rank"], ["n1", 7]]}),
        "the sheet 'B' seems to have cables or ranks",
    ),
    "halves with no ports": (
        as_workbook(
            {"A": [HEADER, *DOWN]}
            | {name: [HEADER, *([r[0], "-", r[2], "?"] for r in UP[:24])] for name in "BC"}
        ),
        "no ports tell",
    ),
    "a change log": (
        as_workbook({"A": [HEADER, *ROWS], "Log": [["From", "To"], ["sp0", "sp1"]]}),
        "'Log' has no ports",
    ),
    "ditto marks": (
        "\n".join(",".join([*r, q]) for r, q in zip([HEADER, *ROWS], QUOTES, strict=True)).encode(),
        "quotation marks",
    ),
    "a mark in another language": (marked("Notes", "", "entfällt"), "'entfällt' in the column"),
    "a later phase": (marked("Bauabschnitt", 1, 2), "'2' in the column 'Bauabschnitt'"),
    "a heading": (sheet([*ROWS, ["Entfernt"], *THIRD]), "under the heading 'Entfernt'"),
    "an addition to a name": (
        sheet(
            DOWN + [[a, p, b + " (neu)" * (at % 4 > 1), q] for at, (a, p, b, q) in enumerate(UP)]
        ),
        r"'sp0 \(neu\)' .* another spelling of 'sp0'",
    ),
    "an unknown kind of range": (
        sheet(
            DOWN + [[a, f"{10 + 3 * int(b[2])}:{12 + 3 * int(b[2])}", b, ""] for a, b, _ in PAIRS]
        ),
        "'10:12' seems to be several ports",
    ),
    "spines named for management": (
        sheet(DOWN + [[a, p, f"{b}-mgmt", q] for a, p, b, q in UP]),
        "'sp0-mgmt' is named for management",
    ),
    "uplinks that seem slow": (
        sheet([[*row, 400] for row in DOWN] + [[*row, 4] for row in UP], [*HEADER, "Speed"]),
        "only uplinks",
    ),
    "half a port": (
        sheet([[*row, "NDR", "2x"] for row in ROWS], [*HEADER, "Speed", "Width"]),
        "'2x' in the column 'Width'",
    ),
    "a speed among other words": (
        sheet([[*row, "200G optic"] for row in ROWS], [*HEADER, "Notes"]),
        "'200G optic' in the column 'Notes', but would be scored at 400G",
    ),
    "a subgraph's speed": (with_edges("subgraph up { gbps=200; x -- y }", ROWS), "subgraph 'up'"),
    "a manager in a server's place": (
        sheet([*DOWN[:44], *(["admin", *row[1:]] for row in DOWN[44:46]), *UP]),
        "'admin' has 2 cables",
    ),
    "a cable on another leaf": (
        sheet([[*DOWN[0][:2], "lf1", "swp40"], *ROWS[1:]]),
        "'lf1' .* more links from below",
    ),
    "a far end shown once": (
        sheet(DOWN + [row if at % 2 == 0 else [*row[:2], "", ""] for at, row in enumerate(UP)]),
        "has no device at one end",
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
        "line 3 of 'Up' has no quantity",
    ),
    "a quantity in a heading": (
        sheet([*DOWN, ["Uplinks, 3 each"], *([a, "", b, ""] for a, b, _ in PAIRS)]),
        "may give its quantity",
    ),
    "rows left to the reader": (sheet([*ROWS, ["and likewise for sp12"]]), "line 98 seems to have"),
    "a row for each fibre": (
        sheet(
            DOWN + [[a, f"{p} {way}", b, f"{q} {way}"] for a, p, b, q in UP for way in ("Tx", "Rx")]
        ),
        "one fibre of a cable",
    ),
    "both ends by other numbers": (
        sheet(ROWS + [[b, f"{q}00", a, f"{p}00"] for a, p, b, q in UP]),
        "listed from both ends",
    ),
    "one slower uplink": (
        sheet([[*row, 200 if row == UP[0] else 400] for row in ROWS], [*HEADER, "Speed"]),
        "'lf0' .* 4,600G of links where its like have 4,800G",
    ),
    "too many edges": ("graph {{ {{{}}} -- {{{}}} }}".format(*WIDE).encode(), "2,097,152 links"),
    "endless quotes": (b"graph {" + b'\\"' * 200_000 + b"}", "not valid DOT"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_file_with_two_readings_is_refused_and_the_cause_is_named(name):
    data, message = REFUSED[name]
    with pytest.raises(InputError, match=message):
        design_of(data)


@pytest.mark.parametrize("attribute", ["speed=200", "Speed=200", 'bandwidth="200G"'])
def test_an_edges_speed_is_read_under_any_name(attribute):
    uplinks = "".join(f"{a}:{p} -- {b}:{q} [{attribute}]\n" for a, p, b, q in UP)
    data = dot(DOWN, "graph { gbps=400", '"{}":"{}" -- "{}":"{}" [gbps=400]')[:-1]
    meant = re.sub(r"(sp.),400", r"\1,200", plain())
    design = design_of(data + uplinks.encode() + b"}", question=TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(meant), TWO_SPEEDS)


def test_a_pattern_for_devices_matches_no_port():
    data = sheet([*ROWS, *([a, p, "x11", q] for a, p, _, q in THIRD)])
    assert built(design_of(data, "ignore: ['x*1', 'l*11']")) == built(CableList(plain()))


def test_only_the_gpus_that_no_job_runs_on_may_lack_a_row():
    job = QUESTION.workloads[0].model_copy(update={"gpus": 46})
    roomy = QUESTION.model_copy(update={"workloads": [job]})
    assert built(design_of(sheet(DOWN[:47] + UP), question=roomy), roomy)[1].links == 95
    lost = "\n".join(row for row in plain().split("\n")[:-1] if "gpu5," not in row)
    for data in sheet(ROWS[:5] + ROWS[6:]), lost.encode():
        with pytest.raises(InputError, match=r"(GPU 1 of 'n2'|gpu5) has no cable"):
            design_of(data, question=roomy)


def offered_hosts(data, mapping, question):
    with pytest.raises(InputError, match="rank order") as refusal:
        design_of(data, mapping, question)
    return built(design_of(data, re.search("hosts: .*", str(refusal.value))[0], question), question)


def test_the_mapping_that_is_offered_for_trays_is_right():
    racks = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
    rows = renamed(lambda n: f"t{(n - 1) % 6}-r{(n - 1) // 6}")
    assert offered_hosts(sheet(rows), "", racks) == built(CableList(plain()), racks)
    rows = renamed(lambda n: f"r{(n - 1) // 6}-t{(n - 1) % 6}")
    meant = re.sub(r"gpu(8|9|10|11),.*\n", "", plain())
    for mapping in "", "hosts: r*-t*":
        assert offered_hosts(sheet(rows[:8] + rows[12:]), mapping, racks) == built(
            CableList(meant), racks
        )


def test_the_leaves_of_a_larger_cluster_are_not_ranked_as_hosts():
    rows = [[a, p, b.replace("lf", "q"), q[3:]] for a, p, b, q in DOWN]
    with pytest.raises(InputError, match=r"'n1' .* as a host has"):
        design_of(
            sheet(rows), question=campaign(48, cluster={"gpus_per_server": 6}, hardware=AT_400)
        )


def test_a_design_with_an_unknown_field_is_refused():
    design = msgspec.to_builtins(CableList(plain()))
    with pytest.raises(InputError, match="unknown field `mappings`"):
        design_from_json(design | {"mappings": "ignore: sp1"}, QUESTION)


@pytest.mark.parametrize("name", ["acme.mapping.yml", "acme.csv.mapping.yaml"])
def test_a_mapping_is_found_under_its_other_names(tmp_path, name):
    (tmp_path / "acme.csv").write_bytes(sheet(ROWS + THIRD))
    (tmp_path / name).write_text("ignore: sp2")
    assert built(read_design(str(tmp_path / "acme.csv"), QUESTION)) == built(CableList(plain()))


def test_a_lost_row_is_missed_in_a_mesh_but_a_random_graph_has_no_pattern():
    def among_leaves(pairs):
        rows = [f"gpu{gpu},sw{gpu // 2},400" for gpu in range(48)]
        return "\n".join(["a,b,gbps", *rows, *(f"sw{a},sw{b},400" for a, b in pairs)]).encode()

    with pytest.raises(InputError, match=r"'sw0' .* has 22 uplinks where its like have 23"):
        design_of(among_leaves([*itertools.combinations(range(24), 2)][1:]))
    for seed in range(10):
        data = among_leaves([*networkx.random_regular_graph(6, 24, seed).edges][1:])
        assert design_of(data) == CableList(data.decode())


def test_a_spare_server_with_no_cable_is_named():
    with pytest.raises(InputError, match="the server of gpu44 to gpu47 has no cable"):
        built(CableList(re.sub(r"gpu4[4-7],.*\n", "", plain())))


def test_a_gap_among_the_spines_is_asked_about_unless_the_file_accounts_for_it():
    rows = ROWS + [[a, f"swp3{n}", f"sp{n}", q] for a, _, _, q in THIRD for n in (2, 3)]
    with pytest.raises(InputError, match=r"'sp2' .* follows no number 1"):
        design_of(sheet([row for row in rows if row[2] != "sp1"]))
    design = design_of(sheet(rows), "ignore: sp1")
    assert design_of(design.csv.encode()) == design


ONE_SPINE = DOWN + [[a, f"swp{10 + at % 3}", b, q] for at, (a, _, b, q) in enumerate(UP[::2])]
"""What is left without the last spine, whose cables had each leaf's last ports."""


def test_rows_are_missed_if_every_leaf_skips_their_ports():
    data = sheet([row for row in ROWS if row[2] != "sp1"])
    with pytest.raises(InputError, match=r"skips 'swp11', 'swp13' .* lost.*`switches: \[lf0\]`"):
        design_of(data)
    assert built(design_of(data, "switches: lf0")) == built(design_of(sheet(ONE_SPINE)))
    free = [[a, p, "none", ""] for a, p, *_ in UP[1::2]]
    assert built(design_of(sheet(DOWN + UP[::2] + free))) == built(design_of(sheet(ONE_SPINE)))


@pytest.mark.xfail(strict=True, reason="journal/bugs/lost-rows-are-not-missed.md")
def test_the_last_spines_rows_are_missed():
    with pytest.raises(InputError, match="lost"):
        design_of(sheet(ONE_SPINE))


@pytest.mark.parametrize(
    ("names", "is_asked"),
    [
        (["ens2", "ens7", "ens1", "ens9"], True),
        (["mlx5_0", "mlx5_10", "mlx5_11", "mlx5_3"], True),
        (["ens2", "ens1", "ens9", "ens7"], False),
        (["0x0c", "0x4b", "0x54", "0xa1"], True),
    ],
)
def test_nics_are_asked_about_if_their_rows_give_another_wiring_than_their_names(names, is_asked):
    def halves(ports):
        down = [
            [f"n{g // 4}", ports[g % 4], f"lf{g // 12 * 2 + g % 4 // 2}", ""] for g in range(48)
        ]
        return sheet(down + UP)

    mapping = ""
    if is_asked:
        with pytest.raises(InputError, match="nics: ") as refusal:
            design_of(halves(names))
        mapping = str(refusal.value).splitlines()[1]
    assert built(design_of(halves(names), mapping)) == built(design_of(halves("1234")))


@pytest.mark.xfail(strict=True, reason="NICs are dealt to GPUs in the order of their names")
def test_nics_whose_order_decides_the_wiring_are_asked_about():
    halves = [[a, p, f"lf{at // 12 * 2 + at % 4 // 2}", ""] for at, (a, p, *_) in enumerate(DOWN)]
    with pytest.raises(InputError, match="nics"):
        design_of(sheet(halves + UP))


def test_a_module_that_only_one_end_needs_is_part_of_both_ends_ports():
    rows = [[a, at % 4, 1, b, 1, q[3:]] for at, (a, _, b, q) in enumerate(DOWN)]
    rows += [[a, 1, p[3:], b, 1, q[3:]] for a, p, b, q in UP]
    data = sheet(rows, ["Device", "Slot", "Port", "Switch", "Module", "Port"])
    assert built(design_of(data)) == built(design_of(sheet()))


def test_a_larger_clusters_leaves_are_not_taken_for_hosts():
    rows = [
        [f"n{g // 4}", f"p{g % 4}", f"t{g // 64 * 4 + g % 4}", f"p{g // 4}"] for g in range(192)
    ]
    with pytest.raises(InputError, match="another cluster"):
        design_of(sheet(rows, HEADER))


@pytest.mark.parametrize("name", ["sw9", "spine", "ib-spine", "superspine", "main switch"])
def test_a_plain_lists_only_spine_may_have_any_name(name):
    text = re.sub(r",sp[01],", f",{name},", plain().replace("lf", "sw"))
    assert design_of(text.encode()) == CableList(text)


@pytest.mark.parametrize("per_leaf", [1, 4])
@pytest.mark.parametrize(
    "name", ["plane{}_rail{}".format, lambda plane, gpu: f"{'ab'[plane]}{gpu}"]
)
def test_the_nics_that_are_offered_give_each_gpu_a_port_in_each_plane(name, per_leaf):
    ends = [
        (gpu, plane, f"lf{plane}-{gpu % 4 // per_leaf}") for gpu in range(48) for plane in (0, 1)
    ]
    data = sheet([[f"n{gpu // 4}", name(plane, gpu % 4), low, ""] for gpu, plane, low in ends])
    with pytest.raises(InputError, match="may also be") as refusal:
        design_of(data, "gbps: 200", TWO_SPEEDS)
    offered = ", ".join(f"[{name(0, gpu)}, {name(1, gpu)}]" for gpu in range(4))
    assert str(refusal.value).splitlines()[1] == f"  nics: [{offered}]"


@pytest.mark.parametrize("number", [lambda p, gpu: 4 * p + gpu, lambda p, gpu: 2 * gpu + p])
def test_the_offered_nics_follow_the_spines_planes_where_names_tell_nothing(number):
    ends = [(gpu // 4, gpu % 4, plane) for gpu in range(48) for plane in (0, 1)]
    rows = [[f"n{n}", f"ib{number(p, gpu)}", f"lf{p}-{gpu}", ""] for n, gpu, p in ends]
    rows += [[f"lf{p}-{gpu}", "", f"spine{p}", ""] for p in (0, 1) for gpu in range(4)]
    with pytest.raises(InputError, match="may also be") as refusal:
        design_of(sheet(rows), "gbps: 200", TWO_SPEEDS)
    offered = ", ".join(f"[ib{number(0, gpu)}, ib{number(1, gpu)}]" for gpu in range(4))
    assert str(refusal.value).splitlines()[1] == f"  nics: [{offered}]"
