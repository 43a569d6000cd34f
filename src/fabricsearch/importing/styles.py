"""What a workbook says beside its cells' values: styles, rules and comments."""

import posixpath
import re
import zipfile
from collections.abc import Callable
from contextlib import suppress
from xml.parsers import expat

from fabricsearch.importing.looks import BOLD, PLAIN, STRUCK, UNDERLINED, Look, together
from fabricsearch.importing.number_formats import has_words, how_shown

_LONGEST_COMMENT = 2000
_LISTS = {"fonts": "font", "fills": "fill", "borders": "border", "dxfs": "dxf"}
_AUTOMATIC = {"index 64", "index 65"}
_BLACK = {"000000", "theme 1", "index 0", "index 8", *_AUTOMATIC}
_WHITE = {"FFFFFF", "theme 0", "index 1", "index 9", *_AUTOMATIC}
_PAGE_CODE = re.compile(r'&(?:"[^"]*"|[0-9]+|K\w{6}|[A-Z])')
_TINY = re.compile(r"[0-5](\.[0-9]*)?")


class Styles:
    """Read from the small parts of a workbook, which the library does not show."""

    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive = archive
        self.looks: dict[str, Look] = {}
        """By its number, each style that has a look."""
        self.number_formats: dict[str, str] = {}
        """And each that shows words."""
        self.strings: dict[str, Look] = {}
        """By its number, each shared string of which some part has a look."""
        self.with_margins: set[str] = set()
        """The parts that are known to have a page's header or footer."""
        self._has_rules = False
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
            elif kind == "sharedStrings":
                self._read_strings(part)

    def comments(self, sheet: str) -> dict[str, str]:
        """A sheet's comments by cell, such as C7."""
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

    def margins(self, sheet: str) -> dict[str, str]:
        """The words of its text boxes, and of its page's header and footer, by what they are in."""
        texts, within = dict[str, str](), ""

        def start(tag: str, _: dict[str, str]) -> None:
            nonlocal within
            if tag == "txBody":
                within = f"text box {len(texts) + 1}"
            elif tag in ("oddHeader", "oddFooter"):
                within = f"the page's {tag[3:].lower()}"
            elif tag == "p" and within:
                add(" ")
            elif tag in ("from", "pos", "evenHeader", "firstHeader", "extLst"):
                within = ""

        def add(text: str) -> None:
            if within:
                texts[within] = (texts.get(within, "") + text)[:_LONGEST_COMMENT]

        part = self.parts.get(sheet, "")
        drawings = [name for kind, name in self._related(part).values() if kind == "drawing"]
        for each in [*drawings, *[part] * (part in self.with_margins)]:
            within = ""
            self._read(each, start, add)
        return {place: _PAGE_CODE.sub(" ", text).strip() for place, text in texts.items()}

    def has_filtered_table(self, part: str) -> bool:
        tags = set()
        for kind, table in self._related(part).values():
            if kind == "table":
                self._read(table, lambda tag, _: tags.add(tag))
        return "filterColumn" in tags

    def rules(self, part: str) -> dict[str, str]:
        """The formulas of a sheet's conditional formats, which are not worked out."""
        texts, is_formula = [""], False

        def start(tag: str, _: dict[str, str]) -> None:
            nonlocal is_formula
            if is_formula := tag == "formula":
                texts.append("")

        def add(text: str) -> None:
            texts[-1] = (texts[-1] + text * is_formula)[:_LONGEST_COMMENT]

        if self._has_rules:
            self._read(part, start, add)
        return {f"conditional format {at}": text for at, text in enumerate(texts) if text}

    def _read_strings(self, part: str) -> None:
        number = -1

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal number
            number += tag == "si"
            if any(look := look_of_tag(tag, attributes)):
                self.strings[str(number)] = together(self.strings.get(str(number), PLAIN), look)

        self._read(part, start)

    def _read_styles(self, part: str) -> None:
        lists: dict[str, list[Look]] = {name: [] for name in _LISTS}
        codes, styles, within = dict[str, str](), list[dict[str, str]](), ""

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal within
            if tag in (*lists, "numFmts", "cellXfs", "cellStyleXfs", "cellStyles", "extLst"):
                within = tag
            elif (within, tag) == ("numFmts", "numFmt"):
                codes[attributes.get("numFmtId", "")] = attributes.get("formatCode", "")
            elif (within, tag) == ("cellXfs", "xf"):
                styles.append(attributes)
            elif _LISTS.get(within) == tag:
                lists[within].append(PLAIN)
            elif lists.get(within) and (within != "borders" or tag == "diagonal"):
                lists[within][-1] = together(lists[within][-1], look_of_tag(tag, attributes))

        self._read(part, start)
        self._has_rules = bool(lists.pop("dxfs"))
        for at, style in enumerate(styles):
            own = (_item(each, style.get(f"{_LISTS[name]}Id", "")) for name, each in lists.items())
            code = codes.get(style.get("numFmtId", ""), "")
            if any(look := together(*own, Look(ink=how_shown(code)))):
                self.looks[str(at)] = look
            if has_words(code):
                self.number_formats[str(at)] = code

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


def look_of_tag(tag: str, attributes: dict[str, str]) -> Look:
    """What an element of a font, a fill or a border adds to a cell's look."""
    is_on = attributes.get("val") not in ("0", "false")
    match tag:
        case "strike" if is_on:
            return Look(gone=STRUCK)
        case "i" if is_on:
            return Look(slant="in italics")
        case "b" if is_on:
            return Look(weight=BOLD)
        case "u" if attributes.get("val") != "none":
            return Look(weight=UNDERLINED)
        case "sz" if _TINY.fullmatch(attributes.get("val", "")):
            return Look(slant="in tiny type")
        case "diagonal" if attributes.get("style", "none") != "none":
            return Look(slant="crossed out")
        case "patternFill" if attributes.get("patternType", "none") not in ("none", "solid"):
            return Look(ground="hatched")
        case "color" if colour := _colour(attributes, _BLACK):
            return Look(ink=f"coloured {colour}")
        case "fgColor" if colour := _colour(attributes, _WHITE):
            return Look(ground=f"on a ground coloured {colour}")
    return PLAIN


def _colour(attributes: dict[str, str], usual: set[str]) -> str:
    """A colour's name, or nothing if it is a `usual` one.

    The other of black and white is not usual, since it hides what is written.
    """
    if rgb := attributes.get("rgb", "")[-6:].upper():
        colour = rgb
    elif "theme" in attributes or "tint" in attributes:
        colour = f"theme {attributes.get('theme', '')[:4]} {attributes.get('tint', '')[:5]}".strip()
    else:
        colour = f"index {attributes.get('indexed', '64')[:4]}"
    return "" if colour in usual else colour


def _item(items: list[Look], number: str) -> Look:
    at = int(number[:9]) if number.isdecimal() else len(items)
    return items[at] if at < len(items) else PLAIN
