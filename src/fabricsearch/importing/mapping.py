"""A mapping: what a user has confirmed about a file."""

import fnmatch
import re
from collections.abc import Iterable
from typing import Any, Literal

import msgspec
from msgspec import Struct, ValidationError

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.harmless import printable
from fabricsearch.fabric.cable_list import NOTHING, plain_name, plain_port
from fabricsearch.fabric.cable_speeds import gbps_of

_MOST_PATTERNS = 1000
LONGEST_QUOTE = 120
_SINGLE = ("file", "confirmed", "uncabled_gpus", "links_per_row")
_GROWING = ("quantity", "labels", "skip_columns", "skip_remarks", "ignore", "switches")
"""An answer adds to these lists, and replaces any other."""
_PLAIN_WORD = re.compile(r"[A-Za-z0-9][\w./*=-]*", re.ASCII)


class Counts(Struct, frozen=True, forbid_unknown_fields=True):
    """From the quote: a total, or a number for each tier from the GPUs up."""

    switches: int | tuple[int, ...] | None = None
    links: int | tuple[int, ...] | None = None


class Columns(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The titles in one table's header. A title that is given twice means two columns."""

    a: str
    b: str
    a_port: str | tuple[str, ...] = ()
    """Several are joined, as a slot and a port are."""
    b_port: str | tuple[str, ...] = ()
    gbps: str | tuple[str, ...] = ()
    gpu: str | tuple[str, ...] = ()
    rank: str | tuple[str, ...] = ()

    def titles(self, role: str) -> tuple[str, ...]:
        value = getattr(self, role)
        return (value,) if isinstance(value, str) else value


class OtherNics(Struct, frozen=True, forbid_unknown_fields=True):
    """`nics` for some hosts, whose ports have other names than the rest's."""

    hosts: tuple[str, ...]
    nics: tuple[str | tuple[str, ...], ...]


class Mapping(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Each field answers one kind of question. In a device's name, `*` stands for any text."""

    file: str = ""
    """The digest of the file that it was written for."""
    confirmed: bool = True
    expect: Counts = Counts()
    sheets: tuple[str, ...] = ()
    """The workbook's sheets to read."""
    columns: tuple[str | Columns, ...] = ()
    """Every table's header. Or, as titles alone: a device, its port, the other, its port, speed."""
    quantity: tuple[str, ...] = ()
    """The titles under which a row has its number of links."""
    links_per_row: int | None = None
    """Of rows between switches that have neither ports nor a quantity."""
    rows: dict[str, Literal["keep", "skip"]] = {}
    """For rows that are set apart, as by `Status=Removed`, whether they are cables."""
    skip_rows: tuple[str, ...] = ()
    """Short for `skip` under `rows`."""
    labels: tuple[str, ...] = ()
    """Columns that tell cables apart. `import` writes them unasked, so they dismiss no doubt."""
    skip_columns: tuple[str, ...] = ()
    """Columns that say nothing about the wiring."""
    skip_remarks: bool | tuple[str, ...] = ()
    """The notes, or all of them, that change nothing."""
    ignore: tuple[str, ...] = ()
    """Devices, or `device:port`, whose cables are left out."""
    switches: tuple[str, ...] = ()
    """Devices that are switches, and whose cables are meant, however odd."""
    hosts: tuple[str, ...] = ()
    """In rank order, with `none` for a tray that is missing."""
    nics: tuple[str | tuple[str, ...], ...] = ()
    """For each GPU of a host its port, its ports, or `none`. Other ports are left out."""
    other_nics: tuple[OtherNics, ...] = ()
    gbps: tuple[str, ...] = ()
    """Where the file has no speed: that of GPUs' links, then of each tier's. The last repeats."""
    uncabled_gpus: bool = False
    """GPUs with no cable, or with fewer than the others, are meant."""

    @property
    def is_complete(self) -> bool:
        """Whether it names every table's columns, so that no hint gives one its role."""
        return bool(self.columns) and isinstance(self.columns[0], Columns)

    @property
    def needs_hints(self) -> bool:
        """Whether the user has yet to confirm a complete reading of this very file."""
        return not (self.is_complete and self.confirmed) or isinstance(self, Revised)

    @property
    def needs_hints_of_speeds(self) -> bool:
        return self.needs_hints or isinstance(self, Outdated)

    def skips(self, column: str) -> bool:
        return plain_name(column) in map(plain_name, self.skip_columns)

    def choices(self) -> dict[str, str]:
        """`keep` or `skip`, by `selector`."""
        given = self.rows | dict.fromkeys(self.skip_rows, "skip")
        return {selector(*each.split("=", 1)).casefold(): how for each, how in given.items()}

    def gpu_ports(self) -> list[list[str]]:
        """`nics` in their plain spelling, with a list for every GPU."""
        lists = ([entry] if isinstance(entry, str) else entry for entry in self.nics)
        return [[port for port in map(plain_port, each) if port != NOTHING] for each in lists]

    def answered(self, key: str, answer: Any) -> "Mapping":
        """A copy of this mapping with one more answer."""
        if key == "rows":
            answer = self.rows | answer
        elif isinstance(answer, list):
            earlier = (getattr(self, key) or ()) if key in _GROWING else ()
            answer = (*earlier, *(each for each in answer if each not in earlier))
        return msgspec.structs.replace(self, **{key: answer})


class Revised(Mapping, frozen=True):
    """One that was written for an earlier revision, and so has not seen all of this file."""


class Outdated(Mapping, frozen=True):
    """One that 0.6.0 wrote for this file, when fewer signs of a lower speed were asked about."""


def read_mapping(text: str) -> Mapping:
    """The mapping in some YAML. A single value stands for a list of one."""
    if not text.strip():
        return Mapping()
    document = Document.parse(text.encode(errors="replace"), "mapping")
    if document.repeated:
        raise InputError(*document.repeated)
    if isinstance(values := document.values, dict):
        values = {key: _listed(key, value) for key, value in values.items() if value is not None}
    try:
        mapping = msgspec.convert(values, Mapping, strict=False)
        for speed in mapping.gbps:
            gbps_of(speed)
    except (ValidationError, ValueError) as error:
        keys = ", ".join(Mapping.__struct_fields__)
        raise InputError(f"mapping: {error}. Its keys are {keys}.") from None
    if problem := _problem(mapping):
        raise InputError(f"mapping: {problem}")
    return mapping


def _listed(key: str, value: object) -> object:
    if key in ("columns", "other_nics") and isinstance(value, dict):
        return [value]
    if not isinstance(value, str) or key in _SINGLE:
        return value
    return value if key == "skip_remarks" and value.lower() in ("true", "false") else [value]


def _problem(mapping: Mapping) -> str:
    titles = [each for each in mapping.columns if isinstance(each, str)]
    if titles and not (len(titles) == len(mapping.columns) in (4, 5) and all(titles)):
        return "columns must name a device, its port, the other and its port"
    if not all("=" in entry for entry in (*mapping.skip_rows, *mapping.rows)):
        return "rows and skip_rows take a column and a value, as in Status=Removed"
    if (mapping.expect.switches is None) != (mapping.expect.links is None):
        return "expect needs both the quote's switches and its links"
    if mapping.links_per_row is not None and mapping.links_per_row < 1:
        return "links_per_row must be at least 1"
    named = (*mapping.hosts, *mapping.ignore, *mapping.switches)
    if sum("*" in name for name in named) > _MOST_PATTERNS:
        return f"it has more than {_MOST_PATTERNS:,} names with a *"
    return ""


def selector(title: str, value: str) -> str:
    """What a mapping calls the rows that have a value under a title."""
    return f"{quotation(title).replace('=', ' ')}={quotation(value)}"


def quotation(text: str) -> str:
    """The start of a text, as a mapping holds it."""
    return printable(" ".join(text.split()))[:LONGEST_QUOTE].rstrip()


def pattern_of(names: Iterable[str]) -> re.Pattern[str]:
    """What matches any of the names, in their plain spelling."""
    each = (fnmatch.translate(re.sub(r"[\[?]", r"[\g<0>]", plain_name(name))) for name in names)
    return re.compile("|".join(each) or "(?!)")


def as_yaml(value: object) -> str:
    """A mapping's value on one line."""
    value = msgspec.to_builtins(value)
    if isinstance(value, dict):
        return "{" + ", ".join(f"{as_yaml(k)}: {as_yaml(v)}" for k, v in value.items()) + "}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(as_yaml, value))}]"
    if not isinstance(value, str):
        return msgspec.json.encode(value).decode()
    if _PLAIN_WORD.fullmatch(value) and value.lower() != "null":
        return value
    if printable(value) == value:
        return "'" + value.replace("'", "''") + "'"
    return '"' + printable(value.replace("\\", "\\\\")).replace('"', '\\"') + '"'
