"""A Graphviz `topology.dot` as a table, with a column for each attribute."""

import os
import re
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from fabricsearch.fabric import cable_list
from fabricsearch.fabric.cable_list import OTHER_GPUS, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.hints import role_of
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.names import family
from fabricsearch.importing.tables import MOST_CELLS, Contents, Edge, Remark, table_of_edges

OUR_GRAPH = "fabric"
"""Its name in our export."""

_STRING = r'"(?:[^"\\]|\\.)*+"?'
_HTML = r"<(?:[^<>]|<[^<>]*+>)*+>"
_COMMENT = r"/\*.*?(?:\*/|\Z)|(?://|\#)[^\n\r]*+"
_LEXEME = re.compile(
    rf"(?P<key>(?:\bkey|\"key\")\s*=)|(?P<name>{_STRING}|{_HTML})|{_COMMENT}", re.S
)
_SPACE = rf"(?:\s|(?>{_COMMENT}))*+"
_OPENING = re.compile(
    rf"{_SPACE}(?P<strict>strict\b)?{_SPACE}(?:di)?graph\b{_SPACE}(?:{_STRING}|[^\n,;{{/]{{0,200}}+)"
    rf"{_SPACE}\{{",
    re.I | re.S,
)
_TOKEN = re.compile(r"--|->|[{},;]|:?[^\s{},;:-]+")
_LOOKS = {"arrowhead", "arrowtail", "arrowsize", "constraint", "dir", "fontcolor", "fontname"}
_LOOKS |= {"fontsize", "len", "minlen", "pos", "lp", "labelangle", "labeldistance", "lldp", "bfd"}
_LAST_NODE = "_end_of_the_file"


def is_dot(text: str) -> bool:
    return bool(_OPENING.match(text))


def dot_contents(text: str, mapping: Mapping) -> Contents:
    """An edge is known by its ends, since Graphviz keeps no line numbers."""
    if "\0" in text:
        raise refusal("it is not valid DOT: it has a NUL character")
    if (opening := _OPENING.match(text)) and opening["strict"]:
        # A strict graph would keep only one of several cables between two devices.
        text = text[: opening.start("strict")] + text[opening.end("strict") :]
    comments = _comments(text)
    text = _LEXEME.sub(_without_comments_or_keys, text)
    if _most_edges(text) > cable_list.MAX_CABLE_LIST_LINKS:
        raise refusal(f"it has more than {cable_list.MAX_CABLE_LIST_LINKS:,} links")
    # Graphviz stops at the brace that closes the first graph, and says nothing of the rest.
    graph = _parsed(f" {_LAST_NODE}}}".join(text.rsplit("}", 1)))
    if (
        _LAST_NODE not in graph
        or graph.degree(_LAST_NODE)
        or text.rpartition("}")[2].strip("; \n\r\t")
    ):
        raise refusal("the DOT file does not end where its graph does; check its braces")
    try:
        nodes = list(graph.nodes_iter())
    except TypeError:  # The library has no name for such a node.
        raise refusal(
            "a device in the DOT file has an empty name, or one that begins with %"
        ) from None
    table = table_of_edges([("", edge) for edge in _dot_edges(graph)], mapping)
    contents = Contents([table], comments, nodes=[str(n) for n in nodes if n != _LAST_NODE])
    _add_labels(graph, nodes, contents)
    _add_other_attributes(graph, nodes, contents)
    contents.bare_gpus += [OTHER_GPUS] * bool(dict(graph.graph_attr).get("uncabled_gpus"))
    return contents


def _comments(text: str) -> list[Remark]:
    comments, line, start = [], 1, 0
    for found in _LEXEME.finditer(text) if re.search(r"//|/\*|#", text) else ():
        if not found.lastgroup:
            line, start = line + text.count("\n", start, found.start()), found.start()
            comments.append(Remark(f"the comment on line {line}", found[0].strip("/*# ")))
    return comments


def _add_labels(graph: Any, nodes: list[Any], contents: Contents) -> None:
    """A subgraph's label is the heading of its edges, and so is what sets a node apart."""
    headings = {}
    for each in (graph, *_subgraphs(graph)):
        label = dict(each.graph_attr).get("label") or ""
        contents.remarks += [Remark("a graph's label", label)] * bool(label)
        for edge in each.edges_iter() if each is not graph else ():
            ends = edge[0], edge.attr["tailport"] or "", edge[1], edge.attr["headport"] or ""
            is_own = label and label != dict(graph.graph_attr).get("label")
            headings[tuple(map(str, ends))] = label if is_own else each.name or ""
    odd = dict(_unlike_their_peers(nodes))
    [table] = contents.tables
    for at, line in enumerate(table.lines if headings or odd else ()):
        own = odd.get(line.cells[0]) or odd.get(line.cells[2])
        table.lines[at] = line._replace(heading=own or headings.get(tuple(line.cells[:4]), ""))


