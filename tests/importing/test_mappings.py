"""What could change the wiring is asked about at once, and a mapping answers it."""

import re

import msgspec
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.design import CableList
from fabricsearch.importing import files, hints
from fabricsearch.importing.mapping import Mapping, as_yaml, read_mapping
from fabricsearch.importing.notes import NOT_CHECKED, counts_checked, inferred
from fabricsearch.importing.resolve import design_from_json, read_design
from tests.fabric.campaigns import campaign
from tests.importing.corpus import (
    asides,
    cell_formats,
    odd_files,
    pairs,
    sheets,
    side_words,
)
from tests.importing.hall import (
    AT_400,
    DOWN,
    HEADER,
    PORTS,
    QUESTION,
    ROWS,
    STORAGE,
    TWO_SPEEDS,
    UP,
)
from tests.importing.readings import (
    built,
    confirmed,
    design_of,
    draft,
    plain,
    refusal_of,
    renamed,
    sheet,
)
from tests.importing.workbooks import as_csv, as_workbook

MEANT = built(CableList(plain()))
THIRD = odd_files.THIRD
COUNTS = "expect: {switches: 10, links: 96}"


def keys_of(data, mapping="", question=QUESTION):
    return [each.key for each in draft(data, mapping, question).questions]


def with_counts(mapping, switches=10, links=96):
    return mapping.replace("  switches:\n  links:", f"  switches: {switches}\n  links: {links}")


def test_everything_is_asked_at_once_and_the_confirmed_mapping_reads_the_file():
    rows = [[*row, "laid"] for row in DOWN + STORAGE + UP] + [[*row, "gone"] for row in THIRD]
    more = [["Leaf", "Spine", "Qty"], ["lf0", "sp1", 3]]
    data = as_workbook({"A": [["sp2 is on loan"], [*HEADER, "Zustand"], *rows], "Sums": more})
    asked = ["rows", "skip_remarks", "nics", "rows", "gbps", "switches"]
    assert keys_of(data, "", TWO_SPEEDS) == asked
    message = refusal_of(data, "", TWO_SPEEDS)
    assert all(word in message for word in ("Sums", "on loan", "mlx5_1", "'gone'", "lacks speeds"))
    assert "`confirmed: true`" in refusal_of(data, draft(data, "", TWO_SPEEDS).mapping, TWO_SPEEDS)

    mapping = with_counts(confirmed(data, "", TWO_SPEEDS))
    assert "11 switches where 10 are expected" in refusal_of(data, mapping, TWO_SPEEDS)
    design = design_of(data, mapping.replace("gone: keep", "gone: skip"), TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(plain()), TWO_SPEEDS)
    assert counts_checked(design) and NOT_CHECKED not in inferred(design)


SET_APART = asides.SET_APART | side_words.MARKED | cell_formats.MARKED
del SET_APART["a length of nothing"]


@pytest.mark.parametrize("mark", SET_APART)
def test_rows_that_are_set_apart_are_asked_about_and_both_answers_work(mark):
    data = SET_APART[mark]
    assert "rows" in keys_of(data)
    mapping = confirmed(data)
    assert built(design_of(data, mapping))[1].links > 96
    if len(marks := re.findall(r"^  (.*): keep$", mapping, re.M)) > 1:
        marks = [
            each
            for each in marks
            if not re.search("=1$|EEEEEE|DDEEFF|swp\\* and swp\\*'|=''?$", each)
        ]
    for each in marks:
        mapping = mapping.replace(f"  {each}: keep", f"  {each}: skip")
    assert built(design_of(data, mapping)) == MEANT


@pytest.mark.parametrize("words", sorted(asides.COUNTED.keys() - {"2 links each"}))
def test_rows_without_ports_are_asked_how_many_links_each_is(words):
    data = asides.COUNTED[words]
    assert "links_per_row" in keys_of(data)
    assert built(design_of(data, confirmed(data).replace("row: 1", "row: 3"))) == MEANT


@pytest.mark.parametrize("place", asides.SLOWER)
def test_a_speed_that_stands_anywhere_is_not_overruled(place):
    assert re.search("mentions .*0G", refusal_of(asides.SLOWER[place]))


@pytest.mark.parametrize(
    "title", ["spine4 is planned", "This offer covers spine1 to spine3", "Spine 4 entfällt"]
)
def test_a_note_that_names_a_device_is_asked_about_whatever_it_says(title):
    data = pairs.titled(title)
    assert title in refusal_of(data)
    assert built(design_of(data, confirmed(data))) == built(CableList(pairs.meant()))
    without = design_of(data, confirmed(data) + "ignore: spine4")
    assert built(without) == built(CableList(pairs.meant(3)))


