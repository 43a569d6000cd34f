"""Words with which a file says that a row is, or is not, a cable of the fabric.

They only spare a question: a mark that is in none of these lists is asked about.
"""

import re
from collections import Counter, defaultdict
from functools import cache, lru_cache

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.importing.cable_evidence import family
from fabricsearch.importing.columns import words_of
from fabricsearch.importing.tables import Cable


def _any_of(words: str) -> re.Pattern[str]:
    return re.compile(rf"(?<![a-z])({words})(?![a-z])", re.I)


_LEAST_PAIRS = 4
_WAYS = {"tray", "route", "path", "pathway", "duct", "conduit", "ladder", "basket", "trunk", "leg"}
_WAYS |= {"bundle", "harness", "member", "link", "uplink", "cable", "isl", "lag", "plane", "rail"}
_WAYS |= {"side", "left", "right", "north", "south", "east", "west", "overhead", "underfloor"}
_WAYS |= {"first", "second", "primary", "secondary", "parallel", "via", "of"}
"""Words that tell parallel cables apart by their way or their place among the others."""
_MANAGEMENT = "mgmt|mgt|management|oob|bmc|ipmi|ilo|idrac|console"
MANAGEMENT = _any_of(_MANAGEMENT)

_OTHER = _any_of(rf"{_MANAGEMENT}|nvlink|storage|front-? ?end|in-?band|north-south")
_FABRIC = _any_of(r"compute|gpu|back-? ?end|scale-? ?out|east-west|converged")
_GONE_WORDS = r"removed?|deleted?|decom\w*|cancell?ed|obsolete|retired|dismantled|superseded|void"
_GONE = _any_of(_GONE_WORDS)
_MAYBE_GONE = _any_of(
    rf"{_GONE_WORDS}|unused|future|optional|alternative|phase [2-9]|invis|"
    r"disconnected|unplugged|disabled|dropped|deprecated|withdrawn|duplicate|ignore|reserved|"
    r"(not|never|no longer|don't) (be |to be |yet )?(use|in|connect|cabl|order|buy|need|requir)\w*"
)
_UNDECIDED = _any_of(
    r"deferred|postponed|tentative|pending|provisional|suspended|rejected|(on )?hold|tb[acd]|"
    r"back-?order(ed)?|storniert|gestrichen|entfällt|annulée?|(cancel|anul)ad[oa]|annullat[oa]"
)
_GONE_IF_SHORT = _any_of(
    r"old|spares?|option|later|(proposal|variant|scenario|alt|offer) ?[0-9a-d]"
)
_EDITION = re.compile(
    r"(?<![a-z0-9])(?:(?:v|ver|version|rev|revision|draft|plan|add|ph|phase|stage|step|wave|day|"
    r"year|q|f?y)(?:[ ._]?[0-9][0-9.]*|[ ._][a-z]\b)|(?<![.])[0-9]\.[0-9](?![0-9.])|"
    r"20[2-4][0-9](?:[-./]?[0-9]{2}){0,2}(?![0-9]))"
)
_HARMLESS = _any_of(
    r"connected|installed|active|planned|plan|up|ok|yes|new|existing|keep|in use|in service|"
    r"in progress|delivered|shipped|laid|complete(d)?|"
    r"cabled|done|add|added|ordered|tested|verified|pass(ed)?|live|true|approved|"
    r"dac|aoc|acc|aec|copper|optics?|optical|fib(re|er)|mmf|smf|mpo|passive|cable|link|"
    r"twinax|(single|multi)-? ?mode|om[345]|os2|infiniband|ethernet|roce(v2)?|ib|[xnh]dr|"
    r"osfp|qsfp(-?dd)?|host|server|leaf|spine|core|switch|to|isl|uplink|downlink|"
    r"plane|rail|pod|fabric|network|compute|gpu|back-? ?end|[a-z]"
)


@lru_cache(maxsize=2**12)
def is_other_network(text: str) -> bool:
    return bool(_OTHER.search(text[:500])) and not _FABRIC.search(text[:500])


@lru_cache(maxsize=2**12)
def is_gone(text: str, alone: bool = False) -> bool:
    """Whether the text may say that a cable is not there; if `alone`, whether it is that word."""
    if alone:
        return bool(_GONE.fullmatch(text))
    return bool(
        _MAYBE_GONE.search(text[:500]) or (text.count(" ") < 3 and _GONE_IF_SHORT.search(text))
    )


