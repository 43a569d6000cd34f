"""Words and looks beside the cables may count them, mark them or name their ports."""

import re

import pytest

from fabricsearch.fabric.design import CableList
from tests.fabric.hall import HEADER, MANAGEMENT, PORTS, ROWS
from tests.fabric.readings import built, design_of, plain, renamed, sheet
from tests.fabric.test_asides import MORE, refusal_of, styled
from tests.fabric.test_odd_files import THIRD
from tests.fabric.workbooks import as_csv, as_workbook

MEANT = built(CableList(plain()))


@pytest.mark.parametrize(
    "name", ["0000:{}:00.0", "{}:00", "pci@0000:{}:00.0", "pci_0000_{}_00_0", "PCIe {}:00.0"]
)
def test_bus_addresses_are_offered_in_their_order(name):
    ports = dict(zip(PORTS, map(name.format, ("0c", "12", "4B", "54")), strict=True))
    data = sheet(renamed(lambda n: f"n{n}", ports.get))
    [offer] = re.findall("nics: .*", refusal_of(data))
    assert re.findall("0c|12|4b|54", offer) == ["0c", "12", "4b", "54"]
    assert built(design_of(data, offer)) == MEANT


UNSEEN = [{"font_color": "white"}, {"bg_color": "black"}, {"num_format": ";;;"}]


@pytest.mark.parametrize("style", UNSEEN, ids=str)
def test_a_spine_that_is_whited_or_blacked_out_is_asked_about(style):
    data = styled(ROWS + THIRD, lambda at: style if at > len(ROWS) else {})
    [offer] = re.findall("skip_rows: .*", refusal_of(data))
    assert built(design_of(data, offer)) == MEANT


@pytest.mark.parametrize(
    "style", [{"font_color": "black", "bg_color": "white"}, {"num_format": "0;;;@"}], ids=str
)
def test_black_on_white_marks_nothing(style):
    data = styled(ROWS + THIRD, lambda at: style if at > len(ROWS) else {})
    assert built(design_of(data)) == built(design_of(sheet(ROWS + THIRD)))


def with_cells(title, usual, odd, more):
    return sheet(
        [*([*row, usual] for row in ROWS), *([*row, odd] for row in more)], [*HEADER, title]
    )


@pytest.mark.parametrize("more", [THIRD, MORE], ids=["a spine", "parallel cables"])
@pytest.mark.parametrize(
    ("title", "usual"), [("Length", "10 m"), ("Owner", ""), ("Link", 1), ("Lane", "")]
)
def test_the_only_words_in_a_harmless_column_may_be_a_status(title, usual, more):
    data = with_cells(title, usual, "on hold", more)
    [offer] = re.findall("skip_rows: .*", refusal_of(data))
    assert built(design_of(data, offer)) == MEANT


@pytest.mark.parametrize(
    ("title", "usual", "odd"),
    [("Owner", "Ann", "Raj"), ("Tested", "", "yes"), ("Link", 1, "second"), ("Checked", "", "x")],
)
def test_other_words_there_are_no_status(title, usual, odd):
    data = with_cells(title, usual, odd, MORE)
    assert built(design_of(data)) == built(design_of(sheet(ROWS + MORE)))


def titled(words, rows=ROWS):
    return as_csv([words, [], HEADER, *rows])


@pytest.mark.parametrize(
    "words", [["Total cables", 128], ["Total: 128 cables"], ["Total links: 1,280"], ["Four spines"]]
)
def test_a_count_above_the_table_or_on_a_cover_shows_lost_rows(words):
    for data in titled(words), as_workbook({"Cover": [words], "A": [HEADER, *ROWS]}):
        assert re.search("may be lost|but there are 96", refusal_of(data))


@pytest.mark.parametrize(
    "words",
    [
        ["Arista 7060 spine switches"],
        ["Spectrum 4 spines"],
        ["Layer 3 spines"],
        ["Spine switches", 19000],
        ["Spine switches", 9000],
        ["Total cables", len(ROWS + MANAGEMENT)],
        [f"{len(ROWS + MANAGEMENT)} cables in all"],
    ],
)
def test_models_prices_and_totals_with_management_show_no_lost_rows(words):
    assert built(design_of(titled(words, ROWS + MANAGEMENT))) == MEANT
