"""Turn YAML into plain values that remember their lines.

Scalars stay text, so a switch called `12.80` keeps its name and each field parses its own kind.
"""

import re
from dataclasses import dataclass, field
from typing import Any, Self

from ruamel.yaml import YAML
from ruamel.yaml.composer import Composer, MaxDepthExceededError
from ruamel.yaml.error import MarkedYAMLError
from ruamel.yaml.nodes import MappingNode, Node, ScalarNode, SequenceNode
from ruamel.yaml.reader import ReaderError
from ruamel.yaml.scanner import Scanner, ScannerError

from fabricsearch.campaign.errors import FieldPath, InputError, Problem
from fabricsearch.campaign.fields import THOUSANDS, bits_of_bytes, speed_in_gbps

MAX_BYTES = 256 * 1024
MAX_DEPTH = 16
MAX_VALUES = 10_000

_NUMBER = re.compile(r"\+?[0-9](_?[0-9]){0,20}(\.[0-9]{0,20})?(e[-+]?[0-9]{1,2})?")
_NULL = "tag:yaml.org,2002:null"
_MERGE = "tag:yaml.org,2002:merge"


@dataclass
class Document:
    """The values of a file, with keys in lower case, and the line of each."""

    source: str
    values: object = None
    repeated: list[str] = field(default_factory=list)
    """A message for each key that is given twice."""
    quoted: set[FieldPath] = field(default_factory=set)
    """The values that are in quotes."""
    _lines: dict[FieldPath, int] = field(default_factory=dict)
    _visits: int = 0

    @classmethod
    def parse(cls, data: bytes, source: str) -> Self:
        """Read `data`, or raise InputError if it is not YAML within the limits."""
        document = cls(source)
        root = _compose(data, source)
        document._lines[()] = root.start_mark.line + 1
        document.values = document._value(root, (), depth=0)
        return document

    def line_of(self, path: FieldPath) -> int:
        """The line of a field, or, if it was left out, of the section that it belongs in."""
        path = self._as_written(path)
        while path not in self._lines:
            path = path[:-1]
        return self._lines[path]

    def message(self, problem: Problem, line: int | None = None) -> str:
        """The problem with its file, line and field."""
        name = "".join(
            f"[{part}]" if isinstance(part, int) else f".{repr(part[:60])[1:-1]}"
            for part in self._as_written(problem.path)
        )
        where = f"{self.source}:{line or self.line_of(problem.path)}"
        return ": ".join(filter(None, [where, name.removeprefix("."), problem.text]))

    def _as_written(self, path: FieldPath) -> FieldPath:
        """A list under `parallel` is read as its first layout and `other_layouts`."""
        listed = (*path[:2], "parallel")
        if (*listed, 0) in self._lines and path[2:3] == ("parallel",) and path[3:]:
            return *listed, 0, *path[3:]
        if path[2:3] == ("other_layouts",) and path[:3] not in self._lines:
            return *listed, *(int(place) + 1 for place in path[3:4]), *path[4:]
        return path

    def _value(self, node: Node, path: FieldPath, depth: int) -> object:
        self._visits += 1
        if self._visits > MAX_VALUES or depth > MAX_DEPTH:
            raise InputError(
                f"{self.source}:{node.start_mark.line + 1}: with its aliases written out, the file "
                f"passes the limit of {MAX_VALUES:,} values or {MAX_DEPTH} levels of nesting"
            )
        if isinstance(node, MappingNode):
            return self._mapping(node, path, depth)
        if isinstance(node, SequenceNode):
            for index, item in enumerate(node.value):
                self._lines[*path, index] = item.start_mark.line + 1
            return [self._value(item, (*path, i), depth + 1) for i, item in enumerate(node.value)]
        if isinstance(node, ScalarNode) and node.style:
            self.quoted.add(path)
        return None if node.tag == _NULL else _with_pairs_joined(node.value.strip())

    def _mapping(self, node: MappingNode, path: FieldPath, depth: int) -> dict[str, object]:
        values: dict[str, object] = {}
        for key, value in node.value:
            if key.tag == _MERGE:
                for base in reversed(value.value) if isinstance(value, SequenceNode) else [value]:
                    merged = self._value(base, path, depth + 1)
                    values |= merged if isinstance(merged, dict) else {"<<": merged}
        own_lines: dict[str, int] = {}
        for key, value in node.value:
            if key.tag == _MERGE:
                continue
            name, line = _key_name(key), key.start_mark.line + 1
            if name in own_lines:
                text = f"repeated key, already given on line {own_lines[name]}; keep one of them"
                self.repeated.append(self.message(Problem((*path, name), text), line))
                continue
            own_lines[name] = self._lines[*path, name] = line
            own = self._value(value, (*path, name), depth + 1)
            values[name] = values.get(name) if own is None else own  # Blank is as if left out.
        return values


