"""A row's ports may stand under titles that are not read, and show that it is several cables."""

import pytest

from fabricsearch.campaign.errors import InputError
from tests.fabric.hall import DOWN, HEADER, QUESTION, UP
from tests.fabric.readings import built, design_of, sheet
from tests.fabric.workbooks import as_workbook

BUNDLES = [(low, high) for low in range(8) for high in range(2)]


def bundled(titles, cells, port):
    """Each row has three ports at each end."""

    def ports(first):
        return [cell.format(*(port.format(first + n) for n in range(3))) for cell in cells]

    rows = [
        [f"lf{low}", *ports(10 + 3 * high), f"sp{high}", *ports(1 + 3 * low)]
        for low, high in BUNDLES
    ]
    return sheet([*DOWN, [], ["Leaf", *titles, "Spine", *titles], *rows])


@pytest.mark.parametrize("port", ["swp{}", "Ethernet1/{}", "p{}"])
@pytest.mark.parametrize(
    ("titles", "cells"),
    [
        (["First Port", "Last Port"], ["{0}", "{2}"]),
        (["Primary Port", "Secondary Port"], ["{0}", "{1}"]),
        (["Port Range"], ["{0} to {2}"]),
        (["Ports used"], ["{0}-{2}"]),
        (["Ports used"], ["{0}\n{1}\n{2}"]),
    ],
)
def test_several_ports_under_other_titles_are_asked_about(titles, cells, port):
    with pytest.raises(InputError, match="may be the row's quantity or its ports"):
        design_of(bundled(titles, cells, port))


@pytest.mark.parametrize(
    ("titles", "cells"),
    [(["Erster", "Zweiter"], ["{0}", "{1}"]), (["Belegung"], ["{0} bis {2}"])],
)
def test_a_switch_s_ports_are_known_under_any_title(titles, cells):
    with pytest.raises(InputError, match="may be the row's quantity or its ports"):
        design_of(bundled(titles, cells, "swp{}"))


@pytest.mark.parametrize("title", ["Belegung", "First Port"])
def test_one_port_at_each_end_is_one_cable(title):
    data = sheet([*DOWN, [], ["Leaf", title, "Spine", title], *UP])
    assert built(design_of(data), QUESTION) == built(design_of(sheet(DOWN + UP, HEADER)), QUESTION)


def test_a_pair_s_several_rows_may_each_have_two_cables():
    titles = ["Primary Port", "Secondary Port"]
    rows = [[a, at, f"{at}0", b, other, f"{other}00"] for a, at, b, other in UP if at < "swp14"]
    with pytest.raises(InputError, match="may be the row's quantity or its ports"):
        design_of(sheet([*DOWN, [], ["Leaf", *titles, "Spine", *titles], *rows]))


ONE_A_PAIR = UP[0::6] + UP[1::6]


def reading(uplinks):
    return built(design_of(sheet(DOWN + uplinks, HEADER)), QUESTION)


@pytest.mark.parametrize(
    ("uplinks", "titles", "cell"),
    [
        (UP, ["Notes"], "{} to {}"),
        (ONE_A_PAIR, ["Port Type"], "QSFP112 400G"),
        (ONE_A_PAIR, ["Port Description"], "to sp1 {}"),
        (ONE_A_PAIR, ["Rack", "Row", "Location"], "E1/4"),
    ],
)
def test_words_about_one_cable_are_no_ports_of_several(uplinks, titles, cell):
    rows = [[a, b, *[cell.format(at, other)] * len(titles)] for a, at, b, other in uplinks]
    data = as_workbook({"Hosts": [HEADER, *DOWN], "Up": [["Leaf", "Spine", *titles], *rows]})
    assert built(design_of(data), QUESTION) == reading(uplinks)


def test_a_plain_list_s_labels_may_name_both_ports():
    rows = [[f"gpu{gpu}", row[2], 400, ""] for gpu, row in enumerate(DOWN)]
    rows += [[a, b, 400, f"{at} to {other}"] for a, at, b, other in ONE_A_PAIR]
    data = sheet(rows, ["a", "b", "gbps", "label"])
    assert built(design_of(data), QUESTION) == reading(ONE_A_PAIR)


def side_by_side(title, count):
    """Each cable of a row has a column, with both its ports."""
    rows = [
        [f"lf{low}", f"sp{high}"]
        + [f"swp{10 + 3 * high + n} -> swp{1 + 3 * low + n}" for n in range(count)]
        for low, high in BUNDLES
    ]
    titles = [f"{title} {n + 1}" for n in range(count)]
    return as_workbook({"Hosts": [HEADER, *DOWN], "Up": [["Leaf", "Spine", *titles], *rows]})


@pytest.mark.parametrize("title", ["Uplink", "Port"])
def test_a_third_column_of_ports_is_asked_about(title):
    with pytest.raises(InputError, match=f"'{title} 3', which may be the row's quantity or its"):
        design_of(side_by_side(title, 3))


LABELLED = [
    [f"lf{low}", f"sp{high}", f"C{3 * n + 101}-C{3 * n + 103}"]
    for n, (low, high) in enumerate(BUNDLES)
]
RANGES = [
    [f"lf{low}", f"sp{high}", f"swp{first + 4 * high} to swp{first + 4 * high + 1}"]
    for low, high in BUNDLES
    for first in (10, 12)
]
UNSEEN = {
    "two ranges for a pair": sheet([*DOWN, [], ["Leaf", "Spine", "Port Range"], *RANGES]),
    "a range of labels": sheet([*DOWN, [], ["Leaf", "Spine", "Cable IDs"], *LABELLED]),
    "two numbered columns": side_by_side("Uplink", 2),
}


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-row-s-number-of-cables-is-guessed.md")
@pytest.mark.parametrize("case", UNSEEN)
def test_a_row_that_only_its_labels_or_two_columns_count_is_asked_about(case):
    with pytest.raises(InputError):
        design_of(UNSEEN[case])
