"""The wiring as a graph: GraphML for analysis, and DOT for cable validation."""

import re
from collections import Counter
from functools import cache
from xml.sax.saxutils import escape, quoteattr

from fabricsearch.decision.capping import name_for_vendors
from fabricsearch.fabric.installation import Link
from fabricsearch.importing.columns import EXPORTED_RANK
from fabricsearch.importing.graphs import OUR_GRAPH
from fabricsearch.prose.text import printable
from fabricsearch.report.exports.plan import ExportPlan

_GRAPHML_KEYS = {
    "graph": {"campaign": "string", "wiring": "string", "uncabled_gpus": "boolean"},
    "node": {
        "kind": "string",
        "tier": "int",
        "host": "string",
        "rack": "string",
        "parts": "string",
    },
    "edge": {
        "source_port": "int",
        "target_port": "int",
        "gbps": "int",
        "cable": "string",
        "length_m": "double",
        "source_label": "string",
        "target_label": "string",
    },
}


def graphml(plan: ExportPlan) -> dict[str, str]:
    """An undirected multigraph of GPUs and switches, with one edge a cable."""
    devices, ids = plan.installation.devices, [quoteattr(printable(name)) for name in plan.names]

    @cache
    def datum(key: str, value: object) -> str:
        return f'<data key="{key}">{escape(printable(str(value)))}</data>'

    def data(scope: str, *values: object) -> str:
        return "".join(map(datum, _GRAPHML_KEYS[scope], values))

    lines = [
        '<?xml version="1.0" encoding="UTF-8"?>',
        '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">',
        *(
            f'<key id="{name}" for="{scope}" attr.name="{name}" attr.type="{kind}"/>'
            for scope, keys in _GRAPHML_KEYS.items()
            for name, kind in keys.items()
        ),
        '<graph edgedefault="undirected">',
        data(
            "graph",
            name_for_vendors(plan.campaign),
            plan.candidate.wiring.key,
            *["true"] * plan.has_odd_gpus,
        ),
    ]
    for device, host, node in zip(devices, plan.hosts, ids, strict=True):
        kind, parts = "switch" if device.tier else "gpu", " + ".join(device.parts)
        facts = data("node", kind, device.tier, host, device.rack, parts)
        lines.append(f"<node id={node}>{facts}</node>")
    for link, *both in plan.cables:
        values = link.a_port, link.b_port, link.gbps, link.cable, link.length_m
        facts = data("edge", *values, *(f"{end.host}:{end.port}" for end in both))
        ends = f"source={ids[link.a]} target={ids[link.b]}"
        lines.append(f"<edge {ends}>{facts}</edge>")
    return {"fabric.graphml": "\n".join([*lines, "</graph>", "</graphml>", ""])}


def dot(plan: ExportPlan) -> dict[str, str]:
    """`topology.dot`, as cable validators read it. They ignore the attributes."""
    [(usual, _)] = Counter(link.gbps for link in plan.installation.cables).most_common(1)
    quoted, gpus = cache(_quoted), plan.campaign.cluster.gpus

    def attributes(link: Link) -> str:
        said = [f"gbps={link.gbps}"] * (link.gbps != usual)
        said += [f"{EXPORTED_RANK}={link.a}"] * (link.a < gpus)
        return f" [{', '.join(said)}];" if said else ";"

    edges = (
        f"  {quoted(a.host)}:{quoted(a.port)} -- {quoted(b.host)}:{quoted(b.port)}"
        + attributes(link)
        for link, a, b in plan.cables
    )
    facts = f"gbps={usual}" + ", uncabled_gpus=true" * plan.has_odd_gpus
    lines = [f'graph "{OUR_GRAPH}" {{', f"  graph [{facts}];", *edges, "}", ""]
    return {"topology.dot": "\n".join(lines)}


def _quoted(name: str) -> str:
    """DOT has no escape for a backslash, so one that could end the name is doubled."""
    text = re.sub(r'\\+(?="|\Z)', lambda run: run[0] * 2, printable(name))
    return '"' + text.replace('"', '\\"') + '"'
