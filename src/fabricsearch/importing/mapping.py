"""What a user says of a file that has more than one reading."""

import fnmatch
import re
from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct, ValidationError, convert

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.cable_list import NOTHING, plain_name, plain_port
from fabricsearch.fabric.cable_rows import as_yaml, refusal
from fabricsearch.fabric.cable_speeds import gbps_of
from fabricsearch.fabric.errors import Unbuildable

_MOST_PATTERNS = 1000
_FLAGS = ("uncabled_gpus", "skip_remarks")


class Mapping(Struct, frozen=True, forbid_unknown_fields=True):
    """Each field settles one question. In a device's name, `*` stands for any text."""

    sheets: tuple[str, ...] = ()
    """The workbook's sheets to read."""
    columns: Annotated[tuple[str, ...], Meta(max_length=5)] = ()
    """The headers of a device, its port, the other device, its port, and perhaps the speed."""
    quantity: tuple[str, ...] = ()
    """The headers under which a row has its number of links."""
    skip_columns: tuple[str, ...] = ()
    """Columns that say nothing about the wiring."""
    skip_rows: tuple[str, ...] = ()
    """Rows that are left out, as in `Status=Removed` or `line=7`."""
    skip_remarks: bool = False
    """Titles, footnotes and comments give no row's quantity or speed."""
    ignore: tuple[str, ...] = ()
    """Devices, or `device:port`, whose cables are left out."""
    hosts: tuple[str, ...] = ()
    """In rank order, with `none` for a tray that is missing."""
    nics: tuple[str | tuple[str, ...], ...] = ()
    """For each GPU of a host its port, its ports, or `none`. Other ports are left out."""
    gbps: tuple[str, ...] = ()
    """Where the file has no speed: that of GPUs' links, then of each tier's. The last repeats."""
    switches: tuple[str, ...] = ()
    """Devices that are switches, and whose cables are meant, however odd."""
    uncabled_gpus: bool = False
    """GPUs with no cable, or with fewer than the others, are meant."""

    def skips(self, column: str) -> bool:
        return column in map(plain_name, self.skip_columns)

    def gpu_ports(self) -> list[list[str]]:
        """`nics` in their plain spelling, with a list for every GPU."""
        lists = ([entry] if isinstance(entry, str) else entry for entry in self.nics)
        return [[port for port in map(plain_port, each) if port != NOTHING] for each in lists]


def read_mapping(text: str) -> Mapping:
    """The mapping in some YAML. A single value stands for a list of one."""
    if not text.strip():
        return Mapping()
    document = Document.parse(text.encode(errors="replace"), "mapping")
    if document.repeated:
        raise InputError(*document.repeated)
    if isinstance(values := document.values, dict):
        values = {
            key: [value] if isinstance(value, str) and key not in _FLAGS else value
            for key, value in values.items()
            if value is not None
        }
    try:
        mapping = convert(values, Mapping, strict=False)
        for speed in mapping.gbps:
            gbps_of(speed)
    except (ValidationError, ValueError) as error:
        keys = ", ".join(Mapping.__struct_fields__)
        raise InputError(f"mapping: {error}. Its keys are {keys}.") from None
    if 0 < len(mapping.columns) < 4 or not all(mapping.columns):
        raise InputError("mapping: columns must name a device, its port, the other and its port")
    if not all("=" in entry for entry in mapping.skip_rows):
        raise InputError("mapping: skip_rows takes a column and a value, as in Status=Removed")
    named = (*mapping.hosts, *mapping.ignore, *mapping.switches)
    if sum("*" in name for name in named) > _MOST_PATTERNS:
        raise InputError(f"mapping: it has more than {_MOST_PATTERNS:,} names with a *")
    return mapping


def pattern_of(names: Iterable[str]) -> re.Pattern[str]:
    """What matches any of the names, in their plain spelling."""
    each = (fnmatch.translate(re.sub(r"[\[?]", r"[\g<0>]", plain_name(name))) for name in names)
    return re.compile("|".join(each) or "(?!)")


def question(problem: str, key: str, example: Iterable[object] | bool) -> Unbuildable:
    """A refusal that shows the line of a mapping that would settle it."""
    return refusal(
        f"{problem}. Say so in a mapping, with a line such as\n  {mapping_line(key, example)}\n"
        "The mapping of vendor.xlsx is the file vendor.mapping.yaml beside it, and so for any "
        "name. The pages and the API have a field for it."
    )


def mapping_line(key: str, values: Iterable[object] | bool) -> str:
    return f"{key}: {'true' if values is True else as_yaml(values)}"
