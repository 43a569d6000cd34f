"""A containerlab file as a table. A link's labels and variables are its columns."""

import re
from collections.abc import Iterator
from typing import Any

from ruamel.yaml import YAML
from ruamel.yaml.error import YAMLError

from fabricsearch.fabric.cable_rows import refusal
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.tables import Contents, Edge, Remark, table_of_edges

CONTAINERLAB = re.compile(r"^topology:[ \t]*(#.*)?\r?$", re.M)
MAX_LAB_BYTES = 4 * 2**20

_COMMENT = re.compile(r"(?:^|\s)#[#\s]*+(\S.*)")


def containerlab_contents(text: str, mapping: Mapping) -> Contents:
    """Its comments are notes, and all else that is no link's is among the attributes."""
    if len(text) > MAX_LAB_BYTES:
        raise refusal(f"a containerlab file may have {MAX_LAB_BYTES // 2**20} MiB; give CSV")
    lab = _Lab()
    try:
        lab.read(YAML(typ="base").load(text), mapping)
    except (YAMLError, RecursionError) as error:
        why = "it is a template; render it first" if "{{" in text else " ".join(str(error).split())
        raise refusal(f"it is not valid YAML for containerlab: {why[:200]}") from None
    except (AttributeError, KeyError, TypeError, ValueError):
        raise refusal(
            "a containerlab file needs `nodes` and `links` under `topology`, and each link's "
            "`endpoints` must be two, as in [leaf1:eth1, spine1:eth1]"
        ) from None
    for number, line in enumerate(text.splitlines(), 1):
        if comment := _COMMENT.search(line):
            lab.contents.remarks.append(Remark(f"the comment on line {number}", comment[1]))
    return lab.contents


class _Lab:
    """Aliases share their objects, so each is worked on once, by its `id`."""

    def __init__(self) -> None:
        self.contents = Contents()
        self._merges: dict[int, dict[str, Any]] = {}
        self._left: set[int] = set()

    def read(self, document: Any, mapping: Mapping) -> None:
        [topology] = self._taken(document, "lab", "topology")
        nodes, links = self._taken(topology, "lab", "nodes", "links")
        nodes, links = self._merged(nodes) if isinstance(nodes, dict) else nodes, list(links)
        self.contents.nodes = [*map(str, nodes)]
        for node in nodes.values() if isinstance(nodes, dict) else ():
            self._leave("nodes", "settings", node)
        edges = [("", edge) for edge in self._edges(links, set(nodes))]
        self.contents.tables.append(table_of_edges(edges, mapping))
        if outer := len(links) - len(edges):
            self.contents.notes.append(f"Left out, as links to the lab's own machine: {outer:,}.")

    def _edges(self, links: list[Any], nodes: set[str]) -> Iterator[Edge]:
        for link in (link for link in links if "endpoint" not in self._merged(link)):
            ends, *groups = self._taken(link, "links", "endpoints", "labels", "vars")
            (a, a_port), (b, b_port) = (
                end.split(":", 1) if isinstance(end, str) else self._end(end) for end in ends
            )
            cells = {}
            for name, value in (pair for each in groups for pair in self._merged(each).items()):
                if isinstance(value, str):
                    cells[name.strip()] = value
                else:
                    self._leave("links", name, value)
            if not {a, b} & {"host", "mgmt-net", "macvlan"} - nodes:
                yield a.strip(), a_port.strip(), b.strip(), b_port.strip(), cells

    def _end(self, end: Any) -> list[str]:
        if not all(found := self._taken(end, "links' ends", "node", "interface")):
            raise KeyError
        return found

    def _taken(self, values: Any, owner: str, *keys: str) -> list[Any]:
        """The values of those keys, or empty text. The others are left unread."""
        values = self._merged(values)
        for name in (name for name in values if name not in keys):
            self._leave(owner, name, values[name])
        return [values.get(key, "") for key in keys]

    def _leave(self, owner: str, name: str, value: Any) -> None:
        if isinstance(value, str):
            self.contents.add_attributes(owner, [(str(name), value)])
        elif id(value) not in self._left:
            self._left.add(id(value))
            for pair in value.items() if isinstance(value, dict) else ((name, v) for v in value):
                self._leave(owner, *pair)

    def _merged(self, values: Any) -> dict[str, Any]:
        """With the keys that `<<` brings. The loader that keeps names as text does not merge."""
        if not values or "<<" not in values:
            return values or {}
        if id(values) not in self._merges:
            own, merged = dict(values), dict[str, Any]()
            others = own.pop("<<")
            for other in reversed(others if isinstance(others, list) else [others]):
                merged |= self._merged(other)
            self._merges[id(values)] = merged | own
        return self._merges[id(values)]
