"""A row's ports may stand under titles that are not read, and show that it is several cables."""

import pytest

from fabricsearch.campaign.errors import InputError
from tests.fabric.hall import DOWN, HEADER, QUESTION, UP
from tests.fabric.readings import built, design_of, sheet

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
