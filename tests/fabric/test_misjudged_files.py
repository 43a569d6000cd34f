"""Open bugs of the reader: doubtful spines that it buys, and sound files that it refuses."""

import pytest

from fabricsearch.campaign.errors import InputError
from tests.fabric.hall import DOWN
from tests.fabric.readings import built, design_of, sheet
from tests.fabric.test_two_readings import (
    BARE,
    in_halves,
    meant,
    titled,
    uplinks,
    with_bill,
    with_column,
)


def last_spine_marked(title, mark, usual):
    return with_column(title, lambda row: mark if "spine4" in row else usual, below=usual)


DOUBTFUL = {
    "sheets of two versions": in_halves("Uplinks v1", "Uplinks v2"),
    "sheets of two years": in_halves("2027", "2028"),
    "six spines on two lines of a bill": with_bill(["Spine switch", 4], ["Spine switch", 2]),
    "a status for an owner": last_spine_marked("Owner", "Deferred", "Anna"),
    "a status for a vendor": last_spine_marked("Vendor", "Storniert", "Acme"),
    "a status for a colour": last_spine_marked("Colour", "Tentative", "Yellow"),
    "a status among lengths in words": last_spine_marked("Length", "Deferred", "Long"),
    "an X for a label": last_spine_marked("Label", "X", ""),
    "a status in a title": titled("spine4 is on backorder"),
    "no owner": last_spine_marked("Owner", "", "Anna"),
    "another VLAN": last_spine_marked("VLAN", "200", "100"),
    "one spine with no number or ports": sheet(
        DOWN + [[f"lf{n}", "", "spine", ""] for n in range(8)]
    ),
    "uplinks in German prose": titled("Jedes Leaf hat zwei Kabel zu jedem Spine", BARE),
}


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/withdrawn-spines-are-bought.md",
)
@pytest.mark.parametrize("case", DOUBTFUL)
def test_spines_that_may_be_withdrawn_or_offered_twice_are_asked_about(case):
    with pytest.raises(InputError):
        design_of(DOUBTFUL[case])


SOUND = {
    "sheets by racks' short names": in_halves("R01", "R02"),
    "sheets that were never named": in_halves("Sheet2", "Sheet3"),
    "an accent in an English title": titled("Hall next to the café", BARE),
    "spines numbered from 2": sheet(DOWN + uplinks(name=lambda n: f"spine{n + 1}")),
}


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="journal/bugs/some-sound-files-are-still-refused.md"
)
@pytest.mark.parametrize("case", SOUND)
def test_a_sound_file_that_looks_like_a_slip_needs_no_mapping(case):
    assert built(design_of(SOUND[case])) == meant()
