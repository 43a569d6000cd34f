"""Habits and slips with which a random offer may be written."""

import re

HABITS, SLIPS = [], []
LAYOUTS = []
"""The habits that rewrite the uplinks, of which a file has at most one."""


def among(kinds):
    return lambda change: kinds.append(change) or change


def reverse(row, respell=str):
    return row | {
        "a": row["b"],
        "a_port": respell(row["b_port"]),
        "b": row["a"],
        "b_port": row["a_port"],
    }


def counted(offer, title, count=len):
    offer.up = [
        rows[0] | {"a_port": "", "b_port": "", title: count(rows)} for rows in offer.bundles()
    ]


def fifth_spine(offer, **others):
    return offer.to_each_leaf(offer.spine.format(9), offer.port.format, **others)


@among(HABITS)
def harmless_columns(offer, rng):
    for at, row in enumerate(offer.down + offer.up):
        row |= {"Label": f"C{at:04}", "Length (m)": rng.choice([3, 5, 30]), "Rack": f"A{at % 3}"}
        row |= {"Status": rng.choice(["Installed", "planned"]), "Bit error rate": "1e-15"}
        row |= {"Medium": rng.choice(["DAC", "AOC"]), "Notes": rng.choice(["", "see drawing 7"])}


@among(HABITS)
def other_sheets(offer, rng):
    offer.sheets["Cover"] = [["From", "Acme", "To", "Larkspur"], ["Date", "May", "Offer", 12]]
    offer.sheets["Racks"] = [["Device", "Rack", "U"], *([leaf, "A1", 40] for leaf in offer.leaves)]


@among(HABITS)
def hosts_in_capitals(offer, rng):
    for row in offer.down[::3]:
        row["a"] = row["a"].upper()


@among(HABITS)
def management(offer, rng):
    own = rng.choice(["mgmt0", "Ma1", "em0", "eth0"])
    offer.down += offer.to_each_leaf("cat-sw-01", "Gi1/0/{}".format, speed="", a_port=own)


@among(HABITS)
def free_ports(offer, rng):
    word = rng.choice(["not used", "Not connected", "N/C", "unused", "-", "(spare)"])
    offer.down += offer.to_each_leaf(word, lambda _: "", 60, speed="")


@among(HABITS)
def rows_that_say_they_are_no_part(offer, rng):
    title, word = rng.choice([("Network type", "Storage"), ("State", "decommissioning")])
    for row in offer.down + offer.up:
        row |= {"Protocol": "Ethernet", title: "Compute + Storage" if word == "Storage" else "up"}
    offer.down += offer.to_each_leaf("x-sw1", offer.port.format, 61, **{title: word})


@among(LAYOUTS)
def both_ends(offer, rng):
    respell = rng.choice([str, '"{}"'.format, lambda port: port.replace("Ethernet", "Eth")])
    offer.up += [reverse(row, respell) for row in offer.up]


@among(LAYOUTS)
def domain_on_some_rows(offer, rng):
    for row in offer.up[::2]:
        row["b"] += ".hall2.example.net" * ("." not in row["b"])


@among(LAYOUTS)
def ranges_of_ports(offer, rng):
    def ranged(ports):
        numbers = [re.search(r"\d+$", port)[0] for port in ports]
        head = ports[0].removesuffix(numbers[0])
        spellings = [", ".join(ports), f"{ports[0]}..{ports[-1]}", "+".join(ports)]
        if len(set(numbers)) > 1:
            spellings += [f"{ports[0]}-{numbers[-1]}", f"{head}[{numbers[0]}-{numbers[-1]}]"]
        return spellings[style % len(spellings)]

    style = rng.randrange(5)
    offer.up = [
        rows[0] | {end: ranged([row[end] for row in rows]) for end in ("a_port", "b_port")}
        for rows in offer.bundles()
    ]


@among(LAYOUTS)
def quantities(offer, rng):
    counted(offer, rng.choice(["Qty", "Number of cables", "Links"]))


@among(LAYOUTS)
def bonds_and_subinterfaces(offer, rng):
    bond = rng.choice(["Port-Channel{}", "bond{}", "ae{}"]).format
    bonds = [
        rows[0] | {"a_port": bond(n), "b_port": bond(n)} for n, rows in enumerate(offer.bundles())
    ]
    tagged = [row | {end: f"{row[end]}.100" for end in ("a_port", "b_port")} for row in offer.up]
    offer.up += rng.choice([bonds, tagged])


@among(LAYOUTS)
def uplinks_on_their_own_sheet(offer, rng):
    offer.apart = ["Leaf", rng.choice(["Port", "Uplink port"]), "Spine", "Port", "Speed"]


@among(LAYOUTS)
def speeds_in_bytes(offer, rng):
    for row in offer.up:
        row["speed"] = "50 GB/s" if "400" in row["speed"] else "25 GBps"


@among(SLIPS)
def sheet_with_no_known_header(offer, rng):
    offer.apart = rng.choice([[], ["Von", "Buchse", "Nach", "Buchse", "Tempo"]])


@among(SLIPS)
def summary_sheet(offer, rng):
    rows = [[each[0]["a"], each[0]["b"], len(each)] for each in offer.bundles()]
    offer.sheets["Summary"] = [["From", "To", rng.choice(["Qty", "Label", "Stück"])], *rows]


