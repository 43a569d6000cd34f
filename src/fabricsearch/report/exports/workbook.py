"""The order as a workbook: one row for each part number, with the spares apart."""

import io
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from string import ascii_uppercase

from xlsxwriter import Workbook

from fabricsearch.campaign.parts import Discounts
from fabricsearch.decision.capping import name_for_vendors
from fabricsearch.fabric.installation import Line
from fabricsearch.fabric.pricing.catalogue import Catalogue, PartKey
from fabricsearch.report.exports.order import goods
from fabricsearch.report.exports.plan import ExportPlan

_WIDTHS = {"Part number": 24, "Description": 36, "Kind": 10, "Length, m": 10, "Quantity": 10}
_PRICE_WIDTHS = {"Unit price": 14, "Total": 18}
_NOT_PAID = {
    "power": "Power",
    "replacement": "Replacing parts",
    "move": "Moving cables",
    "deferral": "Paying later",
}


def workbook(plan: ExportPlan) -> dict[str, bytes]:
    """Owned switches and power are not ordered, so only the summary has them."""
    lines, prices = plan.installation.lines, plan.options.prices
    parts, file = goods(lines), io.BytesIO()
    with Workbook(file, {"in_memory": True}) as book:
        book.set_properties({"created": datetime(2000, 1, 1)})  # One order has one file.
        sheets, totals = _Sheets(book, prices, plan.installation.orders or (lines,)), {}
        for title, status in ("Order", "new"), ("Spares", "spare"):
            own = [line for line in parts if line.status == status]
            totals[title] = sheets.parts(title, own)
        owned = (line for line in parts if line.status == "owned")
        facts = [
            ("Campaign", name_for_vendors(plan.campaign)),
            ("Wiring", plan.candidate.wiring.key),
        ]
        facts += [("Offer", offer.name) for offer in plan.campaign.offers]
        facts += [("Phase", str(plan.options.phase))] * bool(plan.options.phase)
        facts += [("Already owned", f"{line.quantity} x {line.name}") for line in owned]
        floor = None if plan.options.phase else plan.installation.floor
        sheets.summary(facts, totals, lines, Catalogue(plan.campaign), floor)
    return {"order.xlsx": file.getvalue()}


