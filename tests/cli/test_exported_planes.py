"""A port of one name is cabled into one plane on every host, so that like ports are joined."""

import csv
import json
from collections import defaultdict

import networkx
import pytest

from tests.cli.support import small, write_campaign


def planes_of_ports(cables):
    """For each name of a host's port, the unjoined sets of switches that it is cabled to."""
    with cables.open(newline="") as file:
        rows = list(csv.DictReader(file))
    to_hosts = [row for row in rows if row["a"].startswith("gpu")]
    switches = networkx.Graph((row["a"], row["b"]) for row in rows if row not in to_hosts)
    switches.add_nodes_from(row["b"] for row in to_hosts)
    plane = {name: min(each) for each in networkx.connected_components(switches) for name in each}
    planes = defaultdict(set)
    for row in to_hosts:
        planes[row["a_label"].partition(":")[2]].add(plane[row["b"]])
    return planes


@pytest.mark.parametrize("copper", [False, True])
def test_a_port_of_one_name_is_in_one_plane(command, tmp_path, copper):
    campaign = small(cluster={"gpus": 128, "servers_per_rack": 2, "switch_space_u": 2})
    cables = campaign["hardware"]["cables"]
    cables[:] = [cable for cable in cables if copper or "optic" in cable["name"]]
    file, out = write_campaign(tmp_path / "campaign.json", campaign), tmp_path / "cables.csv"
    assert command("export", file, "hpn", "--format", "cables", "--out", out).status == 0
    planes = planes_of_ports(out)
    assert len(set().union(*planes.values())) > 1
    assert {port: each for port, each in planes.items() if len(each) > 1} == {}


def test_planes_of_unlike_leaves_are_not_crossed(command, tmp_path):
    campaign = small()
    cables = campaign["hardware"]["cables"]
    cables[:] = [cable for cable in cables if "optic" in cable["name"]]
    file, out = write_campaign(tmp_path / "campaign.json", campaign), tmp_path / "cables.csv"
    tiers = [
        {"kind": "attached", "gbps": 200, "group": group, "dimensions": [ring]}
        for group, size in ((16, 4), (22, 3))
        for ring in [{"kind": "ring", "gbps": 200, "size": size}]
    ]
    design = tmp_path / "design.json"
    design.write_text(json.dumps({"kind": "genome", "tiers": tiers}))
    assert command("export", file, design, "--format", "cables", "--out", out).status == 0
    assert {port: each for port, each in planes_of_ports(out).items() if len(each) > 1} == {}
