"""Workbooks with number formats, colours and struck-out words."""

import io

import xlsxwriter

from tests.importing.corpus.asides import BARE, GREY, MORE, styled
from tests.importing.corpus.odd_files import THIRD
from tests.importing.hall import DOWN, HEADER, ROWS, UP
from tests.importing.readings import Case, meaning, plain, plain_with
from tests.importing.workbooks import as_workbook


def with_column(title, value, code, rows=BARE):
    def touch(page):
        page.write_column("E50", [value] * len(rows), page.book.add_format({"num_format": code}))

    return as_workbook({"A": [[*HEADER, title], *DOWN, *rows]}, touch)


def by_leaf(rows):
    return DOWN + sorted(rows, key=lambda row: row[0])


BANDS = {
    "rows": lambda at: GREY if at % 2 else {},
    "two colours": lambda at: GREY if at % 2 else {"bg_color": "#ddeeff"},
    "blocks": lambda at: GREY if (at - 1) // 8 % 2 else {},
}
MARKS = [{"bg_color": "red"}, {"font_color": "gray"}, {"italic": True}, {"diag_type": 3}]


def with_rule(rule, style, rows):
    def touch(page):
        page.conditional_format("A2:D999", rule | {"format": page.book.add_format(style)})

    return as_workbook({"A": [HEADER, *rows]}, touch)


STRIKE = {"font_strikeout": True}


def with_rich_text(mark, is_inline):
    file = io.BytesIO()
    with xlsxwriter.Workbook(file, {"constant_memory": is_inline}) as book:
        page, style = book.add_worksheet(), book.add_format(mark)
        for at, row in enumerate([HEADER, *ROWS, *THIRD]):
            page.write_row(at, 0, row)
            if row in THIRD:
                page.write_rich_string(at, 2, style, row[2][:1], style, row[2][1:])
    return file.getvalue()


def among_bands(rows, mark, band):
    return styled(rows, lambda at: band(at) | ({} if rows[at - 1] in ROWS else mark))


def no_length(page):
    metres = page.book.add_format({"num_format": '0" m"'})
    page.write_column("E2", [30] * len(ROWS) + [0] * len(MORE), metres)


MARKED = {
    **{
        f"{mark} among {bands}, {where}": among_bands(rows, mark, band)
        for bands, band in BANDS.items()
        for mark in MARKS
        for where, rows in [
            ("last", ROWS + THIRD),
            ("between", by_leaf(UP + THIRD)),
            ("links", by_leaf(UP + MORE)),
        ]
    },
    **{
        f"{mark} within a cell, {is_inline}": with_rich_text(mark, is_inline)
        for mark in (STRIKE, {"font_color": "red"})
        for is_inline in (False, True)
    },
    "a length of nothing": as_workbook({"A": [[*HEADER, "Length"], *ROWS, *MORE]}, no_length),
}
OTHERS = {
    **{
        code: with_column(title, value, code)
        for title, value, code in [
            ("Speed", 400, '"3 x "0"G"'),
            ("Speed", 400, '0" x3"'),
            ("Qty", 1, '"3 x "0'),
            ("Qty", 3, '0" pcs"'),
            ("Cable", "AOC", '"3x "@'),
        ]
    },
    **{
        str(rule): with_rule(rule, style, ROWS + THIRD)
        for rule, style in [
            ({"type": "formula", "criteria": '=$C2="sp2"'}, STRIKE),
            ({"type": "formula", "criteria": "=ROW()>97"}, STRIKE),
            ({"type": "text", "criteria": "containing", "value": "SP2"}, {"bg_color": "red"}),
            ({"type": "cell", "criteria": "==", "value": '"sp2"'}, {"font_color": "red"}),
        ]
    },
}
CASES = meaning(plain(), MARKED | OTHERS) | {
    "pairs": Case(with_column("Qty", 3, '0" pairs"'), plain_with(UP * 2)),
    "a low row": Case(
        as_workbook({"A": [HEADER, *ROWS]}, lambda page: page.set_row(60, 0.75)),
        plain_with(UP[:11] + UP[12:]),
    ),
}
