"""A part may be named for its cage's speed, while each row is one lane of that cage."""

import json

from fabricsearch.campaign.load import parse_campaign
from tests.cli.support import small
from tests.importing.readings import Case, sheet

HEADER = ["Host", "Port", "Switch", "Port"]


def offering(*speeds):
    hardware = {
        "switches": [{"name": "s", "price": 9, "ports": {each: 51200 // each for each in speeds}}],
        "nics": [{"name": f"n{each}", "ports": 1, "gbps": each, "price": 2} for each in speeds],
        "cables": [{"name": f"c{each}", "gbps": each, "max_m": 500, "price": 1} for each in speeds],
    }
    cluster = {"gpus": 64, "gpu": "b300"}
    return parse_campaign(json.dumps(small(hardware=hardware, cluster=cluster)))


def whole(n):
    return f"Ethernet{n + 1}/1"


def numbered(n):
    return f"Ethernet1/{n + 1}"


def halves(n):
    return f"swp{n // 2 + 1}s{n % 2}"


def quarters(n):
    return f"swp{n // 4 + 1}s{n % 4}"


def first_lanes(n):
    return f"Ethernet{n // 2 + 1}/{n % 2 * 4 + 1}"


def with_a_lone_half(n):
    return halves(n + 1)


def listed(title, down, up, ports):
    """Eight hosts under four leaves and two spines. Each host's cards have two ports."""
    to_host, to_spine, to_leaf = ports
    rows = [
        [f"dgx{h + 1}", f"ens{g // 2}f{g % 2}", f"leaf{g // 2 + 1}", to_host(h * 2 + g % 2), down]
        for h in range(8)
        for g in range(8)
    ]
    rows += [
        [f"leaf{leaf + 1}", to_spine(32 + u), f"spine{u // 8 + 1}", to_leaf(leaf * 8 + u % 8), up]
        for leaf in range(4)
        for u in range(16)
    ]
    return sheet(rows, [*HEADER, title])


def meant(down, up):
    rows = [f"gpu{gpu},leaf{gpu % 8 // 2},{down}" for gpu in range(64)]
    rows += [f"leaf{leaf},spine{link // 8},{up}" for leaf in range(4) for link in range(16)]
    return "\n".join(["a,b,gbps", *rows])


PARTS = [
    ("800G OSFP DR8", "800G OSFP DR8", (halves, halves, halves)),
    ("800G OSFP DR8", "800G OSFP DR8", (halves, whole, whole)),
    ("800G OSFP DR8", "800G OSFP DR8", (with_a_lone_half, whole, whole)),
    ("800G OSFP DR8", "800G OSFP DR8", (quarters, quarters, quarters)),
    ("400G QSFP-DD SR8", "400G QSFP-DD SR8", (halves, halves, halves)),
    ("800G OSFP DR8", "800G OSFP DR8", (first_lanes, first_lanes, first_lanes)),
    ("800G NDR OSFP", "800G NDR OSFP", (halves, halves, halves)),
    ("800G AOC", "400G AOC", (halves, whole, whole)),
    ("400G AOC", "800G AOC", (whole, whole, halves)),
    ("800G Y-cable", "400G AOC", (numbered, whole, whole)),
    ("800G fan-out", "400G AOC", (numbered, whole, whole)),
    ("800G OSFP to 2 QSFP112", "400G AOC", (numbered, whole, whole)),
]
NICS = "nics: [" + ", ".join(f"ens{gpu // 2}f{gpu % 2}" for gpu in range(8)) + "]"
CASES = {
    f"{at}: {down}": Case(
        listed("Cable Type", down, up, ports), meant(200, 200), offering(200, 400, 800), NICS
    )
    for at, (down, up, ports) in enumerate(PARTS)
}
