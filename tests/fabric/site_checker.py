"""Hold a design's exports to a campaign file's site. It shares no code with the product."""

import csv
import math
import re
from collections import Counter, defaultdict
from itertools import pairwise

import networkx as nx
import pytest

FORMATS = "bom", "cables", "racks", "routes"
_RACK = re.compile(r"(?:(.+)-)?row(\d+)-(rack|west|east)(\d+)")


def check_exports(stated, files):
    """`stated` is the campaign file's values, and `files` has the text of each format."""
    bom, cables, racks, routes = (list(csv.DictReader(files[f].splitlines())) for f in FORMATS)
    _check_halls(stated, cables, racks)
    _check_racks(stated, cables, racks, bom)
    _check_routes(stated, cables, routes)
    _check_losses(cables, racks)


def _check_halls(stated, cables, racks):
    site, leaves = stated["site"], defaultdict(set)
    used = Counter((rack["hall"], rack["kind"]) for rack in racks)
    for hall in site.get("halls", ()):
        assert used[hall["name"], "server"] <= hall["racks"]
        assert used[hall["name"], "network"] <= hall.get("network_racks", math.inf)
    for cable in (each for each in cables if each["a"].startswith("gpu")):
        leaves[cable["a"]].add((cable["b"], cable["b_rack"]))
        if site.get("leaves_stay_in_hall", True):
            assert _RACK.match(cable["a_rack"])[1] == _RACK.match(cable["b_rack"])[1]
    if site.get("planes_in_separate_racks", True):
        assert all(len({rack for _, rack in own}) == len(own) for own in leaves.values())


def _check_racks(stated, cables, racks, bom):
    site, hardware = stated["site"], stated["hardware"]
    kinds = {"switch": "switches", "nic": "nics", "cable": "cables", "module": "modules"}
    parts = {(k, p["name"]): p for k, listed in kinds.items() for p in hardware.get(listed, ())}
    optics, rack_of = defaultdict(dict), {}
    for cable in cables:
        for end in (each for each in "ab" if not cable[each].startswith("gpu")):
            assert rack_of.setdefault(cable[end], cable[f"{end}_rack"]) == cable[f"{end}_rack"]
            port = cable[f"{end}_label"]
            if module := cable.get(f"{end}_module"):
                optics[cable[end]][re.sub(r"s\d+$", "", port)] = parts["module", module]["watts"]
            else:
                whole = parts.get(("cable", cable["cable"]), {})
                optics[cable[end]][port] = whole.get("watts", 0) / 2
    for rack in racks:
        watts, units = 0, []
        for unit, name, model in re.findall(r"U(\d+) (\S+) \((.*?)\)", rack["contents"]):
            assert rack_of.pop(name) == rack["rack"]
            watts += parts["switch", model]["watts"] + sum(optics[name].values())
            units += range(int(unit), int(unit) + parts["switch", model].get("height_u", 2))
        room = {"kw": 20, "u": 42} | site.get("network_rack", {})
        if rack["kind"] == "server":
            room |= {"u": 8} | site.get("server_rack", {})
        assert watts == pytest.approx(float(rack["switch_watts"])) and watts <= 1000 * room["kw"]
        assert len(set(units)) == len(units) and set(units) <= set(range(1, room["u"] + 1))
    assert not rack_of
    installed = (line for line in bom if line["kind"] in kinds and line.get("status") != "spare")
    total = sum(int(x["quantity"]) * parts[x["kind"], x["name"]].get("watts", 0) for x in installed)
    assert sum(float(rack["watts"]) for rack in racks) == pytest.approx(total)


def _check_routes(stated, cables, routes):
    ducts, links = nx.Graph(), Counter()
    ducts.add_edges_from((*route["between"], route) for route in stated["site"].get("routes", ()))
    runs = Counter((c["a_rack"], c["b_rack"], c.get("route"), c["length_m"]) for c in cables)
    for (a, b, way, length), count in runs.items():
        (hall, x, y), (other, other_x, other_y) = (_position(stated, rack) for rack in (a, b))
        metres = abs(x - other_x) + abs(y - other_y)
        assert bool(way) == (hall != other)
        if way:
            halls = way.split(" > ")
            metres = nx.path_weight(ducts, halls, "metres")
            assert (halls[0], halls[-1]) == (hall, other)
            assert metres == nx.shortest_path_length(ducts, hall, other, "metres")
            metres += abs(x) + y + abs(other_x) + other_y
            links.update({frozenset(step): count for step in pairwise(halls)})
        assert -1e-6 <= float(length) - metres - stated["cluster"].get("cable_slack_m", 2) < 1
    assert len(routes) == len(ducts.edges)
    for route in routes:
        ends = route["a_hall"], route["b_hall"]
        most = ducts.edges[ends].get("max_links", math.inf)
        assert int(route["links"]) == links[frozenset(ends)] <= most


def _position(stated, rack):
    hall, row, kind, number = _RACK.fullmatch(rack).groups()
    east = stated["cluster"].get("racks_per_row", 16) - 1 + int(number)
    column = {"rack": int(number) - 1, "west": -int(number), "east": east}[kind]
    return hall, 0.6 * column, 2.4 * (int(row) - 1)


def _check_losses(cables, racks):
    """A rack cuts off at least the GPUs that have all their leaves in it."""
    leaves = defaultdict(set)
    for cable in (each for each in cables if each["a"].startswith("gpu")):
        leaves[cable["a"], cable["a_rack"]].add(cable["b_rack"])
    sole = Counter(min(own) for (_, home), own in leaves.items() if own == {min(own)} != {home})
    assert all(int(rack["gpus_cut_off"]) >= sole[rack["rack"]] for rack in racks)
