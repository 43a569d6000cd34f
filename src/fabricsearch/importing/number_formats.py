"""The words that a number format shows beside a cell's value, as in `"2 x "0"G"` or `"leaf"00`."""

import re
from functools import lru_cache
from operator import eq, ge, gt, le, lt, ne
from typing import NamedTuple

_TOKEN = re.compile(
    r'"(?P<quoted>[^"]*)"?|\\(?P<escaped>.)|\[(?P<bracket>[^\]]*)\]?|[_*].|'
    r"(?P<digits>[0#?](?:[0#?.,]|e[-+])*|general|@)|(?P<end>;)|(?P<bare>.)",
    re.I | re.S,
)
_CONDITION = re.compile(r"(<>|[<>]=?|=) *(-?[0-9]+(?:\.[0-9]+)?)")
_COMPARISONS = {"=": eq, "<>": ne, "<": lt, "<=": le, ">": gt, ">=": ge}
_COLOUR = re.compile(r"red|white|green|blue|cyan|magenta|yellow|color ?[0-9]+", re.I)
_LONGEST = 255


class Formatted(str):
    """What a cell shows, where its format has words."""

    value: str
    words: str


class _Section(NamedTuple):
    """`pieces` are words and patterns of digits in turn, with words at both ends."""

    pieces: list[str]
    conditions: list[tuple[str, float]]
    colours: list[str]


def has_words(code: str) -> bool:
    """Whether a format may show more than its number's sign and separators."""
    return any(re.search(r"[\w\xd7]", "".join(each.pieces[::2])) for each in _sections(code))


def how_shown(code: str) -> str:
    """In words, what a format with none does to text and to positive numbers; or nothing."""
    sections = _sections(code)
    for each in filter(None, (_section_for(value, sections) for value in ("text", 1))):
        signs = "".join(each.pieces[::2])
        if code and not each.pieces[1:] and not has_words(code):
            return "invisible"
        if set(signs) & set("([") or each.colours:
            return f"coloured {each.colours[0]}" if each.colours else "in brackets"
    return ""


def formatted(text: str, value: object, code: str) -> str:
    """A cell as it is shown. `text` is that of its `value`."""
    if not (text and (section := _section_for(value, _sections(code)))):
        return text
    pieces = [*section.pieces]
    if not (words := "".join(pieces[::2]).strip()):
        return text
    pieces[1::2] = _filled(pieces[1::2], text, value)
    cell = Formatted("".join(pieces))
    cell.value, cell.words = text, words
    return cell


@lru_cache(maxsize=2**10)
def _sections(code: str) -> list[_Section]:
    sections = [_Section([""], [], [])]
    for token in _TOKEN.finditer(code[:_LONGEST]):
        pieces, conditions, colours = sections[-1]
        if token["end"]:
            sections.append(_Section([""], [], []))
        elif token["digits"]:
            pieces += [token["digits"], ""]
        elif condition := _CONDITION.fullmatch(token["bracket"] or ""):
            conditions.append((condition[1], float(condition[2])))
        elif _COLOUR.fullmatch(token["bracket"] or ""):
            colours.append(token["bracket"].lower())
        else:
            pieces[-1] += token["quoted"] or token["escaped"] or token["bare"] or ""
    return sections


def _section_for(value: object, sections: list[_Section]) -> _Section | None:
    """The section of a number format that applies to a value.

    Sections are for positive numbers, negative ones, zero and text, unless they have conditions.
    """
    if isinstance(value, str):
        return sections[-1] if len(sections) > 3 or "@" in sections[-1].pieces[1::2] else None
    if type(value) not in (int, float) or not isinstance(value, int | float):
        return None
    if any(each.conditions for each in sections):
        for each in sections:
            if all(_COMPARISONS[sign](value, bound) for sign, bound in each.conditions):
                return each
        return None
    at = 0 if value > 0 else 1 if value < 0 else 2
    return sections[at if at < len(sections) else 0]


def _filled(patterns: list[str], text: str, value: object) -> list[str]:
    """Fill a number format's digit patterns from a value.

    No digit is rounded away. Each comma that ends the last pattern divides by a thousand.
    """
    if not patterns or not isinstance(value, int | float):
        return [text] * len(patterns)
    if commas := len(patterns[-1]) - len(patterns[-1].rstrip(",")):
        text = str(value / 1000 ** min(commas, 4)).removesuffix(".0")
    filled = []
    for at, pattern in reversed([*enumerate(patterns)]):
        whole = pattern.partition(".")[0].replace(",", "")
        own, text = (text[-len(whole) :], text[: -len(whole)]) if at else (text, "")
        filled.append(own.zfill(whole.count("0")))
    return filled[::-1]
