"""A workbook is read as it is shown: with its number formats, colours and struck-out words."""

import io
import re

import pytest
import xlsxwriter

from fabricsearch.fabric.design import CableList
from fabricsearch.importing.number_formats import formatted
from tests.fabric.hall import DOWN, HEADER, ROWS, TWO_SPEEDS, UP
from tests.fabric.readings import built, design_of, plain, sheet
from tests.fabric.test_asides import BARE, FOUR_EACH, GREY, MORE, refusal_of, styled
from tests.fabric.test_odd_files import THIRD
from tests.fabric.workbooks import as_workbook

MEANT = built(CableList(plain()))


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


def with_column(title, value, code, rows=BARE):
    def touch(page):
        page.write_column("E50", [value] * len(rows), page.book.add_format({"num_format": code}))

    return as_workbook({"A": [[*HEADER, title], *DOWN, *rows]}, touch)


@pytest.mark.parametrize(
    ("title", "value", "code"),
    [
        ("Speed", 400, '"3 x "0"G"'),
        ("Speed", 400, '0" x3"'),
        ("Qty", 1, '"3 x "0'),
        ("Qty", 3, '0" pairs"'),
        ("Cable", "AOC", '"3x "@'),
    ],
)
def test_a_quantity_in_a_number_format_is_asked_about(title, value, code):
    assert formatted(str(value), value, code) in refusal_of(with_column(title, value, code))


@pytest.mark.parametrize("code", ['0" pcs"', '0"x"', '"Stk. "00', "#,##0.00", "0_);(0)"])
def test_a_quantity_keeps_its_value_beside_words_that_do_not_count(code):
    assert built(design_of(with_column("Qty", 3, code))) == MEANT


def test_a_unit_in_a_number_format_is_the_speeds():
    design = design_of(with_column("Speed", 25, '0" GB/s"', UP), "gbps: 400", TWO_SPEEDS)
    meant = CableList(re.sub(r"(sp.),400", r"\1,200", plain()))
    assert built(design, TWO_SPEEDS) == built(meant, TWO_SPEEDS)


def test_switches_may_be_numbers_that_a_format_names():
    def touch(page):
        for at, row in enumerate(ROWS, 1):
            for column in (column for column in (0, 2) if row[column][0] != "n"):
                style = page.book.add_format({"num_format": f'"{row[column][:2]}"0'})
                page.write(at, column, int(row[column][2]), style)

    assert built(design_of(as_workbook({"A": [HEADER, *ROWS]}, touch))) == MEANT


def by_leaf(rows):
    return DOWN + sorted(rows, key=lambda row: row[0])


BANDS = {
    "rows": lambda at: GREY if at % 2 else {},
    "two colours": lambda at: GREY if at % 2 else {"bg_color": "#ddeeff"},
    "blocks": lambda at: GREY if (at - 1) // 8 % 2 else {},
}
MARKS = [{"bg_color": "red"}, {"font_color": "gray"}, {"italic": True}, {"diag_type": 3}]


@pytest.mark.parametrize("bands", BANDS)
@pytest.mark.parametrize("mark", MARKS, ids=str)
@pytest.mark.parametrize(
    "rows", [ROWS + THIRD, by_leaf(UP + THIRD), by_leaf(UP + MORE)], ids=["last", "among", "links"]
)
def test_rows_that_are_marked_among_bands_are_asked_about(rows, mark, bands):
    data = styled(rows, lambda at: BANDS[bands](at) | ({} if rows[at - 1] in ROWS else mark))
    assert built(design_of(data, re.search(r"skip_rows: .*", refusal_of(data))[0])) == MEANT


@pytest.mark.parametrize("bands", BANDS)
def test_bands_alone_mark_nothing(bands):
    rows = DOWN + FOUR_EACH
    assert built(design_of(styled(rows, BANDS[bands]))) == built(design_of(sheet(rows)))


@pytest.mark.parametrize("is_inline", [False, True])
@pytest.mark.parametrize("mark", [{"font_strikeout": True}, {"font_color": "red"}], ids=str)
def test_text_that_is_marked_within_its_cell_is_asked_about(mark, is_inline, tmp_path):
    file = io.BytesIO()
    with xlsxwriter.Workbook(file, {"constant_memory": is_inline, "tmpdir": tmp_path}) as book:
        page, style = book.add_worksheet(), book.add_format(mark)
        for at, row in enumerate([HEADER, *ROWS, *THIRD]):
            page.write_row(at, 0, row)
            if row in THIRD:
                page.write_rich_string(at, 2, style, row[2][:1], style, row[2][1:])
    mapping = re.search(r"skip_rows: .*", refusal_of(file.getvalue()))[0]
    assert built(design_of(file.getvalue(), mapping)) == MEANT


def test_a_row_too_low_to_be_seen_is_hidden():
    data = as_workbook({"A": [HEADER, *ROWS]}, lambda page: page.set_row(60, 0.75))
    assert "hidden" in refusal_of(data)


def with_rule(rule, style, rows):
    def touch(page):
        page.conditional_format("A2:D999", rule | {"format": page.book.add_format(style)})

    return as_workbook({"A": [HEADER, *rows]}, touch)


STRIKE = {"font_strikeout": True}


@pytest.mark.parametrize(
    ("rule", "style"),
    [
        ({"type": "formula", "criteria": '=$C2="sp2"'}, STRIKE),
        ({"type": "formula", "criteria": "=ROW()>97"}, STRIKE),
        ({"type": "text", "criteria": "containing", "value": "SP2"}, {"bg_color": "red"}),
        ({"type": "cell", "criteria": "==", "value": '"sp2"'}, {"font_color": "red"}),
    ],
)
def test_rows_that_a_conditional_format_marks_are_asked_about(rule, style):
    assert "conditional format" in refusal_of(data := with_rule(rule, style, ROWS + THIRD))
    assert built(design_of(data, "skip_columns: format")) == built(design_of(sheet(ROWS + THIRD)))


@pytest.mark.parametrize(("formula", "style"), [('=$E2="Gone"', STRIKE), ("=MOD(ROW(),2)", GREY)])
def test_a_conditional_format_that_marks_no_row_is_passed_over(formula, style):
    data = with_rule({"type": "formula", "criteria": formula}, style, ROWS)
    assert built(design_of(data)) == MEANT


def test_a_length_of_nothing_is_seen_behind_its_unit():
    def touch(page):
        metres = page.book.add_format({"num_format": '0" m"'})
        page.write_column("E2", [30] * len(ROWS) + [0] * len(MORE), metres)

    assert "Length" in refusal_of(as_workbook({"A": [[*HEADER, "Length"], *ROWS, *MORE]}, touch))
