"""Spines that may be withdrawn are asked about, and sound files that look like those are read."""

import re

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
    **{
        f"sheets {one} and {other}": (in_halves(one, other), other)
        for one, other in [
            ("Uplinks v1", "Uplinks v2"),
            ("2027", "2028"),
            ("Uplinks Q1", "Uplinks Q3"),
            ("Plan A", "Plan B"),
            ("Uplinks 1.0", "Uplinks 2.0"),
        ]
    },
    **{
        f"a bill of {lines}": (with_bill(*lines), cause)
        for lines, cause in [
            ([["Spine switch", 4], ["Spine switch", 2]], "Spine switch 2.*lost"),
            ([["Spine switch", 4], ["Spine switch", 4]], "lost"),
            ([["Spine switch", 4], ["Additional spine switch", 2]], "Additional"),
            ([["Spine switch, 64-port NDR", 6]], "lost"),
            ([["Spine switch", 3]], "withdrawn"),
        ]
    },
    **{
        f"{mark!r} among {usual!r} under {title}": (last_spine_marked(title, mark, usual), title)
        for title, mark, usual in [
            ("Owner", "Deferred", "Anna"),
            ("Owner", "Zurückgestellt", "Anna"),
            ("Owner", "", "Anna"),
            ("Vendor", "Storniert", "Acme"),
            ("Colour", "Tentative", "Yellow"),
            ("Length", "Deferred", "Long"),
            ("Installer", "Deferred", "Anna"),
            ("Room", "Tentative", "Main"),
            ("Label", "X", ""),
            ("Label", "*", ""),
            ("VLAN", "200", "100"),
            ("Phase", "P02", "P01"),
        ]
    },
    **{
        title: (titled(title), title)
        for title in (
            "spine4 is on backorder",
            "spine4 is on loan",
            "Spine 4 to be purchased next year",
            "Last spine: budget permitting",
            "spine3 and spine4 are cancelled",
            "Only 3 spines are ordered",
        )
    },
    "one spine with no number or ports": (
        sheet(DOWN + [[f"lf{n}", "", "spine", ""] for n in range(8)]),
        "may name several",
    ),
    "uplinks in German prose": (titled("Jedes Leaf hat zwei Kabel zu jedem Spine", BARE), "zwei"),
}


@pytest.mark.parametrize("case", DOUBTFUL)
def test_spines_that_may_be_withdrawn_or_offered_twice_are_asked_about(case):
    data, cause = DOUBTFUL[case]
    with pytest.raises(InputError, match=cause) as refusal:
        design_of(data)
    keep = re.search(r"skip_remarks: true|\w+: \[.*?\]", str(refusal.value))[0]
    assert built(design_of(data, keep))[1].switches == (9 if "switches" in keep else 12)


UNSEEN = {
    "a rare status for an installer": last_spine_marked("Installer", "Shelved", "Anna"),
    "a title that names those that stay": titled("This offer covers spine1 to spine3"),
    "sheets of two short years": in_halves("Uplinks 27", "Uplinks 28"),
}


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/withdrawn-spines-are-bought.md",
)
@pytest.mark.parametrize("case", UNSEEN)
def test_a_withdrawal_that_is_formed_as_a_sound_file_is_asked_about(case):
    with pytest.raises(InputError):
        design_of(UNSEEN[case])


SOUND = {
    **{
        f"sheets {one} and {other}": in_halves(one, other)
        for one, other in [
            ("R01", "R02"),
            ("A12", "B07"),
            ("Sheet2", "Sheet3"),
            ("MDA-1", "MDA-2"),
            ("Spine 1", "Spine 2"),
            ("2027 Rack 1", "2027 Rack 2"),
        ]
    },
    **{
        f"{mark!r} among {usual!r} under {title}": last_spine_marked(title, mark, usual)
        for title, mark, usual in [
            ("Länge", "30 m", "20 m"),
            ("P/N", "MFP7E10-N030", "MFP7E10-N020"),
            ("Dest Cab", "A03", "A02"),
            ("Media", "Singlemode", "Multimode"),
            ("Install date", "2027-01-06", "2027-01-05"),
            ("Colour", "Blue", "Yellow"),
            ("Tested", "", "yes"),
            ("Vendor", "ACME", "Acme"),
            ("Connector", "LC", "MPO"),
        ]
    },
    **{
        title: titled(title, BARE)
        for title in (
            "Hall next to the café",
            "Page 1 of 3",
            "2 x PSU per switch",
            "Label both ends of each cable",
            "Start with spine1",
            "spine4 is mounted in the next row",
            "Survives the loss of 2 spines",
            "Any 2 spines can be drained",
            "Link aggregation is not used",
            "Dos Santos Cabling Ltd",
        )
    },
    "a bill in two lines": with_bill(["QM9700 Spine switch", 1], ["QM9790 Spine switch", 3]),
    "a bill with parts": with_bill(["Spine", 4], ["Licence, spine switches", 1]),
    "a bill of all switches": with_bill(["Leaf & spine switches", 12]),
    "a bill of parts alone": with_bill(["PDU, spine", 2], ["Installation of spine switches", 1]),
    "a bill with a warranty": with_bill(["Spine switch", 4], ["Spine switch, with warranty", 4]),
    "a bill and its summary": with_bill(["Spine switch", 4], ["Item", "Qty"], ["Spine switch", 4]),
    "a bill with its total": with_bill(*[["Spine switch", 2]] * 2, ["Total spine switches", 4]),
    "ports above hosts without any": sheet(
        [[*row[:3], ""] for row in DOWN] + uplinks(port="Te{}".format)
    ),
}


@pytest.mark.parametrize("case", SOUND)
def test_a_sound_file_that_looks_like_a_slip_needs_no_mapping(case):
    assert built(design_of(SOUND[case])) == meant()


def test_a_count_of_spines_may_leave_out_the_tier_above():
    rows = [[a, p, f"spine{int(a[2]) // 4 * 4 + int(b[5])}", q] for a, p, b, q in uplinks()]
    rows += [
        [f"spine{n + 1}", f"swp{20 + at}", f"spine{101 + at}", f"swp{n + 1}"]
        for n in range(8)
        for at in range(2)
    ]
    assert built(design_of(titled("8 leaves, 8 spines", rows)))[1].switches == 18


def from_2(spines):
    return sheet(DOWN + uplinks(spines, name=lambda n: f"spine{n + 1}"))


def test_spines_may_count_from_2_if_the_leaves_need_no_more():
    assert built(design_of(from_2(6))) == meant(6)


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="journal/bugs/some-sound-files-are-still-refused.md"
)
def test_spines_may_count_from_2_above_leaves_that_are_short_of_uplinks():
    assert built(design_of(from_2(4))) == meant()
