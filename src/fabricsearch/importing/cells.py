"""See that each cell of a cable's ends names one device or one physical port."""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, lru_cache

from fabricsearch.fabric.cable_list import MAX_CABLE_LIST_LINKS, plain_name, plain_port, quantity_of
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.names import without_domain
from fabricsearch.importing.tables import Cable

DATE_MARK = "#DATE!"

_FAILED = re.compile(r"#[¡¿]?[^\W\d_]+(/0)?[!?]|#N/?[A-Z]|Err:[0-9]+|#{2,}|#Error")
_MONTHS = (
    "jan|feb|m[aä]r|apr|ma[yi]|jun|jul|aug|sep|o[ck]t|nov|de[cz]|ene|f[eé]v|a[bv]r|juin|ao[uû]"
)
_DATE = re.compile(
    rf"[0-9]{{1,2}}[-. /]+({_MONTHS})[a-z]*\.?([-. /][0-9]{{2,4}})?|({_MONTHS})[a-z]*[-. /]+[0-9]+"
    r"|((19|20)[0-9]{2}[-/.][0-9]{1,2}[-/.][0-9]{1,2}|[0-9]{1,2}[-/.][0-9]{1,2}[-/.](19|20)[0-9]{2})"
    r"([ t].*)?|[0-9]+月[0-9]+日|[0-9]{1,2}:[0-9]{2}:00( [ap]m)?|(3[7-9]|4[0-9])[0-9]{3}",
    re.I,
)
_PARTS = re.compile(r"([0-9]{1,9})")
_TO = r"\s*(?:[-\u2010-\u2015\u2212~…]|\.{2,3}|to|thru|through|bis)\s*"
_RANGE = re.compile(rf"(.*?)(?<![0-9])([0-9]{{1,9}}){_TO}(?:\1)?([0-9]{{1,9}})", re.I)
_BRACKETS = re.compile(r"(.*)[\[{(]([0-9][-\u20130-9,.: ]*)[\]})](.*)")
_AND = re.compile(r"\s*(?:[,;&+|\n、]|\band\b)\s*|(?<=[0-9])(?:\s+|/(?=[^\W\d_]))", re.I)
_LONGEST, _MOST_PORTS = 2000, 4096


class Merged(str):
    """A value that a cell has only because it is merged with the one above."""


def with_one_spelling(cables: list[Cable], notes: list[str]) -> list[Cable]:
    """A device that is written with and without its domain, as LLDP does, keeps the short name."""
    cells = {device for cable in cables for device in (cable.a, cable.b)}
    short = {plain_name(cell): cell for cell in sorted(cells)}
    long = defaultdict(set)
    for name in short:
        if name.count(".") > 1 and (stem := without_domain(name)) != name and stem in short:
            long[stem].add(name)
    stems = {name: stem for stem, (name, *others) in long.items() if not others}
    if not stems:
        return cables
    notes.append(
        f"{len(stems):,} devices, such as {shown(min(stems))}, also appear with no domain."
    )
    same = {cell: short[stems[name]] for cell in cells if (name := plain_name(cell)) in stems}
    return [
        each._replace(a=same.get(each.a, each.a), b=same.get(each.b, each.b)) for each in cables
    ]


def check_values(cables: list[Cable]) -> None:
    """Refuse a cell whose text is lost: to a formula that failed, or by becoming a date."""
    failed, is_date = cache(_FAILED.fullmatch), cache(_DATE.fullmatch)
    for cable in cables:
        for at, cell in enumerate(cable[:5]):
            cause = "its formula fails" if failed(cell) else ""
            if cell == DATE_MARK or (at in (1, 3) and is_date(cell[:100])):
                cause = "the spreadsheet made it a date"
            if cause:
                raise refusal(
                    f"line {cable.line}: a cell is {shown(cell)}, since {cause}; type it as text"
                )