@among(SLIPS)
def table_beside_table(offer, rng):
    titles = ["Von", "Buchse 1", "Nach", "Buchse 2"]
    for at, row in enumerate(offer.up):
        offer.down += [{}] * (at == len(offer.down))
        offer.down[at] = offer.down[at] | dict(zip(titles, row.values(), strict=False))
    offer.up = []


@among(SLIPS)
def quantity_under_another_name(offer, rng):
    counted(offer, rng.choice(["Anzahl", "Number", "LAG members", "数量", "Uplink qty"]))


@among(SLIPS)
def quantity_in_a_note(offer, rng):
    counted(offer, "Comment", lambda rows: rng.choice(["x{}", "{} cables"]).format(len(rows)))


@among(SLIPS)
def quantity_of_a_bundle_on_its_first_row(offer, rng):
    for rows in offer.bundles():
        rows[0]["Qty"] = len(rows)


@among(SLIPS)
def name_shown_once(offer, rng):
    counted(offer, "Qty")
    for row, above in zip(offer.up[:0:-1], offer.up[-2::-1], strict=True):
        row["a"] *= row["a"] != above["a"]


@among(SLIPS)
def word_in_place_of_a_switch(offer, rng):
    word = rng.choice(
        ["TBD", "frei", "0", "Aggregation Node", "Subtotal 2", "?", "pdu-1", "未使用"]
    )
    offer.up += offer.to_each_leaf(word, lambda _: "")


@among(SLIPS)
def failed_formula(offer, rng):
    mark = rng.choice(["#N/A", "#REF!", "#NV", "#¡VALOR!", "#BEZUG!", "Err:502", "#N/D"])
    for rows in offer.bundles():
        rows[-1] |= {"b": mark, "b_port": ""}


@among(SLIPS)
def several_switches_in_a_cell(offer, rng):
    cell = rng.choice(["sp[1-4]", "sp1, sp2", "sp1-4", "all spines", "spine 1 to 4", "sp1/2"])
    offer.up = offer.to_each_leaf(cell, lambda _: "", a_port="", Qty=2)


@among(SLIPS)
def ports_that_became_dates(offer, rng):
    date = rng.choice(["{}-Jan", "2027-01-{:02}", "{:02}.01.2027", "Jan-{}", "4602{}"])
    offer.down[3]["b_port"] = date.format(3)


@among(SLIPS)
def rows_marked_as_gone(offer, rng):
    title, kept, gone = rng.choice(
        [
            ("Zustand", "gelegt", "entfernt"),
            ("Remarks", "", "removed in rev. B"),
            ("Status", "1", "0"),
        ]
    )
    for row in offer.down + offer.up:
        row[title] = kept
    offer.up += fifth_spine(offer, **{title: gone})


@among(SLIPS)
def rows_commented_out(offer, rng):
    offer.up += [row | {"a": f"# {row['a']}"} for row in map(reverse, fifth_spine(offer))]


@among(SLIPS)
def switches_of_something_else(offer, rng):
    name = rng.choice(["stor-sw", "lustre-", "xc"])
    offer.up += [
        r for n in (1, 2) for r in offer.to_each_leaf(f"{name}{n}", "swp{}".format, 50 + n)
    ]


@among(SLIPS)
def patch_panels(offer, rng):
    rows, offer.up = offer.up, []
    for at, row in enumerate(rows):
        panel = "xc-" + re.findall(r"\d+", row["a"])[-1]
        offer.up += [row | {"b": panel, "b_port": at + 1}, row | {"a": panel, "a_port": at + 1001}]


@among(SLIPS)
def lost_row(offer, rng):
    offer.up.pop(rng.randrange(len(offer.up)))


@among(SLIPS)
def lost_row_of_a_host(offer, rng):
    offer.down.pop(rng.randrange(16))


@among(SLIPS)
def mistyped_spine(offer, rng):
    row = rng.choice(offer.up)
    row["b"] = "x" + row["b"]


@among(SLIPS)
def speed_of_a_lane_or_a_bundle(offer, rng):
    title = rng.choice(["Lane speed", "Total bandwidth", "Aggregate Gbps", "Per-lane rate"])
    for row in offer.up:
        row |= {"speed": "", title: 100}


@among(SLIPS)
def ports_gpus_in_a_column(offer, rng):
    title = rng.choice(["GPU", "Local rank", "Karte"])
    for gpu, row in enumerate(offer.down[: offer.question.cluster.gpus]):
        row[title] = gpu % 4
    first, second = offer.down[4:6]
    first["a_port"], second["a_port"] = second["a_port"], first["a_port"]


@among(SLIPS)
def one_host_numbers_its_ports_differently(offer, rng):
    first, second = offer.down[4:6]
    first["a_port"], second["a_port"] = second["a_port"], first["a_port"]


@among(SLIPS)
def names_that_are_no_ranks(offer, rng):
    rows = offer.down[: offer.question.cluster.gpus]
    names = [f"SN{number}" for number in rng.sample(range(10_000, 20_000), len(rows) // 4)]
    title = rng.choice(["Node rank", "Reihenfolge", ""])
    for gpu, row in enumerate(rows):
        row |= {"a": names[gpu // 4], **({title: gpu // 4} if title else {})}
