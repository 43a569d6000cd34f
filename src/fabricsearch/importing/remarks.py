"""Where rows leave their number or their speed unsaid, no other words in the file may say it."""

import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache
from math import inf

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.cable_speeds import USUAL_GBPS, speeds_in
from fabricsearch.importing.bills import Count, billed, check_spines
from fabricsearch.importing.cells import links_of
from fabricsearch.importing.known import KnownDevices, has_number
from fabricsearch.importing.mapping import Mapping, question
from fabricsearch.importing.marks import (
    is_a_way,
    is_gone,
    is_other_network,
    is_undecided,
    unknown_words,
)
from fabricsearch.importing.other_columns import ask_count
from fabricsearch.importing.places import PLACES
from fabricsearch.importing.tables import Cable, Contents, Line, by_table

_IN_WORDS = {"two": 2, "twice": 2, "double": 2, "doubled": 2, "dual": 2, "twin": 2, "pair": 2}
_IN_WORDS |= {"pairs": 2, "three": 3, "triple": 3, "four": 4, "quad": 4, "six": 6, "eight": 8}
_IN_WORDS |= {"sixteen": 16}
_IN_OTHER_LANGUAGES = {
    2: "zwei zweifach zweimal doppelt doppelte deux doublé doublée doublés doublées doubles "
    "doble dobles doppio doppi doppia dois duas duplo duplos twee dubbel dubbele två dwa два две",
    3: "drei dreifach dreimal trois triplé triplée tres três triplo drie trzy три",
    4: "vier vierfach viermal quatre quadruple cuatro quatro fyra cztery четыре",
    6: "sechs seis zes",
    8: "acht huit ocho oito",
}
_IN_WORDS |= {word: n for n, words in _IN_OTHER_LANGUAGES.items() for word in words.split()}
_IN_WORDS |= {"dos cables": 2, "dos enlaces": 2, "due cavi": 2, "due collegamenti": 2}
_LINK = r"(?:up)?links?|cables?|connections?|parallel|per|each|every"
_THING = r"spine|lea[fv]|switch|host|node|server|rack|gpu|rail|plane|pod|tier|unit|port|fib|lane"
_THING += r"|sus?\b|psu|fan|cord|power|day|week|month|year"
_UNSPACED = re.compile(r"[\u3040-\u9fff\uac00-\ud7af]+")
"""Chinese, Japanese and Korean set no number apart from its words."""
_NUMBER = re.compile(
    rf"(?:(?<![\w.:/#-])|(?<=\b[x\xd7]))(?P<number>[0-9]{{1,2}}|{'|'.join(_IN_WORDS)})"
    r"(?:(?=[x\xd7])|\b(?![.,:/-][0-9]))(?! ?(?:[kcm]?m|kg|kw|ft|[gt]b?|ru?|u)\b)"
    rf"(?![\sx\xd7-]*(?:(?!{_LINK})\w+[ -])?(?:{_THING}))"
)
"""But not a length, a part of a date or a name, or a number of other things."""
_A_WORD = re.compile(r"[ -]+[^\W\d]")
_LEADS = re.compile(r"(^|[^\w\s]|\b(of|by|x|is|are|has|have|with|for|as|times|qty|uses?))\s*$")
_MONTHS = "jan feb mar apr may jun jul aug sep oct nov dec january february march april june july"
_MONTHS += " august september october november december"
_NAMING = re.compile(
    r"\b(rev|revision|ver|version|issue|page|sheet)[.:]? *[0-9]+( of [0-9]+)?\b"
    r"(?! ?[x\xd7*]| (?:up)?link| cable)|"
    rf"\b[0-9]+\.? (?!{_LINK})[^\W\d]+\.? 20[0-9]{{2}}\b|"
    rf"^[0-9]+\. |\b[0-9]+ ({_MONTHS.replace(' ', '|')})\b(?= [0-9]|\W*$)"
)
"""A revision, a numbered heading or a date."""
_OF_A_LEAF = re.compile(r"(?!.*(spine|pair|row)).*(per|each|every) (leaf|host|server).*", re.I)
_CLAUSE = re.compile(r"[,;.] |[()]")
_OF_A_PART = re.compile(r"[0-9.]+ ?[gt]\w*[ -](twin|cage|switch|osfp|capable|ready)", re.I)
_SPINES = re.compile(
    r"(?<![\w.:/#-])([0-9]{1,4})(?: ?[x\xd7] ?(?:[a-z]+[0-9]\w* )?spines?| spine(?:s|[ -]switches))"
    r"\b(?![ -](?:port|(?:up)?link|cable|[0-9]))|"
    r"^\W*(?:number of )?spine(?:s|[ -]switch(?:es)?)?[:= ]+[x\xd7]?([0-9]{1,4})\W*$"
)
_IN_A_NAME = re.compile(
    r"\b(layer|tier|level|rack|row|pod|plane|hall|room|phase|gen|spectrum|quantum|tomahawk|trident|"
    r"jericho|building|floor|site|dc|option) [0-9]+"
)
_COUNT_IN_WORDS = re.compile(r"\b(three|four|six|eight|sixteen)\b")
_MOST_SPINES_A_LEAF = 16
"""A larger number is a model or a price."""
_UPLINKS = re.compile(
    r"(?<![\w.:/#-])([0-9]{1,4}) ?(?:x ?(?:[0-9]+g )?)?uplinks (?:per|from each|on each) leaf|"
    r"uplinks per leaf[:= ]+([0-9]{1,4})\W*$"
)
_CABLES = re.compile(r"(?<![\w.:/#-])([0-9]{1,3}(?:,?[0-9]{3})*) (?:cables|links) in (?:all|total)")
_NOT_NOW = re.compile(
    r"up to|max|room|grow|expan|scal|spare|later|was|were|instead|reduc|hall|site"
)
_A_SPINE_IS = re.compile(r"\bspine(?: ?[0-9]+)? (?:is|was|has been|will be) (\w+(?: \w+)?)", re.I)
_APART = re.compile(r"^(spine) ([0-9]+)(?= (?!pcs|ea\b|units)[^\W\d]{2})", re.I)
"""A name that a sentence begins with."""
_BY_ORDER = re.compile(r"^(the )?(last|final|second|third|fourth|[0-9]+(nd|rd|th)) spine\b", re.I)
_ENGLISH = re.compile(r"\b(the|is|are|has|have|runs|and)\b", re.I)
_BINDING = re.compile("for|of|by|to|with|from|at|on|next|near|cabling|wiring|network", re.I)
_OF_A_TITLE = re.compile(
    r"\b(for|of|by|to|with|from|all|cabling|wiring|cluster|fabric|network|list|quote|design)\b",
    re.I,
)
"""English too, though of no sentence."""
_SEVERAL = re.compile(
    r"\b(m?c?lags?\b|lacp|bond|trunk|bundl|aggregat|channel|redundan|both(?! ends)|"
    r"duplicat|repeat|mirror|"
    r"parallel|multi(ple|pli)|several)",
    re.I,
)
_APIECE = re.compile(r"(?:^|[,;(] ?|links )[^\W\dA-Z]{1,2} ([0-9]{1,2})\)?$")
"""As in `je 2` and `30 m, à 2`."""
_OF_A_SWITCH = re.compile(
    rf"\b(({'|'.join(sorted(PLACES))}) \w*[0-9]\w*|"
    r"(subnet|fabric) manager|(open)?sm|ufm|sharp|root|master|primary|route reflector|"
    r"standby(?= (?:open)?sm| ufm| subnet| fabric)|next(?= row| rack| to)|"
    r"managed|top|bottom|middle|same|"
    r"gateway|campus|console|attached|ports?|(cold|hot) aisle|rev|fixed|typo|"
    r"row|rack|connects|runs?|hosts|stands?|sits?|located|mounted|start|"
    r"with|note|the|is|are|has|have|and|of|as|also|"
    r"(in|on|at)(?! (20[0-9]{2}|[qh][1-4]|fy ?[0-9]+)\b))\b",
    re.I,
)
"""Where it stands and what it runs, but not when."""
_ABOVE = re.compile("spine|uplink|lea[fv]", re.I)
_MOST_OVERSUPPLY = 4
"""No leaf has more uplinks than this for each of its GPUs' links."""
_MOST_PORTS = 4
_SENTENCE_WORDS, _SENTENCE_SIGNS = 4, 6
_LONGEST = 2000


