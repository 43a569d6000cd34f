"""The order's workbook, and what a vendor may see."""

import csv
import io
import math
import re
import shutil
import subprocess
import zipfile
from html import unescape
from operator import mul

import pytest
from python_calamine import CalamineWorkbook

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.prose import text
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.report.overview import Overview
from fabricsearch.report.phases import phase_sections
from fabricsearch.report.unpriced import unpriced_html
from fabricsearch.simulate.evaluator import Evaluator
from tests.fabric.campaigns import campaign, growing, order_cost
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
    cost = order_cost(named_baseline("rail-optimized", quote()).candidate, quote())
    assert facts["To pay"] + facts["Power, which the cost also counts"] == facts["Cost"] == cost
    assert [row[0] for row in summary[-2:]] == ["Cost", "Proved floor on its cost"]
    sheet = zipfile.ZipFile(io.BytesIO(data)).read("xl/worksheets/sheet1.xml").decode()
    assert all(re.fullmatch(r"E\d\*F\d|SUM.*", f) for f in re.findall("<f>(.*?)</f>", sheet))


def test_what_a_vendor_gets_is_the_same_at_any_prices():
    def sent(campaign):
        design, _, bill, *_ = named_baseline("rail-optimized", campaign).candidate
        report = unpriced_html(
            Overview(campaign, samples.status(), samples.front([]), marked=[]),
            [samples.result(1, bill.cost, 2, 0.5, design=design, watts=9)],
        )
        return [report, *(order(campaign, kind, prices=False) for kind in ("order", "bom"))]

    files = sent(quote())
    assert files == sent(quote(45_000, 0.25))
    assert "980-9I51A-00NS00" in files[0] and "<script" not in files[0]


def cells(data):
    """Each number or formula of a workbook, by its sheet and its address."""
    book, found = zipfile.ZipFile(io.BytesIO(data)), {}
    for number, sheet in enumerate(("Order", "Spares", "Summary"), 1):
        xml = book.read(f"xl/worksheets/sheet{number}.xml").decode()
        cell = r'<c r="(\w+)"(?: s="\d+")?>(?:<f>(.*?)</f>)?<v>(.*?)</v>'
        for address, formula, value in re.findall(cell, xml):
            found[sheet, address] = unescape(formula), float(value)
    return found


