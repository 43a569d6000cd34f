"""A name that stands in two planes, pods or racks may be two switches."""

from tests.importing.corpus.asides import BARE
from tests.importing.hall import DOWN, HEADER, UP
from tests.importing.readings import meaning, plain, plain_with, sheet
from tests.importing.workbooks import as_workbook

ALL = [[a, "", b, ""] for a, _, b, _ in UP]


def placed(title, place, rows=ALL):
    """`place` takes the numbers of a row's leaf and spine."""
    return sheet(
        DOWN + [[*row, place(int(row[0][2]), int(row[2][2]))] for row in rows], [*HEADER, title]
    )


def twice(title, *places):
    return sheet(DOWN + [[*row, place] for place in places for row in BARE], [*HEADER, title])


TWO_SWITCHES = {
    "both ends in two planes": twice("Plane", "A", "B"),
    "both ends in two pods": twice("Pod", 1, 2),
    "both ends in two halls": twice("Data hall", "East", "West"),
    "leaves of their own": placed("Plane", lambda leaf, _: "AB"[leaf // 4]),
    "in a note": placed("Notes", lambda leaf, _: f"plane {leaf // 4}"),
    "the switch's rack": placed("Switch rack", lambda leaf, _: f"R{leaf // 4}"),
    "headings": sheet([*DOWN, ["Plane A"], *ALL[:24], ["Plane B"], *ALL[24:]]),
    "sheets": as_workbook({"Plane A": [HEADER, *DOWN, *ALL[:24]], "Plane B": [HEADER, *ALL[24:]]}),
}


ONE_SWITCH = {
    "the leaf's pod": placed("Pod", lambda leaf, _: leaf // 4),
    "the spine's plane": placed("Plane", lambda _, spine: "AB"[spine]),
    "the spine's rack": placed("Rack", lambda _, spine: f"R{spine}"),
    "said to be": placed("Switch rack", lambda _, spine: f"R{spine}"),
    "ports tell": placed("Plane", lambda leaf, _: "AB"[leaf // 4], UP),
    "a cable's way": placed("Notes", lambda leaf, spine: f"rack {leaf} to rack {spine + 10}"),
    "a heading for each pod": sheet([*DOWN, ["Pod A"], *ALL[:24], ["Pod B"], *ALL[24:]]),
}


APART = [[a, "", f"{b}-{int(a[2]) // 4}", ""] for a, _, b, _ in UP]
CASES = meaning(plain(), ONE_SWITCH) | meaning(plain_with(APART), TWO_SWITCHES)