class Remarks:
    """Titles, footnotes, sheets' names and comments, each with its place."""

    def __init__(self, contents: Contents, mapping: Mapping) -> None:
        self._mapping = mapping
        skipped = set(map(plain_name, mapping.skip_rows))
        remarks = [(f"the sheet {shown(each.sheet)}", each.sheet) for each in contents.tables]
        self._lines = [
            (sheet, line)
            for sheet, lines in (*contents.loose.items(), ("", _without_devices(contents)))
            for line in lines
            if plain_name(f"line={line.place}") not in skipped and not mapping.skip_remarks
        ]
        remarks += [(f"line {line.place}", line.text) for _, line in self._lines]
        remarks += contents.comments
        self._places = {text[:_LONGEST]: place for place, text in reversed(remarks)}
        if mapping.skip_remarks:
            self._places.clear()

    def check_counts(self, cables: list[Cable], ends: set[str], known: KnownDevices) -> None:
        """`ends` are the hosts or GPUs."""
        name, down, up = cache(plain_name), list[Cable](), list[Cable]()
        for cable in cables:
            (down if name(cable.a) in ends or name(cable.b) in ends else up).append(cable)
        if unsure := _uncounted(up):
            ratio = len(down) / len(up)
            most = max(_MOST_OVERSUPPLY * ratio, 2)
            self._check_cells(unsure, most, known, is_short=ratio > 1)
            degrees = set(Counter(name(end) for each in up for end in (each.a, each.b)).values())
            self._check_words(
                unsure[0],
                most,
                ratio > 1,
                lambda text, count: count in degrees and bool(_OF_A_LEAF.fullmatch(text)),
            )
        if unsure := _uncounted(down):
            self._check_cells(unsure, _MOST_PORTS, known, is_short=False)
            self._check_words(
                unsure[0], _MOST_PORTS, False, lambda text, _: bool(_ABOVE.search(text))
            )

    def _check_cells(
        self, cables: list[Cable], most: float, known: KnownDevices, is_short: bool
    ) -> None:
        """If leaves are short of uplinks, a word that is on all of them must be a known one."""
        for table, own in by_table(cables).items():
            for column in table.header.having("unknown", "note", "part", "harmless"):
                role, title = table.header.roles[column], table.header.name(column).lower()
                cells = {cable.row.cell(column): cable for cable in reversed(own)}
                is_constant = len(cells) == 1
                if title in ("label", "unit") and is_constant:  # So it labels nothing.
                    role = "note"
                is_strict = is_short and role not in ("part", "harmless") and is_constant
                for cell, cable in (
                    reversed(cells.items()) if is_constant or role != "harmless" else ()
                ):
                    if cell.isdigit() and (role == "harmless" or not is_constant):
                        continue  # Such as lengths, or the rows' own numbers.
                    counts = _counts_in(cell, most, is_short, is_strict)
                    is_count = counts and not known.named_in(cell)
                    is_unknown = is_strict and unknown_words(cell) and not has_number(cell)
                    if is_count or (is_unknown and not _counts_nothing(cell)):
                        raise ask_count(cable, column, self._mapping)

    def _check_words(
        self, cable: Cable, most: float, is_short: bool, explains: Callable[[str, int], bool]
    ) -> None:
        """`explains` tells whether a remark's number counts something other than such rows."""
        for text, place in reversed(self._places.items()):
            is_about_links = is_short or re.search(_LINK, text, re.I) or len(text.split()) < 4
            counts = _counts_in(text, most, is_short) if is_about_links else []
            is_vague = is_short and (_is_foreign(text) or _is_of_several(text))
            if is_vague or not all(explains(text, each) for each in counts):
                raise question(
                    f"line {cable.line} has no ports, and {place} says {shown(text)}, which may "
                    "give its quantity. If so, put that in a column Quantity, or in DOT's `count`. "
                    "If each row is one cable, pass over such words",
                    "skip_remarks",
                    True,
                )

    def check_switches(self, upper: set[str]) -> None:
        """Words about just a few of the `upper` switches, which have no GPU, may take them back."""
        known = KnownDevices(upper)
        joined = {text: _APART.sub(r"\1\2", text) for text in self._places}
        named = {text: known.named_in(_UNSPACED.sub(" ", joined[text])) for text in joined}
        rest = {text: _BY_ORDER.sub(" ", known.without(joined[text])) for text in joined}
        gone = {t for t in joined if named[t] and (is_gone(rest[t]) or is_undecided(rest[t]))}
        are_few = 2 * len(frozenset().union(*named.values())) < len(upper)
        are_some_gone = len(frozenset().union(*(named[text] for text in gone))) < len(upper)
        for text, place in reversed(self._places.items()) if upper else ():
            is_of_a_few = (are_few and named[text]) or _BY_ORDER.search(text)
            is_about = (is_of_a_few and _may_take_back(rest[text])) or (
                are_some_gone and text in gone
            )
            if is_about or any(map(is_gone, _A_SPINE_IS.findall(text))):
                raise question(
                    f"{place} says {shown(text)}, which may take a switch out of the fabric. "
                    "If so, delete those words and its rows. If not, pass over them",
                    "skip_remarks",
                    True,
                )

    def check_sizes(self, cables: list[Cable], rows: int, ends: set[str], upper: set[str]) -> None:
        """The rows have no less than is said of them. `upper` switches have no GPU.

        A total may count all the `rows` with two ends, such as those for management.
        """
        if self._mapping.ignore or self._mapping.skip_rows:
            return
        name, uplinks, total = cache(plain_name), Counter[str](), 0
        for cable in cables:
            total += (links := links_of(cable) if cable.quantity else 1)
            if ends.isdisjoint(pair := {name(cable.a), name(cable.b)}):
                uplinks.update(dict.fromkeys(pair - upper, links))
        sizes = {
            _UPLINKS: max(uplinks.values(), default=0),
            _CABLES: max(total, rows),
        }
        said = [
            Count(place, text, _least(_SPINES, text))
            for text, place in reversed(self._places.items())
        ]
        most = _MOST_SPINES_A_LEAF * len(uplinks) or inf
        is_flat = not any(name(each.a) in upper and name(each.b) in upper for each in cables)
        bill = billed(self._lines, upper, len(uplinks), _as_counted)
        check_spines(bill, said, upper, most, is_flat)
        for text, place in reversed(self._places.items()):
            for pattern, size in sizes.items():
                if size < _least(pattern, text):
                    raise question(
                        f"{place} says {shown(text)}, but the rows have {size:,}, so some may be "
                        "lost. Add them. If those words are about something else, pass over them",
                        "skip_remarks",
                        True,
                    )

    def check_speeds(self, scored: set[int]) -> None:
        """For a file that lacks speeds."""
        for text, place in reversed(self._places.items()):
            clauses = [] if is_other_network(text) else _CLAUSE.split(text)
            own = ", ".join(clause for clause in clauses if not is_other_network(clause))
            others = speeds_in(own) & (USUAL_GBPS - scored)
            # A part may be faster than its link.
            of_links = speeds_in(_OF_A_PART.sub(" ", own)) & others
            if others and (min(others) < max(scored) or (of_links and re.search(_LINK, own, re.I))):
                at = " and ".join(f"{gbps}G" for gbps in sorted(scored))
                raise question(
                    f"{place} says {shown(text)}, but the links would be scored at {at}. Give the "
                    "speeds in a column, or as a mapping's `gbps`. If those words are about "
                    "something else, pass over them",
                    "skip_remarks",
                    True,
                )