class _Sheets:
    """Totals are formulas, so that a price can be changed. Users' text is never one."""

    def __init__(self, book: Workbook, prices: bool, orders: tuple[list[Line], ...]) -> None:
        self._book, self._prices, self._orders = book, prices, orders
        self._widths = _WIDTHS | _PRICE_WIDTHS if prices else _WIDTHS
        self._quantities = "E"
        """The column of each order's."""
        if len(orders) > 1:
            self._quantities = ascii_uppercase[len(self._widths) :][: len(orders)]
            self._widths = self._widths | {f"Phase {n + 1}": 10 for n in range(len(orders))}
        self._last_rows: dict[str, int] = {}
        """Of each sheet that has parts."""
        self._bold = book.add_format({"bold": True})
        self._money = book.add_format({"num_format": "#,##0.00"})
        self._sum = book.add_format({"num_format": "#,##0.00", "bold": True, "top": 1})
        self._rows: dict[PartKey, dict[str, list[int]]] = defaultdict(dict)
        """By sheet, the numbers of a part's rows. They are consecutive."""

    def parts(self, title: str, lines: list[Line]) -> tuple[str, Decimal]:
        """Returns the cell that has the sheet's total, and that total."""
        sheet = self._book.add_worksheet(title)
        for column, (heading, width) in enumerate(self._widths.items()):
            sheet.write_string(0, column, heading, self._bold)
            sheet.set_column(column, column, width)
        sheet.freeze_panes(1, 0)
        for row, line in enumerate(lines, 1):
            for column, words in enumerate((line.sku or "", line.name, line.kind)):
                sheet.write_string(row, column, words)
            self._rows[line.kind, line.name].setdefault(title, []).append(row + 1)
            sheet.write_row(row, 3, (line.length_m, line.quantity))
            self._last_rows[title] = row + 1
            for cell, formula, quantity in self._by_phase(line, row + 1):
                sheet.write_formula(cell, formula, None, quantity)
            if self._prices:
                sheet.write_number(row, 5, line.unit_price, self._money)
                sheet.write_formula(row, 6, f"=E{row + 1}*F{row + 1}", self._money, line.total)
        last, total = len(lines) + 1, sum((line.total for line in lines), Decimal(0))
        if self._prices:
            sheet.write_string(last, 1, "Total", self._bold)
            sheet.write_formula(last, 6, f"=SUM(G1:G{last})", self._sum, total)
        return f"{title}!G{last + 1}", total

    def _by_phase(self, line: Line, row: int) -> Iterator[tuple[str, str, Decimal]]:
        """The part's last phase takes what the others leave, so they add up after any edit."""
        own = [
            sum((each.quantity for each in order if _row_of(each) == _row_of(line)), Decimal(0))
            for order in self._orders
        ]
        cells = [f"{column}{row}" for column in self._quantities]
        last = max(phase for phase, quantity in enumerate(own) if quantity)
        in_turn = [phase for phase in range(len(own)) if phase != last] + [last]
        left = f"E{row}"
        for phase in in_turn if len(own) > 1 else ():
            formula = f"={left}" if phase == last else f"=MIN({own[phase]},{left})"
            yield cells[phase], formula, own[phase]
            left += f"-{cells[phase]}"

    def summary(
        self,
        facts: list[tuple[str, str]],
        totals: dict[str, tuple[str, Decimal]],
        lines: list[Line],
        catalogue: Catalogue,
        floor: Decimal | None,
    ) -> None:
        """Each phase's order has its own discounts. The floor is on the whole cost."""
        sheet = self._book.add_worksheet("Summary")
        sheet.set_column(0, 1, 36)
        for row, fact in enumerate(facts):
            for place, words in enumerate(fact):
                sheet.write_string(row, place, words)
        if not self._prices:
            return
        amounts = [(title, *total) for title, total in totals.items()]
        first = len(facts) + 1
        for phase, (column, order) in enumerate(
            zip(self._quantities, self._orders, strict=True), 1
        ):
            given = defaultdict(
                Decimal, {x.applies_to: x.total for x in order if x.kind == "discount"}
            )
            when = f" in phase {phase}" * (len(self._orders) > 1)
            terms = [
                f"SUMPRODUCT({title}!{column}2:{column}{last},{title}!F2:F{last})"
                for title, last in self._last_rows.items()
            ]
            terms = terms if when else [cell for cell, _ in totals.values()]
            before = len(amounts)
            for key, formula in self._part_discounts(catalogue, column):
                amounts.append((f"Discount on {key[1]}{when}", formula, given[key]))
            if amounts[before:]:
                terms.append(f"SUM(B{first + before + 1}:B{first + len(amounts)})")
            if catalogue.discounts:
                total = "+".join(terms)
                formula = _discount(catalogue.discounts, f"ROUND({total},6)", total)
                amounts.append((f"Discount on the order{when}", formula, given[None]))
        due = f"SUM(B{first + 1}:B{first + len(amounts)})", sum(each[2] for each in amounts)
        for row, (title, formula, amount) in enumerate([*amounts, ("To pay", *due)], first):
            sheet.write_string(row, 0, title)
            style = self._sum if row == first + len(amounts) else self._money
            sheet.write_formula(row, 1, f"={formula}", style, amount)
        others = defaultdict[str, Decimal](Decimal)
        for line in (each for each in lines if each.kind in _NOT_PAID):
            others[f"{_NOT_PAID[line.kind]}, which the cost also counts"] += line.total
        for below, (title, amount) in enumerate(others.items(), row + 2):
            sheet.write_string(below, 0, title)
            sheet.write_number(below, 1, amount, self._money)
        last = row + len(others) + bool(others)
        if others:
            sheet.write_string(last := last + 1, 0, "Cost")
            cost = due[1] + sum(others.values())
            sheet.write_formula(last, 1, f"=SUM(B{row + 1}:B{last})", self._sum, cost)
        if floor is not None:
            sheet.write_string(last + 1, 0, "Proved floor on its cost")
            sheet.write_string(last + 1, 1, f"{floor:,f}")

    def _part_discounts(self, catalogue: Catalogue, column: str) -> Iterator[tuple[PartKey, str]]:
        """Each part's discount formula, even if not yet reached, as quantities may be edited."""
        for key, rows in self._rows.items():
            if offered := catalogue.products[key].discounts:
                quantities, prices = (
                    [f"{sheet}!{each}{own[0]}:{each}{own[-1]}" for sheet, own in rows.items()]
                    for each in (column, "F")
                )
                total = "+".join(map("SUMPRODUCT({},{})".format, quantities, prices))
                yield key, _discount(offered, f"SUM({','.join(quantities)})", total)


def _row_of(line: Line) -> tuple[object, ...]:
    return line.kind, line.name, line.length_m, line.status


def _discount(offered: Discounts, volume: str, total: str) -> str:
    """The bill's rule as a formula: the largest that the volume reaches, in whole cents."""
    shares = ",".join(f"({volume}>={each.least:.15G})*{each.off:.15G}" for each in offered)
    return f"-ROUNDDOWN(ROUND(MAX({shares})*({total}),6),2)"
