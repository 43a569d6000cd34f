"""Text that is not read is asked about if it names one of the file's devices, and else listed."""

from collections.abc import Iterable
from functools import cache

from fabricsearch.fabric.cable_list import GPU, some
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.importing.mapping import pattern_of, quotation
from fabricsearch.importing.names import groups, parts_of, without_domain
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.tables import Cable, Contents, Remark

_MOST_QUOTED = 20
_LONGEST_TEXT = 2000
_IF_A_TABLE = "A second table needs a blank column before it, and its `columns`."
_IF_QUOTED = "The cell has several lines, so stray quotation marks may have swallowed a row."


class _Devices:
    """Finds their names in a text, however they are punctuated: `Spine 4` is spine04."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = {
            parts: name
            for name in sorted(names)
            if (parts := parts_of(without_domain(name)[:200]))[1:] or not name.isdigit()
        }
        self._lengths = sorted({len(parts) for parts in self._names} - {0})
        self.named_in = cache(self._named_in)

    def _named_in(self, text: str) -> list[str]:
        parts = parts_of(text[:_LONGEST_TEXT])
        runs = (parts[at : at + size] for at in range(len(parts)) for size in self._lengths)
        return list(dict.fromkeys(self._names[run] for run in runs if run in self._names))


def ask_about_remarks(contents: Contents, cables: list[Cable], reading: Reading) -> None:
    """Notes, unread sheets and columns, and devices that are declared but have no cable."""
    names, mapping = reading.devices(cables), reading.mapping
    devices = _Devices(names)
    asked = []
    for remarks in groups(contents.remarks, lambda remark: remark.sheet):
        if sheet := remarks[0].sheet:
            reading.unread.append(f"the sheet {shown(sheet)}")
        else:
            reading.unread += [f"{each.place} ({shown(each.text)})" for each in remarks]
        naming = [each for each in remarks if devices.named_in(each.text)]
        if naming and sheet and not mapping.sheets:
            reading.ask(
                f"The sheet {shown(sheet)} is not read, since it is hidden or has no known header, "
                f"but {naming[0].place} names {shown(devices.named_in(naming[0].text)[0])}. Are "
                "these all the sheets with cables? To read it, add it, and its `columns`.",
                "sheets",
                list(dict.fromkeys(table.sheet for table in contents.tables)),
            )
        elif not sheet:
            asked = naming
    ask_about_notes(
        "A note names a device: {}. Does it change nothing? If it takes a device out, also add "
        "that to `ignore`.",
        asked,
        reading,
    )
    _ask_about_columns(cables, _Devices(n for n in names if not GPU.fullmatch(n)), reading)
    _ask_about_nodes(contents, reading)
    reading.unread += [f"{shown(name)} of the {owner}" for owner, name in contents.attributes]


def ask_about_notes(question: str, remarks: list[Remark], reading: Reading) -> None:
    """Those that the mapping has not dismissed are quoted in the place of the question's `{}`."""
    if (dismissed := reading.mapping.skip_remarks) is True:
        return
    if asked := [each for each in remarks if quotation(each.text) not in (dismissed or ())]:
        listed = [f"{each.place} says {quotation(each.text)!r}" for each in asked]
        texts = [quotation(each.text) for each in asked]
        are_few = len(texts) <= _MOST_QUOTED and reading.proposed.skip_remarks is not True
        answer = list(dict.fromkeys(texts)) if are_few else True
        reading.ask(question.format(some(listed, "; ")), "skip_remarks", answer)


def _ask_about_columns(cables: list[Cable], devices: _Devices, reading: Reading) -> None:
    """A cell that names another device than its row's may be a second table's, or a note."""
    for rows in groups(cables, lambda cable: cable.table):
        header = rows[0].table.header
        for column in header.having("unread", "label", "bookkeeping", "skipped"):
            if not (filled := [cable for cable in rows if cable.row.cell(column)]):
                continue
            reading.unread.append(f"the column {shown(title := header.name(column))}")
            for cable in filled if header.roles[column] == "unread" else ():
                named = devices.named_in(cell := cable.row.cells[column])
                own = named and devices.named_in(f"{cable.a} | {cable.b}")
                if others := [name for name in named if name not in own]:
                    advice = _IF_QUOTED if "\n" in cell else _IF_A_TABLE
                    reading.ask(
                        f"The column {shown(title)} is not read, but on line {cable.line} it has "
                        f"{shown(cell)}, which names {shown(others[0])}. Does it say nothing about "
                        f"the wiring? {advice}",
                        "skip_columns",
                        [title],
                    )
                    break


def _ask_about_nodes(contents: Contents, reading: Reading) -> None:
    is_ignored = pattern_of(reading.proposed.ignore).match
    lines = (line for table in contents.tables for line in table.lines if contents.nodes)
    cabled = {reading.name(end) for line in lines for end in line.cells[:3:2]}
    if bare := [n for n in map(reading.name, contents.nodes) if not (n in cabled or is_ignored(n))]:
        listed = some([*map(shown, bare)])
        text = f"The file lists {listed}, with no cable. Is that meant, and no row lost?"
        reading.ask(text, "ignore", bare)
