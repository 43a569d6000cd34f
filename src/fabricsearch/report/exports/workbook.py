"""The order as a workbook: one row for each part number, with the spares apart."""

import io
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal

from xlsxwriter import Workbook

from fabricsearch.campaign.parts import Discounts
from fabricsearch.fabric.installation import Line
from fabricsearch.fabric.pricing.catalogue import Catalogue, PartKey
from fabricsearch.report.exports.order import goods
from fabricsearch.report.exports.plan import Plan

_WIDTHS = {"Part number": 24, "Description": 36, "Kind": 10, "Length, m": 10, "Quantity": 10}
_PRICE_WIDTHS = {"Unit price": 14, "Total": 18}
_NOT_PAID = {"power": "Power", "move": "Moving cables", "deferral": "Paying later"}


def workbook(plan: Plan) -> dict[str, bytes]:
    """Owned switches and power are not ordered, so only the summary has them."""
    lines, prices = plan.installation.lines, plan.options.prices
    parts, file = goods(lines), io.BytesIO()
    with Workbook(file, {"in_memory": True}) as book:
        book.set_properties({"created": datetime(2000, 1, 1)})  # One order has one file.
        sheets, totals = _Sheets(book, prices), {}
        for title, status in ("Order", "new"), ("Spares", "spare"):
            own = [line for line in parts if line.status == status]
            totals[title] = sheets.parts(title, own)
        owned = (line for line in parts if line.status == "owned")
        facts = [("Campaign", plan.campaign.name), ("Wiring", plan.candidate.wiring.key)]
        facts += [("Offer", offer.name) for offer in plan.campaign.offers]
        facts += [("Phase", str(plan.options.phase))] * bool(plan.options.phase)
        facts += [("Already owned", f"{line.quantity} x {line.name}") for line in owned]
        terms = None if plan.installation.orders else Catalogue(plan.campaign)
        sheets.summary(facts, totals, lines, terms)
    return {"order.xlsx": file.getvalue()}


class _Sheets:
    """Totals are formulas, so that a price can be changed. Users' text is never one."""

    def __init__(self, book: Workbook, prices: bool) -> None:
        self._book, self._prices = book, prices
        self._bold = book.add_format({"bold": True})
        self._money = book.add_format({"num_format": "#,##0.00"})
        self._sum = book.add_format({"num_format": "#,##0.00", "bold": True, "top": 1})
        self._rows: dict[PartKey, list[tuple[str, int]]] = defaultdict(list)
        """The sheet and the number of each of a part's rows."""

    def parts(self, title: str, lines: list[Line]) -> tuple[str, Decimal]:
        """Returns the cell that has the sheet's total, and that total."""
        sheet = self._book.add_worksheet(title)
        widths = _WIDTHS | _PRICE_WIDTHS if self._prices else _WIDTHS
        for column, (heading, width) in enumerate(widths.items()):
            sheet.write_string(0, column, heading, self._bold)
            sheet.set_column(column, column, width)
        sheet.freeze_panes(1, 0)
        for row, line in enumerate(lines, 1):
            for column, words in enumerate((line.sku or "", line.name, line.kind)):
                sheet.write_string(row, column, words)
            self._rows[line.kind, line.name].append((title, row + 1))
            sheet.write_row(row, 3, (line.length_m, line.quantity))
            if self._prices:
                sheet.write_number(row, 5, line.unit_price, self._money)
                sheet.write_formula(row, 6, f"=E{row + 1}*F{row + 1}", self._money, line.total)
        last, total = len(lines) + 1, sum((line.total for line in lines), Decimal(0))
        if self._prices:
            sheet.write_string(last, 1, "Total", self._bold)
            sheet.write_formula(last, 6, f"=SUM(G1:G{last})", self._sum, total)
        return f"{title}!G{last + 1}", total

    def summary(
        self,
        facts: list[tuple[str, str]],
        totals: dict[str, tuple[str, Decimal]],
        lines: list[Line],
        catalogue: Catalogue | None,
    ) -> None:
        """Several phases have no one `catalogue`'s terms, since each order has its discounts."""
        sheet = self._book.add_worksheet("Summary")
        sheet.set_column(0, 1, 36)
        for row, fact in enumerate(facts):
            for column, words in enumerate(fact):
                sheet.write_string(row, column, words)
        if not self._prices:
            return
        amounts = [(title, *total) for title, total in totals.items()]
        first = len(facts) + 1
        given = {line.applies_to: line.total for line in lines if line.kind == "discount"}
        for line in (each for each in lines if each.kind == "discount" and not catalogue):
            amounts.append((line.name, f"{line.total:f}", line.total))
        for key, formula in self._part_discounts(catalogue) if catalogue else ():
            amounts.append((f"Discount on {key[1]}", formula, given.get(key, Decimal(0))))
        if catalogue and catalogue.discounts:
            total = f"SUM(B{first + 1}:B{first + len(amounts)})"
            formula = _discount(catalogue.discounts, f"ROUND({total},6)", total)
            amounts.append(("Discount on the order", formula, given.get(None, Decimal(0))))
        due = f"SUM(B{first + 1}:B{first + len(amounts)})", sum(each[2] for each in amounts)
        for row, (title, formula, amount) in enumerate([*amounts, ("To pay", *due)], first):
            sheet.write_string(row, 0, title)
            style = self._sum if row == first + len(amounts) else self._money
            sheet.write_formula(row, 1, f"={formula}", style, amount)
        for below, line in enumerate((each for each in lines if each.kind in _NOT_PAID), row + 2):
            sheet.write_string(below, 0, f"{_NOT_PAID[line.kind]}, which the cost also counts")
            sheet.write_number(below, 1, line.total, self._money)

    def _part_discounts(self, catalogue: Catalogue) -> Iterator[tuple[PartKey, str]]:
        """Each part's discount formula, even if not yet reached, as quantities may be edited."""
        for key, rows in self._rows.items():
            if offered := catalogue.products[key].discounts:
                quantity = "+".join(f"{sheet}!E{row}" for sheet, row in rows)
                total = "+".join(f"{sheet}!G{row}" for sheet, row in rows)
                yield key, _discount(offered, quantity, total)


def _discount(offered: Discounts, volume: str, total: str) -> str:
    """The bill's rule as a formula: the largest that the volume reaches, in whole cents."""
    shares = ",".join(f"({volume}>={each.least:.15G})*{each.off:.15G}" for each in offered)
    return f"-ROUNDDOWN(ROUND(MAX({shares})*({total}),6),2)"