def _add_other_attributes(graph: Any, nodes: list[Any], contents: Contents) -> None:
    for each in (graph, *_subgraphs(graph)):
        said = {"name": each.name or ""} | dict(each.graph_attr)
        read = {"label", "uncabled_gpus", *_speeds(each)}
        others = ((name, said[name] or "") for name in said if name not in read)
        contents.add_attributes("graph", (pair for pair in others if pair != ("name", OUR_GRAPH)))
    contents.add_attributes("nodes", ((name, v or "") for name, v in graph.node_attr.items()))
    contents.add_attributes("nodes", (pair for node in nodes for pair in node.attr.items()))
    looks = [name for name in graph.edge_attr if name.lower() in _LOOKS]
    for edge in graph.edges_iter() if looks else ():
        contents.add_attributes("edges", ((name, edge.attr[name] or "") for name in looks))


def _unlike_their_peers(nodes: list[Any]) -> Iterator[tuple[str, str]]:
    """Each node of a few that have an attribute which the others of their name agree not to."""
    kinds: dict[object, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for name in sorted({name for node in nodes for name in node.attr} - {"known_switch"}):
        for node in nodes:
            value = (node.attr[name] or "").replace(node, "")
            kinds[family(plain_name(node)), name][f"{name}={value}"].append(str(node))
    for values in (each for each in kinds.values() if len(each) == 2):
        (said, few), (_, many) = sorted(values.items(), key=lambda each: len(each[1]))
        yield from ((node, said) for node in few if len(few) < len(many))


def _subgraphs(graph: Any) -> Iterator[Any]:
    waiting = list(graph.subgraphs_iter())
    while waiting:
        yield (subgraph := waiting.pop())
        waiting += subgraph.subgraphs_iter()


def _without_comments_or_keys(found: re.Match[str]) -> str:
    """Graphviz would keep only one of several edges that have the same `key`."""
    return "id=" if found["key"] else found["name"] or " " + "\n" * found[0].count("\n")


def _dot_edges(graph: Any) -> Iterator[Edge]:
    """One that states no speed has the graph's."""
    usual = _speeds(graph)
    _check_subgraphs(graph, usual)
    names = [name for name in graph.edge_attr if name.lower() not in _LOOKS]
    speeds = [name for name in names if role_of(name) == "gbps"]
    if len(names) * graph.number_of_edges() > MOST_CELLS:
        raise refusal(f"its edges have more than {MOST_CELLS:,} attributes")
    for edge in graph.edges_iter():
        (a, b), attributes = map(str, edge), edge.attr
        said = {name: attributes[name] or "" for name in names}
        ports = said.pop("tailport", ""), said.pop("headport", "")
        yield a, ports[0], b, ports[1], said if any(map(said.get, speeds)) else said | usual


def _speeds(graph: Any) -> dict[str, str]:
    said = dict(graph.graph_attr).items()
    return {name: value for name, value in said if value and role_of(name) == "gbps"}


def _check_subgraphs(graph: Any, usual: dict[str, str]) -> None:
    for subgraph in _subgraphs(graph):
        if _speeds(subgraph).items() - usual.items():
            raise refusal(
                f"the subgraph {shown(subgraph.name or '')} has a speed of its own, which may not "
                "be that of its edges. Give it to them, as in `edge [gbps=200]`"
            )


def _most_edges(text: str) -> int:
    """An upper bound on the edges that Graphviz would make. `{a b} -- {c d}` is four."""
    bare = re.sub(r"\[[^\]]*+\]?", " ", re.sub(f"{_STRING}|{_HTML}", "s", text, flags=re.S))
    if not re.search(r",|\}\s*+-[->]|-[->]\s*+(\{|subgraph)", bare, re.I):
        return bare.count("--") + bare.count("->")
    edges = nodes = before = size = 0
    outer: list[tuple[int, int, bool]] = []
    last = ["", ""]
    for token in (each[0] for each in _TOKEN.finditer(bare)):
        if token in ("--", "->"):
            before = size
        elif token == "{":
            is_named = last[0].lower() == "subgraph"
            is_end = is_named or last[1].lower() in ("--", "->", "subgraph")
            outer.append((nodes, before * is_end, is_named))
            before = 0
        elif token == "}" and outer:
            start, before, is_named = outer.pop()
            size = nodes if is_named else nodes - start  # A name may open an earlier one again.
            edges += before * size
        elif (
            token not in ",;}"
            and token[0] != ":"
            and "subgraph" not in (token.lower(), last[1].lower())
        ):
            nodes, size = nodes + 1, size + 1 if last[1] == "," else 1
            before = before if last[1] in ("--", "->", ",") else 0
            edges += before
        last = last if token[0] == ":" else [last[1], token]
    return edges


def _parsed(text: str) -> Any:
    """Graphviz tells what is wrong only on standard error, which a server's user cannot see."""
    from pygraphviz import AGraph, DotError

    with tempfile.TemporaryFile() as complaints:
        usual = os.dup(2)
        os.dup2(complaints.fileno(), 2)
        try:
            return AGraph().from_string(text.replace("\r\n", "\n").replace("\r", "\n"))
        except DotError:
            complaints.seek(0)
            why = complaints.readline(200).decode(errors="replace").removeprefix("Error: ").strip()
            raise refusal(f"it is not valid DOT: {why}") from None
        finally:
            os.dup2(usual, 2)
            os.close(usual)
