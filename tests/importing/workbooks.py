"""Tables as a user would save them."""

import csv
import io

import xlsxwriter


def as_csv(rows, delimiter=","):
    text = io.StringIO()
    csv.writer(text, delimiter=delimiter).writerows(rows)
    return text.getvalue().encode()


def as_workbook(sheets, touch=lambda sheet: None):
    """`sheets` has each one's rows by its name. `touch` may change the last."""
    data = io.BytesIO()
    with xlsxwriter.Workbook(data, {"in_memory": True, "strings_to_formulas": False}) as book:
        for name, rows in sheets.items():
            sheet = book.add_worksheet(name)
            sheet.book = book
            for number, row in enumerate(rows):
                sheet.write_row(number, 0, row)
        touch(sheet)
    return data.getvalue()
