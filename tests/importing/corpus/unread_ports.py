"""A row's ports may stand under titles that are not read, and be several cables'."""

from tests.importing.hall import DOWN, HEADER
from tests.importing.readings import meaning, plain, sheet
from tests.importing.workbooks import as_workbook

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


def side_by_side(title, count):
    """Each cable of a row has a column, with both its ports."""
    rows = [
        [f"lf{low}", f"sp{high}"]
        + [f"swp{10 + 3 * high + n} -> swp{1 + 3 * low + n}" for n in range(count)]
        for low, high in BUNDLES
    ]
    titles = [f"{title} {n + 1}" for n in range(count)]
    return as_workbook({"Hosts": [HEADER, *DOWN], "Up": [["Leaf", "Spine", *titles], *rows]})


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


SPANS = [
    (["First Port", "Last Port"], ["{0}", "{2}"]),
    (["Primary Port", "Secondary Port"], ["{0}", "{1}"]),
    (["Port Range"], ["{0} to {2}"]),
    (["Ports used"], ["{0}-{2}"]),
    (["Ports used"], ["{0}\n{1}\n{2}"]),
    (["Erster", "Zweiter"], ["{0}", "{1}"]),
    (["Belegung"], ["{0} bis {2}"]),
]
SEVERAL = {
    **{
        f"{titles} {cells} {port}": bundled(titles, cells, port)
        for titles, cells in SPANS
        for port in ("swp{}", "Ethernet1/{}", "p{}")
    },
    **{f"three columns {title}": side_by_side(title, 3) for title in ("Uplink", "Port")},
    **UNSEEN,
}
CASES = meaning(plain(), SEVERAL)