def _with_pairs_joined(text: str) -> str:
    """JSON escapes an emoji as two UTF-16 halves, which a YAML parser leaves apart."""
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "surrogatepass")


def _key_name(key: Node) -> str:
    """One spelling for each key, so that `400` beside `400G` counts as a repeat."""
    if not isinstance(key, ScalarNode):
        return "(a list or section used as a key)"
    text = key.value.strip(" ")
    if bits_of_bytes(text):
        return str(text)
    name = speed_in_gbps(text.lower())
    if isinstance(name, str) and _NUMBER.fullmatch(name) and not THOUSANDS.fullmatch(name):
        name = float(name) or name
    return str(name).removesuffix(".0")


class _TooManyValues(Exception):
    pass


class _BoundedComposer(Composer):
    """Stops at the limit, so that a dense file is refused before all of it has been parsed."""

    nodes = 0

    def compose_node(self, parent: Any, index: Any) -> Any:
        self.nodes += 1
        if self.nodes > MAX_VALUES:
            raise _TooManyValues
        return super().compose_node(parent, index)


class _CheckedScanner(Scanner):
    """Gives a line to two mistakes that the library leaves to an assertion and to `chr`."""

    def scan_yaml_directive_value(self, start_mark: Any) -> Any:
        version = super().scan_yaml_directive_value(start_mark)
        if version not in ((1, 1), (1, 2)):
            raise ScannerError(problem="only YAML 1.1 and 1.2 are read", problem_mark=start_mark)
        return version

    def scan_flow_scalar_non_spaces(self, double: Any, start_mark: Any) -> Any:
        try:
            return super().scan_flow_scalar_non_spaces(double, start_mark)
        except (ValueError, OverflowError):
            problem = "in double quotes, \\U and eight digits must be a character's code"
            raise ScannerError(problem=problem, problem_mark=start_mark) from None


def _compose(data: bytes, source: str) -> Node:
    if len(data) > MAX_BYTES:
        raise InputError(f"{source}: a campaign file may hold at most {MAX_BYTES // 1024} KiB")
    yaml = YAML(typ="safe", pure=True)
    yaml.Composer = _BoundedComposer
    yaml.max_depth = MAX_DEPTH
    yaml.Scanner = _CheckedScanner
    try:
        root: Node | None = yaml.compose(data)
    except _TooManyValues:
        raise InputError(f"{source}: the file holds more than {MAX_VALUES:,} values") from None
    except MaxDepthExceededError as error:
        line = error.problem_mark.line + 1
        raise InputError(f"{source}:{line}: nested deeper than {MAX_DEPTH} levels") from None
    except MarkedYAMLError as error:
        raise InputError(_syntax_message(error, data, source)) from None
    except ReaderError as error:
        line = data.count(b"\n", 0, error.position) + 1
        raise InputError(
            f"{source}:{line}: this is not plain UTF-8 text ({error.reason}); save it as UTF-8"
        ) from None
    if root is None:
        raise InputError(f"{source}:1: the file is empty; `fabricsearch init` writes an example")
    return root


def _syntax_message(error: MarkedYAMLError, data: bytes, source: str) -> str:
    text = f"{source}:{error.problem_mark.line + 1}: not valid YAML: "
    if error.context and error.context_mark:
        text += f"{error.context} (line {error.context_mark.line + 1}), "
    advice = "check the indentation, and put quotes around text that holds : # [ ] { } or a comma"
    if "\\t" in error.problem:
        advice = "use spaces, not tabs"
    elif "\N{NO-BREAK SPACE}".encode() in data:
        advice = "replace the file's non-breaking spaces with ordinary ones"
    return f"{text}{error.problem}; {advice}"
