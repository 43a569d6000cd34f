"""A GraphML file as a table, with a column for each attribute of its edges."""

import io
import re
from xml.etree import ElementTree

from fabricsearch.fabric.cable_list import OTHER_GPUS
from fabricsearch.fabric.cable_rows import refusal
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.tables import Contents, Edge, Remark, table_of_edges

GRAPHML = re.compile(r"<graphml\b")

_XML_NAMES = "{http://graphml.graphdrawing.org/xmlns}"
_LABELS = {"source_label": "a_label", "target_label": "b_label"}
_STRUCTURE = re.compile(
    r"id|name|directed|edgedefault|(source|target)(port)?|parse\..*|.*schemaLocation"
)
"""The XML attributes of the format itself. Programs add others."""
_EXPORTED = {("graph", name) for name in ("campaign", "wiring")}
_EXPORTED |= {("nodes", name) for name in ("kind", "tier", "host", "rack", "parts")}
"""What our export writes, from a quote that may not be this campaign's."""


def graphml_contents(text: str, mapping: Mapping) -> Contents:
    """A GPU that has no parts is meant to have no cable."""
    keys: dict[str | None, str] = {}
    usual: dict[str, str] = {}
    edges: list[Edge] = []
    contents = Contents()
    try:
        for event, element in ElementTree.iterparse(io.StringIO(text), ("end", "comment")):
            if event == "comment":
                contents.remarks.append(Remark("a comment", (element.text or "").strip()))
                continue
            tag, get = _tag(element), element.attrib.get
            if tag in ("graphml", "graph", "node", "port", "edge"):
                others = [(k, v) for k, v in element.attrib.items() if not _STRUCTURE.fullmatch(k)]
                others += [("id", get("id", ""))] * (tag == "graph")
                contents.add_attributes("graph" if "graph" in tag else f"{tag}s", others)
            if tag == "key":
                name = get("attr.name", "")
                keys[get("id")] = name = _LABELS.get(name, name)
                default, scope = element.findtext("{*}default", "").strip(), get("for", "all")
                contents.add_attributes("keys", _data_of(element, keys).items())
                if scope in ("edge", "all"):
                    usual[name] = default
                else:
                    contents.add_attributes("keys", [(name, default)])
            elif tag == "edge":
                data = _data_of(element, keys)
                one = data.pop("source_port", get("sourceport", ""))
                other = data.pop("target_port", get("targetport", ""))
                edges.append((get("source", ""), one, get("target", ""), other, usual | data))
                element.clear()
            elif tag in ("node", "port"):
                data = _data_of(element, keys)
                if data.get("kind") == "gpu" and not data.get("parts"):
                    contents.bare_gpus.append(get("id", ""))
                contents.add_attributes(f"{tag}s", data.items())
                element.clear()
            elif tag in ("graph", "graphml"):
                data = _data_of(element, keys)
                contents.bare_gpus += [OTHER_GPUS] * (data.pop("uncabled_gpus", None) is not None)
                contents.add_attributes("graph", data.items())
            elif tag == "hyperedge":
                raise refusal("it has a hyperedge; give each cable as an edge")
    except ElementTree.ParseError as error:
        raise refusal(f"it is not valid GraphML: {error}") from None
    if ("graph", "wiring") in contents.attributes:
        contents.attributes = {k: v for k, v in contents.attributes.items() if k not in _EXPORTED}
    contents.tables.append(table_of_edges([("", edge) for edge in edges], mapping))
    return contents


def _tag(element: ElementTree.Element) -> str:
    return element.tag.removeprefix(_XML_NAMES)


def _data_of(element: ElementTree.Element, keys: dict[str | None, str]) -> dict[str, str]:
    """A drawing program keeps a label in elements of its own, under a key with no name."""
    return {
        keys.get(each.get("key")) or each.get("key", "desc"): " ".join(each.itertext()).strip()
        for each in element
        if _tag(each) in ("data", "desc")
    }
