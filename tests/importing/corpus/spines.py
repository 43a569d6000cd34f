"""Spines that may be withdrawn or lost, and sound files that look like those."""

from tests.importing.corpus.pairs import (
    BARE,
    UP,
    in_halves,
    meant,
    titled,
    uplinks,
    with_bill,
    with_column,
)
from tests.importing.hall import DOWN, HEADER
from tests.importing.readings import Case, meaning, sheet
from tests.importing.workbooks import as_workbook


def last_spine_marked(title, mark, usual):
    return with_column(title, lambda row: mark if "spine4" in row else usual, below=usual)


def beside(name, *rows):
    return as_workbook({"A": [HEADER, *DOWN, *UP], name: rows})


DOUBTFUL = {
    "a bill with no header": (
        beside("Summary", ["Leaf switches", 8], ["Spine switches", 3]),
        "withdrawn",
    ),
    "a bill with a vendor": (
        beside("BOM", ["Item", "Vendor", "Qty"], ["Spine", "Acme", 3]),
        "withdrawn",
    ),
    "a bill by roles": (beside("BOM", ["Part", "Role", "Qty"], ["QM9700", "Spine", 6]), "lost"),
    **{
        f"sheets {one} and {other}": (in_halves(one, other), other)
        for one, other in [
            ("Uplinks v1", "Uplinks v2"),
            ("2027", "2028"),
            ("Uplinks Q1", "Uplinks Q3"),
            ("Plan A", "Plan B"),
            ("Uplinks", "Uplinks OPT-01"),
            ("Uplinks Jan27", "Uplinks Sep28"),
            ("Q-10231", "Q-10987"),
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
            ([["Spine switch, 64 ports", 3]], "withdrawn"),
            ([["Storage not included"], ["Spine switch", 6]], "lost"),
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
            ("Scope", "OPT-01", "LOT-01"),
            ("Order", "RFQ-2002", "PO-1001"),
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
            "Only three spines will be delivered",
            "We quote 3 spine switches",
            "spine4 is on standby",
            "spine4 is next",
        )
    },
    "one spine with no number or ports": (
        sheet(DOWN + [[f"lf{n}", "", "spine", ""] for n in range(8)]),
        "may name several",
    ),
    "uplinks in German prose": (titled("Jedes Leaf hat zwei Kabel zu jedem Spine", BARE), "zwei"),
}


UNSEEN = {
    "a rare status for an installer": last_spine_marked("Installer", "Shelved", "Anna"),
    "a title that names those that stay": titled("This offer covers spine1 to spine3"),
    "sheets of two short years": in_halves("Uplinks 27", "Uplinks 28"),
}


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
            ("Rack Q1", "Rack Q2"),
            ("SP01-SP02", "SP03-SP04"),
            ("Room 2.1", "Room 2.2"),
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
            ("Price", "EUR 1300", "EUR 1200"),
            ("Length", "100 feet", "50 feet"),
            ("Model", "Arista 7800R4", "Arista 7060X6"),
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
    "one spine near enough for the hosts' cables": with_column(
        "Media", lambda row: "Kupfer" if "spine1" in row else "Glasfaser", below="Kupfer"
    ),
    "the spines of a cabinet": titled("Cabinet 12: 2 spines"),
    "a bill that gives parts a role": beside(
        "BOM", ["Item", "Role", "Qty"], ["QM9700", "Spine", 4], ["Power cord", "Spine", 8]
    ),
    "a bill with ports": with_bill(["Spine switch", 4], ["Spine ports", 32]),
    "a bill with a variant": with_bill(["Spine switch", 2], ["Spine switch, reverse airflow", 2]),
    "a bill with storage": with_bill(["Spine switch", 4], ["Storage fabric"], ["Spine switch", 2]),
    "a bill for storage": beside("Storage BOM", ["Item", "Qty"], ["Spine switch", 2]),
    "a table of heights": beside(
        "Devices", ["Device", "Height (U)"], ["Spine switch", 2], ["Leaf switch", 1]
    ),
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


def from_2(spines):
    return sheet(DOWN + uplinks(spines, name=lambda n: f"spine{n + 1}"))


REFUSED = {
    "spines numbered from 2": from_2(4),
    "a remark on one spine": titled("spine1 provides the PTP grandmaster"),
    "a place whose name is a number": titled("Tres Cantos data centre", BARE),
}


CASES = {
    **meaning(meant(3), {name: data for name, (data, _) in DOUBTFUL.items()} | UNSEEN),
    **meaning(meant(), SOUND | REFUSED),
    **{f"a lost first spine of {n + 1}": Case(from_2(n), meant(n + 1)) for n in (4, 6)},
}