def single_ports(cables: list[Cable]) -> Iterator[Cable]:
    """A row whose ports are a range or a list, as one cable for each."""
    cells = {port for cable in cables for port in (cable.a_port, cable.b_port)}
    spans = [span for cell in cells if (span := _RANGE.fullmatch(cell[:_LONGEST]))]
    # Beside `3-4` as a lane of a split port there is `3-1`.
    split = {span[1] + span[2] for span in spans if int(span[3]) <= int(span[2])}
    # And `0-1` is a lane only beside such.
    split |= {span[1] + span[2] for span in spans if span[1] + "1" in split and span[3] == "1"}
    ports_in, total = cache(lambda cell: _ports_in(cell, split)), 0
    for cable in cables:
        one, other = ports_in(cable.a_port), ports_in(cable.b_port)
        if one == [cable.a_port] and other == [cable.b_port]:
            yield cable
            continue
        counts = {len(ports) for ports in (one, other) if ports != [""]}
        if not counts or counts == {1}:
            yield cable._replace(a_port=one[0], b_port=other[0])
            continue
        count = max(counts)
        if counts != {count} or not count or (cable.quantity and links_of(cable) != count):
            raise refusal(
                f"line {cable.line}: the ports {shown(cable.a_port)} and {shown(cable.b_port)}"
                + f", with the quantity {shown(cable.quantity)}," * bool(cable.quantity)
                + " do not tell how many cables there are. Give each cable a row of its own"
            )
        if (total := total + count) > MAX_CABLE_LIST_LINKS:
            raise refusal(f"there are more than {MAX_CABLE_LIST_LINKS:,} links")
        for at in range(count):
            ports = one[at % len(one)], other[at % len(other)]
            yield cable._replace(a_port=ports[0], b_port=ports[1], quantity="")


def links_of(cable: Cable) -> int:
    """A row's quantity."""
    try:
        return quantity_of(cable.quantity)
    except ValueError as error:
        raise refusal(f"line {cable.line}: {error}") from None


def _ports_in(cell: str, split: set[str]) -> list[str]:
    """The ports that a cell names. It names none if it is a range that cannot be counted."""
    text = cell.strip().strip('"')
    if not plain_port(text):
        return [""]
    if len(text) > _LONGEST:
        return []
    text, before, after = re.sub(rf"(?<=[0-9])(?=\s)(?>{_TO})", "-", text), "", ""
    if (inner := _BRACKETS.fullmatch(text)) and not inner[2].strip().isdigit():
        before, text, after, split = inner[1], inner[2].replace(":", "-"), inner[3], set()
    first, *others = [part for part in _AND.split(text) if part] or [text]
    if others and (last := re.search(r"(?<=[0-9])[^\W\d_]+(?=[0-9]+$)", first)):
        others = [
            part.removeprefix(last[0]) if stem_of(part) == last[0] else part for part in others
        ]
    if others and any(stem_of(part) not in ("", stem_of(first)) for part in others):
        return [text]  # Such as `Slot 1, Port 2`.
    head = (span[1] if (span := _RANGE.fullmatch(first)) else first).rstrip("0123456789")
    parts = [first, *(head * bool(re.fullmatch(r"[-\u20130-9]+", part)) + part for part in others)]
    ports: list[str] = []
    for part in parts:
        if not (each := _in_range(part, split)) or len(ports) > _MOST_PORTS:
            return []
        ports += [before + port + after for port in each]
    return ports


def _in_range(text: str, split: set[str]) -> list[str] | None:
    if (span := _RANGE.fullmatch(text)) and span[1] + span[2] not in split:
        return _numbered(span[1], span[2], span[3], "")
    first, *last = (_PARTS.split(end) for end in re.split(_TO, text))
    if len(last) != 1 or len(first) < 5 or first[2::2] != last[0][2::2]:
        return [text]
    # Both ends are written out, as in `1/3/1-1/6/1`.
    places = [at for at in range(1, len(first), 2) if first[at] != last[0][at]]
    if len(places) != 1:
        return None
    [at] = places
    return _numbered("".join(first[:at]), first[at], last[0][at], "".join(first[at + 1 :]))


def _numbered(before: str, first: str, last: str, after: str) -> list[str] | None:
    numbers = range(int(first), int(last) + 1)
    if not 0 < len(numbers) <= _MOST_PORTS:
        return None
    return [before + str(number).zfill(len(first)) + after for number in numbers]


@lru_cache(maxsize=2**12)
def stem_of(port: str) -> str:
    """The letters before a port's first number."""
    return "".join(filter(str.isalpha, _PARTS.split(port[:100])[0])).lower()