def test_the_order_of_nics_is_asked_about_exactly_if_it_changes_the_key():
    names = ["ens2", "ens7", "ens1", "ens9"]
    data = odd_files.halves(names)
    assert keys_of(data) == ["nics"]
    assert built(design_of(data, f"nics: {names}")) == built(CableList(odd_files.IN_HALVES))
    rails = sheet(renamed("n{}".format, dict(zip(PORTS, names, strict=True)).get))
    assert built(design_of(rails)) == MEANT


@pytest.mark.parametrize("number", [lambda p, gpu: 4 * p + gpu, lambda p, gpu: 2 * gpu + p])
def test_the_proposed_nics_give_each_gpu_a_port_in_each_plane(number):
    ends = [(gpu // 4, gpu % 4, plane) for gpu in range(48) for plane in (0, 1)]
    rows = [[f"n{n}", f"ib{number(p, gpu)}", f"lf{p}-{gpu}", ""] for n, gpu, p in ends]
    rows += [[f"lf{p}-{gpu}", "1", f"spine{p}", gpu] for p in (0, 1) for gpu in range(4)]
    proposed = draft(sheet(rows), "gbps: 200", TWO_SPEEDS).values["nics"]
    assert proposed == tuple((f"ib{number(0, gpu)}", f"ib{number(1, gpu)}") for gpu in range(4))


def test_the_hosts_that_are_proposed_for_trays_are_right():
    racks = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
    data = sheet(renamed(lambda n: f"t{(n - 1) % 6}-r{(n - 1) // 6}"))
    assert keys_of(data, "", racks) == ["hosts"]
    assert built(design_of(data, confirmed(data, "", racks), racks), racks) == built(
        CableList(plain()), racks
    )
    rows = renamed(lambda n: f"r{(n - 1) // 6}-t{(n - 1) % 6}")
    meant, data = (
        CableList(re.sub(r"gpu(8|9|10|11),.*\n", "", plain())),
        sheet(rows[:8] + rows[12:]),
    )
    assert built(design_of(data, confirmed(data, "", racks), racks), racks) == built(meant, racks)


def test_a_larger_clusters_leaves_are_not_taken_for_hosts():
    rows = [
        [f"n{g // 4}", f"p{g % 4}", f"t{g // 64 * 4 + g % 4}", f"p{g // 4}"] for g in range(192)
    ]
    assert "another cluster" in refusal_of(sheet(rows, HEADER))


ASKED = sheets.SAME | odd_files.READ | {name: side_words.by_bus(name) for name in side_words.BUSES}
del ASKED["dot, as PTM's guide has it"], ASKED["management"]
del ASKED["invisible edges"], ASKED["groups of nodes"], ASKED["power cables"]


@pytest.mark.parametrize("name", ASKED)
def test_a_complete_mapping_is_applied_with_no_list_of_words(name, monkeypatch):
    mapping = with_counts(confirmed(ASKED[name]))
    if not name.startswith("dot") and b" -- " not in ASKED[name]:
        for each in "role_of", "ends_in", "MANAGEMENT", "SWITCH_NAME", "LANES":
            monkeypatch.delattr(hints, each)
    assert built(design_of(ASKED[name], mapping)) == MEANT


def test_a_draft_that_is_written_again_keeps_its_questions_until_it_is_confirmed():
    first = draft(data := asides.SET_APART["Phase"])
    assert draft(data, first.mapping).questions == first.questions and "QUESTION" in first.mapping
    assert not draft(data, confirmed(data)).questions


def test_without_a_campaign_whatever_depends_on_one_is_asked():
    assert keys_of(sheet(), "", None) == ["hosts", "nics", "gbps"]
    assert built(design_of(sheet(), confirmed(sheet(), "", None))) == MEANT
    assert keys_of(plain().encode(), "", None) == []


def test_a_revised_file_keeps_the_roles_and_is_asked_for_its_counts_and_new_marks():
    header = ["Gerät", "Buchse", "Ziel", "Buchse", "Stand"]
    mapping = with_counts(confirmed(first := sheet([[*row, "fest"] for row in ROWS], header)))
    assert counts_checked(design_of(first.replace(b"\r\n", b"\n"), mapping))
    revised = first + as_csv([[*row, "offen"] for row in THIRD])
    assert "has changed since" in refusal_of(revised, mapping)
    again = draft(revised, mapping)
    assert [each.key for each in again.questions] == ["file", "rows", "switches"]
    assert again.values["expect"] == {"switches": None, "links": None}
    assert again.values["columns"] == draft(first, mapping).values["columns"]


@pytest.mark.parametrize(
    ("expect", "message"),
    [
        ("{switches: 11, links: 120}", "10 switches where 11 are expected and 96 links where 120"),
        ("{switches: [8, 2], links: [40, 56]}", r"\[48, 48\] links where \[40, 56\]"),
        ("{switches: 10}", "needs both"),
    ],
)
def test_any_difference_from_the_quote_blocks(expect, message):
    for data in sheet(), plain().encode():
        assert re.search(message, refusal_of(data, f"expect: {expect}"))


def test_a_list_is_marked_until_its_counts_are_given_and_an_edit_cannot_keep_the_check():
    assert inferred(design_of(plain().encode())) == [NOT_CHECKED]
    design = design_of(plain().encode(), "expect: {switches: [8, 2], links: 96}")
    assert counts_checked(design) and built(design) == MEANT
    edited = "".join(line for line in design.csv.splitlines(True) if ",sp1," not in line)
    assert "9 switches where 10 are expected" in refusal_of(edited.encode())


OF_0_5_0 = {
    **{name: (*case, TWO_SPEEDS) for name, case in sheets.QUESTIONS.items()},
    **{
        mapping: (data, mapping, plain(), QUESTION)
        for data, mapping in [
            (asides.SET_APART["struck out"], "skip_rows: [format=struck out]"),
            (asides.SET_APART["Phase"], "skip_rows: Phase=2"),
            (asides.SET_APART["Ausbau"], "skip_rows: [heading=Ausbau]"),
            (asides.SET_APART["retired"], "skip_rows: [heading=status=retired]"),
            (sheet([*ROWS, THIRD[0]]), "skip_rows: [line=98]"),
            (sheet([*ROWS, ["sp1 is new"]]), "skip_remarks: true"),
            (sheet(ROWS + THIRD), "ignore: ['s*2', 'l*11']"),
            (sheet(ROWS + STORAGE), "ignore: ['*:mlx5_1']"),
            (asides.marked("Anzahl", "", 3, asides.BARE, DOWN), "quantity: [Anzahl]"),
        ]
    },
}


@pytest.mark.parametrize("name", OF_0_5_0)
def test_a_mapping_of_release_0_5_0_still_answers_its_question(name):
    data, mapping, meant, question = OF_0_5_0[name]
    refusal_of(data, "", question)
    assert built(design_of(data, mapping, question), question) == built(CableList(meant), question)


@pytest.mark.parametrize("text", ["a: b", "it's", "null", "# x", '"q" \\ \x1b', "*", "1.50", "é"])
def test_any_name_survives_in_a_mapping(text):
    assert read_mapping(f"ignore: {as_yaml([text])}") == Mapping(ignore=(text,))


@pytest.mark.parametrize("name", ["acme.mapping.yaml", "acme.mapping.yml", "acme.csv.mapping.yaml"])
def test_a_commands_mapping_is_the_file_beside_the_sheet(tmp_path, name):
    (tmp_path / "acme.csv").write_bytes(sheet(ROWS + THIRD))
    (tmp_path / name).write_text("ignore: sp2")
    assert built(read_design(str(tmp_path / "acme.csv"), QUESTION)) == MEANT


def test_a_design_with_an_unknown_field_is_refused():
    design = msgspec.to_builtins(CableList(plain()))
    with pytest.raises(InputError, match="unknown field `mappings`"):
        design_from_json(design | {"mappings": "ignore: sp1"}, QUESTION)


MISTAKES = sheets.MISTAKES + [
    (data, "", cause) for data, cause in odd_files.REFUSED.values() if cause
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
    assert message in refusal_of(sheets.SAME["sheets"])


def test_names_that_mix_the_pods_are_asked_about():
    def name(host):
        return f"su{host // 2 % 2}-pod{host // 4}-n{host % 2}"

    down = [[name(g // 4), PORTS[g % 4], f"lf{g // 8}", g % 8] for g in range(48)]
    up = [[f"lf{n // 4}", 10 + n % 4, f"sp{n // 8}", n % 8] for n in range(24)]
    up += [[f"sp{n // 4}", 10 + n % 4, f"core{n % 2}", n] for n in range(12)]
    meant = [f"gpu{g},lf{g // 8},400" for g in range(48)] + [f"{r[0]},{r[2]},400" for r in up]
    data = sheet(down + up)
    assert "rank order" in refusal_of(data)
    wanted = built(CableList("\n".join(["a,b,gbps", *meant])))
    assert built(design_of(data, confirmed(data))) == wanted


def test_a_revision_is_asked_what_the_first_file_settled_unasked():
    first = draft(sheet())
    halves = [[*row[:2], f"lf{g // 12 * 2 + g % 4 // 2}", 20 + g] for g, row in enumerate(DOWN)]
    again = draft(sheet([["Uplinks are 200G"], *halves, *UP]), first.mapping)
    assert not first.questions
    assert [each.key for each in again.questions] == ["file", "gbps", "nics"]


def test_a_part_that_is_slower_than_its_rows_speed_is_asked_about():
    rows = [[*row, "400G", "AOC 200G" if row in UP else "DAC 400G"] for row in ROWS]
    assert "Does its link run at 400G?" in refusal_of(sheet(rows, [*HEADER, "Speed", "Part"]))