def _least(pattern: re.Pattern[str], text: str) -> int:
    """The smallest of the numbers that it finds, or 0."""
    said = (each[each.lastindex or 0] for each in pattern.finditer(_as_counted(text)))
    return min((int(each.replace(",", "")[:9]) for each in said), default=0)


def _as_counted(text: str) -> str:
    """In lower case, with counts in digits. Nothing, if it counts other things."""
    if is_gone(text) or is_other_network(text) or _NOT_NOW.search(text.lower()):
        return ""
    words = _IN_A_NAME.sub("", text[:_LONGEST].lower())
    return _COUNT_IN_WORDS.sub(lambda word: str(_IN_WORDS[word[0]]), words)


def _may_take_back(words: str) -> bool:
    """Any word may, unless it is known to say where a switch stands or what it runs."""
    return bool(unknown_words(_OF_A_SWITCH.sub(" ", words).strip()))


def _without_devices(contents: Contents) -> Iterator[Line]:
    """Rows of a table such as `Spine, 4`, which have words in place of a cable's ends."""
    for table in contents.tables:
        a, _, b, _ = table.header.ends
        for line in table.lines:
            words = "" if line.cell(a) and line.cell(b) else line.cell(a) or line.cell(b)
            if words and _ABOVE.search(words) and not has_number(words):
                yield line


