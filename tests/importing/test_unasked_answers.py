"""Only a user's answer dismisses a doubt. What `import` wrote by itself does not."""

import hashlib

import pytest

from tests.importing.hall import DOWN, HEADER, PORTS, ROWS, STORAGE, TWO_SPEEDS, UP
from tests.importing.readings import confirmed, design_of, draft, refusal_of, sheet
from tests.importing.test_revisions import HALVES, read, with_column


def stated(title, down, up, rows=ROWS):
    cells = [[*row, "400G", up if row in UP else down] for row in rows]
    return sheet(cells, [*HEADER, "Speed", title])


def asked(data, mapping=""):
    return [each.text for each in draft(data, mapping, TWO_SPEEDS).questions]


ORDINARY = stated("Colour", "blue", "red")
NUMBERED = {
    "ranks": ("Host rank", lambda gpu: gpu // 4 * 5 % 12, DOWN),
    "GPUs": ("GPU", lambda gpu: [0, 2, 1, 3][gpu % 4], HALVES),
    "GPUs that differ by host": ("GPU", lambda gpu: (gpu + gpu // 4) % 4, HALVES),
}


@pytest.mark.parametrize("blank", ["", "TBD"])
@pytest.mark.parametrize("name", NUMBERED)
def test_a_column_that_a_revision_fills_in_is_read(name, blank):
    title, number, rows = NUMBERED[name]
    first, revised = (with_column(title, each, "", rows) for each in (lambda _: blank, number))
    mapping = confirmed(first, "", TWO_SPEEDS)
    assert read(revised, mapping) == read(revised) != read(first)
    assert "contradicts" in draft(revised, mapping, TWO_SPEEDS).mapping


@pytest.mark.parametrize("name", NUMBERED)
def test_a_mapping_overrules_a_column_only_by_skipping_it(name):
    title, number, rows = NUMBERED[name]
    data, mapping = with_column(title, number, "", rows), f"hosts: n*\nnics: {PORTS}\n"
    assert f"'{title}' contradicts" in refusal_of(data, mapping)
    assert read(data, mapping) == read(data)
    assert read(data, f"{mapping}skip_columns: {title}") == read(sheet(rows + UP)) != read(data)


def test_nics_that_follow_a_column_still_leave_other_ports_out():
    title, number, rows = NUMBERED["GPUs"]
    data = with_column(title, lambda gpu: number(gpu) if gpu < 48 else "", "", rows + STORAGE)
    assert read(data, f"nics: {PORTS}") == read(with_column(title, number, "", rows))


SLOWER = [
    ("Width", "2x", "4x"),
    ("link_width", "2x", "4x"),
    ("LinkWidthActive", "2X", "4X"),
    ("num_lanes", "2", "4"),
    ("Oper speed (Gbps)", "200", "400"),
    ("Configured Speed (Mb/s)", "200000", "400000"),
    ("Negotiated speed", "212.5", "400"),
    ("Ausgehandelt", "200", ""),
    ("Part speed (Gbps)", "200", "400"),
    ("Breakout", "2x200G", ""),
    ("Breakout", "4x100G", ""),
    ("Part number", "AOC 200G", ""),
    ("Oper speed", "200,000", "400,000"),
    ("Ausgehandelt (Mbit/s)", "200.000", "400.000"),
    ("Débit (Mb/s)", "200 000", "400 000"),
    ("Oper speed (bps)", "200000000000", "400000000000"),
    ("Oper (Gbps)", "212.5", "425"),
    ("LINKWIDTH", "2x", "4x"),
    ("Breite", "2x", ""),
    ("Breakout", "200Gx2", ""),
    ("Breakout", "4x100G mode", ""),
    ("Breakout", "400G (4x100G)", ""),
    ("Aufgeteilt", "Ja (4x100G)", ""),
    ("Port mode", "breakout (4x100G)", ""),
    ("Cable type", "QSFP-DD to 4x100G QSFP28 breakout", ""),
    ("Cable type", "400G OSFP to 4x100G", ""),
    ("Cable type", "400G QSFP-DD auf 4x100G QSFP28", ""),
    ("Optic", "400G DR4, split 4x100G", ""),
    ("Cable type", "400G QSFP-DD to 2xQSFP56", ""),
    ("Cable type", "400G QSFP-DD auf 4 x QSFP28", ""),
    ("Cable type", "800G OSFP to 4xQSFP112", ""),
    ("Cable type", "400G OSFP - 4x100G QSFP56", ""),
    ("Cable type", "400G to 2xQSFP112", ""),
    ("Cable type", "400G 1:4 breakout", ""),
    ("Cable type", "400G 1-to-2 splitter", ""),
    ("Breakout", "1:4", ""),
    ("Split", "1x2", ""),
    ("Breakout", "yes", ""),
    ("Fan-out", "4", ""),
    ("Cable type", "NDR-2xQSFP56", ""),
    ("Breakout", "1", "0"),
    ("Breakout", "4x", ""),
    ("Breakout cable", "MCP7H60-W001R30", ""),
    ("Cable type", "400G QSFP-DD to 4 QSFP28", ""),
    ("Cable type", "1-to-4 splitter", ""),
]


@pytest.mark.parametrize(("title", "down", "up"), SLOWER)
def test_a_lower_speed_is_asked_about_whatever_came_before(title, down, up):
    data = stated(title, down, up)
    broken = stated(title, down, up, [[*ROWS[0][:3], "#REF!"], *ROWS[1:]])
    earlier = [
        confirmed(each, "", TWO_SPEEDS) for each in (ORDINARY, stated(title, up, up), broken)
    ]
    for mapping in "", *earlier:
        assert any(f"'{down}'" in text and title in text for text in asked(data, mapping))
        again = draft(data, mapping, TWO_SPEEDS).mapping
        assert set(asked(data, again)) >= set(asked(data, mapping))
        assert read(data, mapping) == read(ORDINARY)


def test_a_note_on_breakouts_is_asked_about():
    assert "lower speed" in refusal_of(b"All server links are 2x200G breakouts\n" + ORDINARY)


WHOLE = [
    "400G (4x100G)",
    "QSFP112 DR4, 4x100G, up to 500 m",
    "800G OSFP to 2xQSFP112",
    "OSFP to 2xQSFP112",
    "OSFP to 2xQSFP112, 400G each",
    "800G OSFP (8x100G) to 2x400G QSFP112",
    "400G AOC, 2x QSFP112",
    "800G to 2xQSFP112",
    "800G 1:2 breakout",
    "1:2 breakout to 2x400G",
    "400G, oversubscribed 1:2",
    "400G OSFP SR-8 OSFP",
]


@pytest.mark.parametrize("cell", ["No", "N", "n/a", "-", "none", "FALSE", "1:1", "0", "straight"])
def test_a_column_that_denies_any_breakout_is_not_asked_about(cell):
    data = stated("Breakout", cell, cell)
    assert not asked(data) and design_of(data, of_0_6_0(data))
    assert any("'yes'" in text for text in asked(stated("Breakout", "yes", cell)))


@pytest.mark.parametrize("part", WHOLE)
def test_a_part_s_lanes_are_no_breakout(part):
    assert not asked(stated("Optic", part, part))


def test_a_slower_part_is_asked_about_once_a_catalogue_names_it():
    slow = next(cable.name for cable in TWO_SPEEDS.hardware.cables if cable.gbps == 200)
    data = stated("Part number", slow, "")
    assert "run at 400G" in refusal_of(data, confirmed(data, "", None), TWO_SPEEDS)


def test_a_length_is_no_speed():
    data = stated("Length", "50", "100")
    assert not asked(data) and design_of(data, confirmed(data, "", None))
    assert len(asked(stated("Length", "25", "100"), confirmed(data))) == 1


def test_a_revision_s_management_cables_are_asked_about():
    revised = stated("Colour", "blue", "red", [*ROWS, ["sp0", "swp30", "oob-1", "swp1"]])
    assert any("for management" in text for text in asked(revised, confirmed(ORDINARY)))


def test_an_unconfirmed_draft_keeps_each_question_once():
    revised = stated("Active speed", "200", "400")
    mapping = confirmed(ORDINARY)
    first = asked(revised, mapping)
    for _ in range(3):
        mapping = draft(revised, mapping, TWO_SPEEDS).mapping
        assert sorted(asked(revised, mapping)) == sorted(first)


SETTLED = "columns: [{a: Host, a_port: Port, b: Switch, b_port: Port, gbps: Speed}]\n"
"""As 0.6.0 wrote it of a file that raised no question, less the file's digest."""


@pytest.mark.parametrize(
    ("title", "down", "up"),
    [("link_width", "2x", "4x"), ("Oper speed", "100", ""), ("Ausgehandelt", "200", "")],
)
def test_an_earlier_release_s_mapping_hides_no_lower_speed(title, down, up):
    assert title in refusal_of(stated(title, down, up), SETTLED)


@pytest.mark.parametrize(
    ("title", "down", "up"),
    [("VLAN", "100", ""), ("Position", "40", "25"), ("link_width", "4x", "4x")],
)
def test_an_earlier_release_s_mapping_still_reads_an_ordinary_file(title, down, up):
    data = stated(title, down, up)
    assert design_of(data, SETTLED) and design_of(data, of_0_6_0(data))


@pytest.mark.parametrize("title", ["Distance (m)", "Reach [ft]", "% complete", "Price ($)"])
def test_numbers_of_another_unit_are_no_speeds(title):
    assert not asked(stated(title, "100", "200"))


def of_0_6_0(data, answers=SETTLED):
    return f"file: sha256-{hashlib.sha256(data.replace(CRLF, LF)).hexdigest()[:16]}\n{answers}"


CRLF, LF = b"\r\n", b"\n"
SKIPPED = f"{SETTLED}skip_columns: [Part number]\n"
NO_SPEEDS = SETTLED.replace(", gbps: Speed", "") + "gbps: [400, 400]\n"
LEFT_OVER = {
    "Part number": (stated("Part number", "AOC 200G", ""), SKIPPED),
    "num_lanes": (stated("num_lanes", "2", ""), SETTLED),
    "Ausgehandelt": (stated("Ausgehandelt", "100", ""), SETTLED),
    "200000": (sheet([[*row, "200000"] for row in ROWS], [*HEADER, "Oper (Mb/s)"]), NO_SPEEDS),
}


@pytest.mark.parametrize("sign", LEFT_OVER)
def test_what_an_earlier_release_settled_unasked_is_asked_once(sign):
    data, answers = LEFT_OVER[sign]
    mapping = of_0_6_0(data, answers)
    assert any(sign in text for text in asked(data, mapping))
    refusal = refusal_of(data, mapping)
    assert sign in refusal
    proposed = [line.strip() for line in refusal.splitlines() if line.startswith("  ")]
    by_hand = {line.partition(":")[0]: line for line in mapping.splitlines() + proposed}
    for answered in confirmed(data, mapping), "\n".join(by_hand.values()):
        assert not asked(data, answered)
        assert read(data, answered) == read(ORDINARY)


def test_an_import_with_no_campaign_makes_no_answer_of_an_earlier_release_s_guess():
    slow = next(cable.name for cable in TWO_SPEEDS.hardware.cables if cable.gbps == 200)
    first, data = (stated("Part number", part, "") for part in ("tbd-1", slow))
    for mapping in of_0_6_0(data, SKIPPED), of_0_6_0(first, SKIPPED):
        assert "run at 400G" in refusal_of(data, confirmed(data, mapping, None), TWO_SPEEDS)


@pytest.mark.parametrize(
    ("data", "answers"),
    [
        (stated("Part number", "AOC 400G", ""), SKIPPED),
        (stated("Length", "50", "100"), f"{SETTLED}skip_columns: [Length]\n"),
        (stated("Remark", "was 200G", ""), f"{SETTLED}skip_columns: [Remark]\n"),
        (sheet([[*row, "800G OSFP"] for row in ROWS], [*HEADER, "Cage"]), NO_SPEEDS),
    ],
    ids=["part", "length", "answered", "cage"],
)
def test_an_earlier_release_s_mapping_of_a_sound_file_holds(data, answers):
    mapping = of_0_6_0(data, answers)
    assert read(data, mapping) == read(ORDINARY)
    assert design_of(data, mapping) and design_of(data, draft(data, mapping).mapping)