def recalculated(book, sheet, address):
    formula, value = book.get((sheet, address), ("", 0))
    formula = re.sub(
        r"(\w+!|)([A-G])(\d+):[A-G](\d+)",
        lambda m: ",".join(f"{m[1]}{m[2]}{row}" for row in range(int(m[3]), int(m[4]) + 1)),
        formula,
    )
    formula = re.sub(
        r"(?:(\w+)!)?([A-G]\d+)", lambda m: str(recalculated(book, m[1] or sheet, m[2])), formula
    )
    functions = {"SUM": lambda *x: sum(x), "MAX": lambda *x: max(x), "ROUND": round}
    functions["SUMPRODUCT"] = lambda *x: sum(map(mul, x, x[len(x) // 2 :]))
    functions["ROUNDDOWN"] = lambda x, digits: math.floor(x * 10**digits) / 10**digits
    return eval(formula, functions) if formula else value


@pytest.mark.parametrize("price", [10_000, 30_000, 33_333, 60_000])
def test_discounts_follow_a_price_that_is_changed_in_the_workbook(price):
    def workbook(price):
        def change(hardware):
            volume = [{"from": 53, "off": 0.2}, {"from": 54, "off": 0.5}]
            hardware["switches"][0] |= {"price": price, "spares": 0.1, "discounts": volume}
            hardware["discounts"] = [{"from": 3e6, "off": 0.1}, {"from": 4e6, "off": 0.15}]

        return cells(order(superpod(change)))

    edited = {at: ("", price) if c == ("", 30_000) else c for at, c in workbook(30_000).items()}
    *_, (_, to_pay) = workbook(price).values()
    assert recalculated(edited, *list(edited)[-1]) == pytest.approx(to_pay, abs=0.02)


def test_no_formula_grows_with_the_lengths_or_the_parts_that_have_discounts():
    """Excel takes 8,192 characters."""
    tiers = [{"from": 100 * n, "off": n / 100} for n in range(1, 9)]
    cable = {"name": "aoc", "gbps": 400, "max_m": 500, "price": 900, "price_per_m": 3}
    hardware = {"cables": [cable | {"spares": 0.02, "discounts": tiers}], "discounts": tiers}
    extra = {"per": "gpu", "price": 1, "discounts": tiers}
    hardware["extras"] = [extra | {"name": f"licence {n}"} for n in range(64)]
    room = {"racks_per_row": 4, "row_pitch_m": 7}
    book = cells(order(campaign(2048, cluster=room, hardware=hardware)))
    assert max(len(formula) for formula, _ in book.values()) < 1000
    *_, (to_pay, (_, amount)) = book.items()
    assert recalculated(book, *to_pay) == pytest.approx(amount, abs=0.02)


def test_no_row_of_the_phases_calls_more_than_the_vendor_s_bill_an_order():
    hardware = {"price_per_watt": 5}
    quote = growing(campaign(256, hardware=hardware), 128, 256, max_moved_cables=0)
    evaluator = Evaluator(quote)
    result = evaluator.score(named_baseline("rail-optimized", quote).candidate, "screen")
    [section] = phase_sections(result, quote)
    rows = {title: figures for title, *figures in section.table.rows}
    for phase, shown in enumerate(rows["Cost"], 1):
        facts = dict(sheet_of(order(quote, phase=phase), "Summary"))
        paid = facts["To pay"] + facts["Power, which the cost also counts"]
        assert shown == text.money(paid) != text.money(facts["To pay"])
    assert "Order" not in rows


def phased_workbook(price=30_000, **options):
    """Its phases order 32 and 16 switches, besides the spares.

    Its modules have one port each, so none can be bought early to reach a discount.
    """

    def change(hardware):
        hardware["modules"][0] |= {"ports": {400: 1}, "price": 500}
        volume = [{"from": 20, "off": 0.2}, {"from": 40, "off": 0.5}]
        hardware["switches"][0] |= {"price": price, "spares": 0.1, "discounts": volume}
        hardware["discounts"] = [{"from": 1.9e6, "off": 0.1}, {"from": 2.5e6, "off": 0.15}]

    return order(growing(superpod(change), 512, 1016, max_moved_cables=0), **options)


def sheet_of(data, name):
    book = CalamineWorkbook.from_filelike(io.BytesIO(data))
    return book.get_sheet_by_name(name, load_merged_cells=False).to_python()


def test_each_phase_has_its_quantities_and_its_discounts_as_formulas():
    heads, switches, *_ = sheet_of(data := phased_workbook(), "Order")
    assert (heads[-2:], switches[4], switches[-2:]) == (["Phase 1", "Phase 2"], 48, [32, 16])
    own = [dict(sheet_of(phased_workbook(phase=n), "Summary"))["To pay"] for n in (1, 2)]
    assert dict(sheet_of(data, "Summary"))["To pay"] == sum(own)
    formulas = [formula for formula, _ in cells(data).values() if formula]
    assert all(re.search(r"[A-I]\d", formula) for formula in formulas)


@pytest.mark.skipif(not shutil.which("soffice"), reason="needs LibreOffice")
def test_libreoffice_follows_an_edit_to_each_phases_discounts(tmp_path):
    def to_pay(data):
        return dict(sheet_of(data, "Summary"))["To pay"]

    # Two more spares bring the second phase to its 20 switches, and so to 20% off them.
    edits = {(30_000, price): to_pay(phased_workbook(price)) for price in (10_000, 30_000, 60_000)}
    edits[6, 8] = edits[30_000, 30_000] + (20 * 0.8 - 18) * 30_000
    book, files = zipfile.ZipFile(io.BytesIO(phased_workbook())), []
    for old, new in edits:
        files.append(tmp_path / f"{new}.xlsx")
        with zipfile.ZipFile(files[-1], "w") as edited:
            for name in book.namelist():
                xml = re.sub("</f><v>.*?</v>", "</f>", book.read(name).decode())
                cell = rf'(<c r="[EF]2"(?: s="\d+")?><v>){old}<'
                edited.writestr(name, re.sub(cell, rf"\g<1>{new}<", xml))
    command = ["soffice", f"-env:UserInstallation={(tmp_path / 'profile').as_uri()}", "--headless"]
    command += ["--convert-to", "xlsx", "--outdir", tmp_path / "out", *files]
    subprocess.run(command, check=True, capture_output=True, timeout=600)
    paid = [to_pay((tmp_path / "out" / file.name).read_bytes()) for file in files]
    assert paid == pytest.approx([*edits.values()], abs=0.02)


def twin_port_cables(cages=""):
    """How many GPUs have two models of cable, and the cost in thousands."""
    campaign = parse_campaign(
        f"""
        name: twin-port
        cluster: {{gpus: 1024, gpu: b300}}
        hardware:
          switches: [{{name: SN5600, price: 37000, ports: {{800: 64, 400: 128}}}}]
          nics: [{{name: CX8, ports: 2, gbps: 400, price: 2000, {cages}}}]
          cables:
            - {{name: dac, gbps: 400, max_m: 3, price: 160}}
            - {{name: optic, gbps: 400, max_m: 500, price: 860}}
        workloads: [{{name: w, model: llama3-70b, parallel: {{tp: 8}}, global_batch: 1024}}]
        """.encode()
    )
    candidate = named_baseline("zcube", campaign).candidate
    made = export(campaign, candidate, "cables")
    rows = csv.DictReader(io.StringIO(made.packed()[1].decode()))
    mixed = len({(r["a"], r["cable"]) for r in rows if r["a"].startswith("gpu")}) - 1024
    return mixed, round(candidate.bill.cost / 1000)


def test_a_nic_with_unstated_cages_gets_cables_that_fit_one_cage():
    assert twin_port_cables() == twin_port_cables("cages: 1") == (0, 6856)
    assert twin_port_cables("cages: 2") == (928, 6207)