def _counts_nothing(text: str) -> bool:
    """That can be seen only of English."""
    is_english = _ENGLISH.search(text) or _OF_A_TITLE.search(text) or is_a_way(text)
    return bool(is_english) and not _SEVERAL.search(text)


def _is_of_several(text: str) -> bool:
    """As `All uplinks are bonded` is."""
    is_of_all = re.match(r"\W*((each|every|all) \w*(link|line|row|connection)|uplinks)", text, re.I)
    return bool(is_of_all and _SEVERAL.search(text) and not re.search(r"\bnot?\b", text))


def _is_foreign(text: str) -> bool:
    """A sentence in which no quantity could be seen, as its letters show it is not English.

    English may borrow a word such as `café`.
    """
    if signs := "".join(_UNSPACED.findall(text)):
        return len(signs) >= _SENTENCE_SIGNS or any(unicodedata.numeric(s, 0) > 1 for s in signs)
    words = [word for word in re.findall(r"\w+", text) if word.isalpha()]
    accented = sum(word.islower() and not word.isascii() for word in words)
    english = sum(bool(_ENGLISH.fullmatch(word) or _BINDING.fullmatch(word)) for word in words)
    return len(words) >= _SENTENCE_WORDS and accented > 0 and english < max(accented, 2)


def _counts_in(text: str, most: float, is_short: bool, is_strict: bool = False) -> list[int]:
    """Where leaves are short of uplinks, a number counts before a word of any language.

    If `is_strict`, it does so after one too.
    """
    words = _NAMING.sub(" ", _UNSPACED.sub(r" \g<0> ", text[:_LONGEST].lower()))
    counts = [*_numbers_in(words)]
    if is_short and (apiece := _APIECE.search(text[:_LONGEST])):
        counts.append(int(apiece[1]))
    for found in _NUMBER.finditer(words := _IN_A_NAME.sub(" ", words)) if is_short else ():
        if found["number"].isdigit() and (is_strict or _A_WORD.match(words, found.end())):
            counts.append(int(found["number"]))
    return [count for count in counts if 1 < count <= most]


def _numbers_in(text: str) -> Iterator[int]:
    """Those that count something. The 2 of `hall 2` names it."""
    for found in _NUMBER.finditer(text):
        if found["number"] in _IN_WORDS:
            yield _IN_WORDS[found["number"]]
        elif _LEADS.search(text[max(found.start() - 20, 0) : found.start()]) or re.match(
            rf"[x\xd7*]|\s(?:{_LINK})", text[found.end() :]
        ):
            yield int(found["number"])


def _uncounted(cables: list[Cable]) -> list[Cable]:
    """A row shows that it is one cable by its ports or its quantity, or if all rows have twins."""
    bare = [each for each in cables if not (each.a_port or each.b_port or each.quantity)]
    rows = Counter(frozenset((each.a, each.b)) for each in bare)
    return bare if 1 in rows.values() else []
