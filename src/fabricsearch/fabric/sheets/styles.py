"""What a workbook says beside its cells' values: styles and comments."""

import posixpath
import zipfile
from collections.abc import Callable
from contextlib import suppress
from xml.parsers import expat

from fabricsearch.fabric.sheets.looks import STRUCK

_LONGEST_COMMENT = 2000


class Styles:
    """Read from the small parts of a workbook, which the library does not show."""

    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive = archive
        self.looks: dict[str, str] = {}
        """By its number, each style that strikes out or has a colour."""
        self.parts: dict[str, str] = {}
        """For each sheet's name, its part of the archive."""
        related = self._related("xl/workbook.xml")

        def sheet(tag: str, attributes: dict[str, str]) -> None:
            link = next((value for key, value in attributes.items() if key.endswith(":id")), "")
            if tag == "sheet" and link in related:
                self.parts[attributes.get("name", "")] = related[link][1]

        self._read("xl/workbook.xml", sheet)
        for kind, part in related.values():
            if kind == "styles":
                self._read_styles(part)

    def comments(self, sheet: str) -> dict[str, str]:
        """By their cells, such as C7."""
        texts, cell = dict[str, str](), ""

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal cell
            cell = attributes.get("ref", "")[:20] if tag == "comment" else cell

        def add(text: str) -> None:
            if cell:
                texts[cell] = (texts.get(cell, "") + text)[:_LONGEST_COMMENT]

        for kind, part in self._related(self.parts.get(sheet, "")).values():
            if kind == "comments":
                self._read(part, start, add)
        return texts

    def has_filtered_table(self, part: str) -> bool:
        tags = set()
        for kind, table in self._related(part).values():
            if kind == "table":
                self._read(table, lambda tag, _: tags.add(tag))
        return "filterColumn" in tags

    def _read_styles(self, part: str) -> None:
        lists: dict[str, list[str]] = {"fonts": [], "fills": [], "cellXfs": []}
        within = ""

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal within
            if tag in (*lists, "borders", "cellStyleXfs", "cellStyles", "dxfs", "extLst"):
                within = tag
            elif (within, tag) in (("fonts", "font"), ("fills", "fill")):
                lists[within].append("")
            elif within in ("fonts", "fills") and lists[within]:
                if tag == "strike" and attributes.get("val") not in ("0", "false"):
                    lists[within][-1] = STRUCK
                elif tag in ("color", "fgColor") and lists[within][-1] != STRUCK:
                    lists[within][-1] = _colour(attributes)
            elif (within, tag) == ("cellXfs", "xf"):
                font = _item(lists["fonts"], attributes.get("fontId", ""))
                fill = _item(lists["fills"], attributes.get("fillId", ""))
                colours = " on ".join(filter(None, (font, fill)))
                lists[within].append(font if font == STRUCK else colours and f"coloured {colours}")

        self._read(part, start)
        self.looks = {str(at): look for at, look in enumerate(lists["cellXfs"]) if look}

    def _related(self, part: str) -> dict[str, tuple[str, str]]:
        """For each of a part's links, the kind and the name of the part that it leads to."""
        (folder, name), found = posixpath.split(part), {}

        def start(tag: str, attributes: dict[str, str]) -> None:
            target = posixpath.normpath(posixpath.join(folder, attributes.get("Target", "")))
            kind = attributes.get("Type", "").rpartition("/")[2]
            found[attributes.get("Id", "")] = kind, target.lstrip("/")

        self._read(f"{folder}/_rels/{name}.rels", start)
        return found

    def _read(
        self,
        part: str,
        start: Callable[[str, dict[str, str]], None],
        text: Callable[[str], None] | None = None,
    ) -> None:
        """A part that is missing or damaged is the library's to complain of."""
        parser = expat.ParserCreate()
        parser.StartElementHandler = lambda tag, given: start(tag.rpartition(":")[2], given)
        parser.CharacterDataHandler = text
        with suppress(KeyError, expat.ExpatError), self._archive.open(part) as file:
            parser.ParseFile(file)


def _colour(attributes: dict[str, str]) -> str:
    """Black and white are no colours."""
    if rgb := attributes.get("rgb", "")[-6:].upper():
        return "" if rgb in ("000000", "FFFFFF") else rgb
    if attributes.get("theme", "1") not in ("0", "1") or "tint" in attributes:
        return f"theme {attributes.get('theme', '')[:4]}"
    index = attributes.get("indexed", "8")[:4]
    return "" if index in ("0", "1", "8", "9", "64", "65") else f"index {index}"


def _item(items: list[str], number: str) -> str:
    at = int(number[:9]) if number.isdecimal() else len(items)
    return items[at] if at < len(items) else ""
