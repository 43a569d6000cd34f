"""The order's workbook, and what a vendor may see."""

import io
import re
import zipfile

from python_calamine import CalamineWorkbook

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.report.unpriced import unpriced_html
from tests.fabric.test_assemblies import superpod
from tests.report import samples


def quote(price=30_000, off=0.1):
    def change(hardware):
        hardware["switches"][0] |= {"owned": 8, "price": price}
        hardware["modules"][0]["spares"] = 0.05
        hardware["extras"] = [{"sku": samples.AWKWARD, "per": "server", "price": price / 300}]
        hardware |= {"discounts": [{"off": off}], "price_per_watt": price / 10_000}

    return superpod(change)


def order(campaign, kind="order", **options):
    candidate = named_baseline("rail-optimized", campaign).candidate
    return export(campaign, candidate, kind, ExportOptions(**options)).packed()[1]


def test_the_workbook_has_each_part_number_once_and_the_spares_apart():
    book = CalamineWorkbook.from_filelike(io.BytesIO(data := order(quote())))
    bought, spares, summary = (
        book.get_sheet_by_name(n, load_merged_cells=False).to_python() for n in book.sheet_names
    )
    assert {row[0]: row[4] for row in bought[1:] if row[0]} == {
        "920-9B210-00FN-0M0": 40,
        "980-9I510-00NS00": 1536,
        "980-9I51A-00NS00": 508,
        "980-9I570-00N030": 2040,
        samples.AWKWARD: 127,
    }
    assert [(row[0], row[4]) for row in spares[1:-1]] == [("980-9I510-00NS00", 77)]
    facts = dict(summary)
    assert (facts["Order"], facts["Spares"]) == (bought[-1][-1], 77_000) == (3_460_700, 77_000)
    assert (facts["To pay"], facts["Already owned"]) == (3_183_930, "8 x QM9700")
    cost = named_baseline("rail-optimized", quote()).candidate.bill.cost
    assert facts["To pay"] + summary[-1][1] == cost
    sheet = zipfile.ZipFile(io.BytesIO(data)).read("xl/worksheets/sheet1.xml").decode()
    assert all(re.fullmatch(r"E\d\*F\d|SUM.*", f) for f in re.findall("<f>(.*?)</f>", sheet))


def test_what_a_vendor_gets_is_the_same_at_any_prices():
    def sent(campaign):
        design, _, bill = named_baseline("rail-optimized", campaign).candidate
        report = unpriced_html(
            campaign, [samples.result(1, bill.cost, 2, 0.5, design=design, watts=9)]
        )
        return [report, *(order(campaign, kind, prices=False) for kind in ("order", "bom"))]

    files = sent(quote())
    assert files == sent(quote(45_000, 0.25))
    assert "980-9I51A-00NS00" in files[0] and "<script" not in files[0]
