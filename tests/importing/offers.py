"""Random leaf and spine wirings as vendors write them, with the plain list that each means."""

from collections import defaultdict
from dataclasses import dataclass, field

from tests.fabric.campaigns import NICS, campaign
from tests.importing.workbooks import as_csv, as_workbook

ENDS = ["a", "a_port", "b", "b_port"]
HEADERS = [
    ["Host", "Port", "Switch", "Port", "Speed"],
    ["a", "a_port", "b", "b_port", "gbps"],
    ["Device A", "Termination A", "Device B", "Termination B", "Link speed"],
    ["hostname", "ifname", "peerHostname", "peerIfname", "BandWidth"],
    ["Device 1", "Port 1", "Device 2", "Port 2", "Rate (Gb/s)"],
    ["SOURCE", "SOURCE INTERFACE", "DESTINATION", "DESTINATION INTERFACE", "GBPS"],
]
HOSTS = ["node{:02}", "gpu{:03}", "dgx-{}.hall2.example.net", "10.0.4.{}", "Knoten {}", "r1:n{}"]
SWITCHES = [
    ("leaf{:02}", "spine{:02}"),
    ("lf{}", "sp{}"),
    ("IBLEAF-{}", "IBSPINE-{}"),
    ("hall2-t0-{}", "hall2-t1-{}"),
    ("qm9700-1{:02}.mgmt.example.net", "qm9700-2{:02}.mgmt.example.net"),
]
NIC_NAMES = ["mlx5_{}", "ib{}", "ens{}np0", "HCA {}", "{}"]
PORT_NAMES = ["swp{}", "Ethernet1/{}", "{}", "et-0/0/{}", "Port {}", "1/{}/1"]
SPEEDS = [
    "{}",
    "{}G",
    "{} Gb/s",
    "{}GbE",
    "{}G NDR",
    "NDR{}",
    "{}000 Mb/s",
    "{}GBASE-DR4",
    "{}Gbit",
]


@dataclass
class Offer:
    """Rows are dictionaries. Any key but the ends and `speed` is another column's title."""

    question: object
    meant: str
    down: list[dict]
    up: list[dict]
    header: list[str]
    port: str
    spine: str
    speed: str
    sheets: dict = field(default_factory=dict)
    """Other sheets, which make the file a workbook."""
    apart: list | None = None
    """The titles of the uplinks' own sheet, if they have one."""
    mapping: str = ""

    @property
    def leaves(self):
        return list(dict.fromkeys(row["a"] for row in self.up))

    def bundles(self):
        pairs = defaultdict(list)
        for row in self.up:
            pairs[row["a"], row["b"]].append(row)
        return list(pairs.values())

    def to_each_leaf(self, device, port, first=50, **others):
        """Further rows, which join each leaf to a device."""
        return [
            {"a": leaf, "a_port": self.port.format(first), "b": device, "b_port": port(at + 1)}
            | {"speed": self.up[0]["speed"], **others}
            for at, leaf in enumerate(self.leaves)
        ]

    def table(self, rows, header=None):
        keys = [*ENDS, "speed"]
        others = [key for key in {key: 0 for row in rows for key in row} if key not in keys]
        body = [[row.get(key, "") for key in keys + others] for row in rows]
        return [[*(header or self.header), *others], *body]

    def saved(self, rng):
        if self.apart is not None:
            uplinks = self.table(self.up, self.apart)[not self.apart :]
            return as_workbook(
                {"Compute": self.table(self.down), "Uplinks": uplinks, **self.sheets}
            )
        header, *rows = self.table(self.down + self.up)
        top = rng.choice([[], [["Cabling of hall 2"], []], [["Customer", "Example"], ["Rev", 3]]])
        if self.sheets or rng.random() < 0.3:
            return as_workbook({"Cables": [*top, header, *rows], **self.sheets})
        return as_csv([*top, header, *rows], rng.choice(",;\t"))


def random_offer(rng):
    """Hosts of four GPUs, in units that have a leaf for each rail. Uplinks are 400G or 200G."""
    units, each, spines = rng.choice([1, 2, 3]), rng.choice([4, 6, 8]), rng.choice([2, 3, 4])
    links, gbps = rng.choice([2, 3]), rng.choice([400, 200])
    host, (leaf, spine), nic, port, speed = map(
        rng.choice, (HOSTS, SWITCHES, NIC_NAMES, PORT_NAMES, SPEEDS)
    )
    each += each == 4 and leaf.startswith(("hall", "qm"))  # Or the switches might be the hosts.
    down, up, lines = [], [], ["a,b,gbps"]
    for gpu in range(units * each * 4):
        low = gpu // 4 // each * 4 + gpu % 4 + 1
        ends = host.format(gpu // 4 + 1), nic.format(gpu % 4 + 1)
        ends += leaf.format(low), port.format(gpu // 4 % each + 1)
        down.append(dict(zip(ENDS, ends, strict=True), speed=speed.format(400)))
        lines.append(f"gpu{gpu},leaf{low},400")
    for low in range(units * 4):
        for link in range(spines * links):
            ends = leaf.format(low + 1), port.format(21 + link)
            ends += spine.format(link // links + 1), port.format(low * links + link % links + 1)
            up.append(dict(zip(ENDS, ends, strict=True), speed=speed.format(gbps)))
            lines.append(f"leaf{low + 1},spine{link // links},{gbps}")
    question = campaign(len(down), 128, cluster={"gpus_per_server": 4}, hardware={"nics": NICS})
    return Offer(question, "\n".join(lines), down, up, rng.choice(HEADERS), port, spine, speed)