def editions_in(text: str) -> tuple[str, ...]:
    """The versions, stages and times that it names."""
    return tuple(_EDITION.findall(text[:500].lower()))


def is_undecided(text: str) -> bool:
    """Whether what stands among names of people or places is known to be a status."""
    return bool(_UNDECIDED.search(text[:500]))


@lru_cache(maxsize=2**12)
def unknown_words(text: str) -> str:
    """What is left of a cell without the words that are known to leave a cable as it is."""
    if len(text) == 1 and not text.isdigit():  # A tick or a cross.
        return text.lower()
    return " ".join(re.findall(r"[^\W\d_]+", _HARMLESS.sub(" ", text[:500]))).lower()


@lru_cache(maxsize=2**12)
def is_a_way(cell: str, title: str = "") -> bool:
    """As `Tray 2` is, or `2` or `B` under `Route`."""
    words = words_of(cell) - {*"abcd", "uplinks", "links", "cables"} or words_of(title)
    return any(map(str.isalnum, cell)) and bool(words) and words <= _WAYS


def set_apart(cables: list[Cable], marks: list[str], switches: set[str]) -> Cable | None:
    """A cable whose mark, in any language, is that of a few `switches` or of their last links."""
    if len(set(marks)) < 2:
        return None
    return singled_out(cables, marks, switches) or _unlike_its_parallels(cables, marks, switches)


def only_of_a_few(cables: list[Cable], marks: list[str], switches: set[str]) -> Cable | None:
    """A cable whose mark only a few `switches` have, while the others' marks are not their own."""
    name = cache(plain_name)
    owners: dict[str, set[str]] = defaultdict(set)
    own: dict[str, set[str]] = defaultdict(set)
    for cable, mark in zip(cables, marks, strict=True):
        for device in {name(cable.a), name(cable.b)} & switches or {""}:
            owners[mark].add(device)
            own[device].add(mark)
    whole = [mark for mark, each in owners.items() if all(d and own[d] == {mark} for d in each)]
    if 0 < 2 * sum(len(owners[mark]) for mark in whole) < len(switches) and all(whole):
        return cables[marks.index(whole[0])]
    return None


def _unlike_its_parallels(
    cables: list[Cable], marks: list[str], switches: set[str]
) -> Cable | None:
    """Pair after pair of switches has some cables with one mark, and as many more with another."""
    name = cache(plain_name)
    pairs: dict[frozenset[str], list[int]] = defaultdict(list)
    for at, cable in enumerate(cables):
        if not switches.isdisjoint(pair := frozenset((name(cable.a), name(cable.b)))):
            pairs[pair].append(at)
    own = {pair: tuple(marks[at] for at in rows) for pair, rows in pairs.items()}
    mixed = {pair: each for pair, each in own.items() if len(set(each)) > 1}
    if len(mixed) < _LEAST_PAIRS or len(set(mixed.values())) > 1:
        return None
    devices, first = frozenset().union(*mixed), next(iter(mixed))
    if len(set(own[first])) > 2 or any(pair <= devices for pair in own.keys() - mixed.keys()):
        return None
    usual = Counter(marks)
    return cables[min(reversed(pairs[first]), key=lambda at: (not marks[at], usual[marks[at]]))]


def singled_out(
    cables: list[Cable], marks: list[str], switches: set[str], only_few: bool = False
) -> Cable | None:
    """A cable whose mark, in any language, is on all the rows of a few switches and on no other.

    The other switches of the kind share one mark, so it is no name of a rack or a plane. They are
    more or, unless `only_few`, they come first and have the mark of all the rows below them.
    """
    name = cache(plain_name)
    own: dict[str, set[str]] = defaultdict(set)
    for cable, mark in zip(cables, marks, strict=True):
        for device in {name(cable.a), name(cable.b)} & switches or {""}:
            own[device].add(mark)
    below = frozenset(own.pop("", ()))
    kinds: dict[object, Counter[frozenset[str]]] = defaultdict(Counter)
    for device, each in own.items():
        kinds[family(device)][frozenset(each)] += 1
    for kind, counts in (each for each in kinds.items() if len(each[1]) == 2):
        (usual, many), (odd, few) = counts.most_common()
        in_order = [frozenset(each) for device, each in own.items() if family(device) == kind]
        are_further = few > 1 and usual == below and in_order[:many] == [usual] * many
        if (
            (few < many or (are_further and not only_few))
            and len(odd) == 1
            and odd.isdisjoint(usual)
        ):
            return cables[marks.index(min(odd))]
    return None
