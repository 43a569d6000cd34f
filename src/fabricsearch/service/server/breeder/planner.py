"""Choose all of a campaign's scoring after its search's own. It has no sockets and no clock.

It runs beside the breeder and hears the same log, so that no lease waits for a plan.
"""

from collections.abc import Iterable

import msgspec
import zstandard
from msgspec import Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.decision.question import Columns, Evidence
from fabricsearch.search.race.rounds import FrontRace
from fabricsearch.service.server.breeder.briefs import Advice, Brief, Heard
from fabricsearch.service.server.breeder.news import packed
from fabricsearch.service.server.breeder.own_question import OwnQuestion
from fabricsearch.simulate.result import Result

_RESULTS = msgspec.json.Decoder(Result)


class _Part(Struct, frozen=True):
    """The planner's part of a segment."""

    columns: Columns
    reused: dict[str, int]
    heeded: list[Result]
    """Those that say more than their columns do, and the last before each that spent the budget."""


def _unpacked(part: bytes) -> _Part:
    return msgspec.msgpack.decode(zstandard.decompress(part), type=_Part)


def evidence_in(campaign: Campaign, parts: Iterable[bytes]) -> Evidence:
    """Return that of all the results which a planner's parts of the first segments cover."""
    evidence = Evidence(campaign)
    for part in map(_unpacked, parts):
        evidence.load(part.columns)
        for result in part.heeded:
            evidence.add(result)
    return evidence


class Planner:
    """Each offer's front and the campaign's own question share one set of estimates."""

    def __init__(self, campaign: Campaign) -> None:
        self._evidence = evidence = Evidence(campaign)
        offers = [offer.name for offer in campaign.offers] or [""]
        self._races = {offer: FrontRace(evidence.estimator_of(offer)) for offer in offers}
        self._question = OwnQuestion(evidence)
        self._heeded: list[Result] = []
        self._spenders: dict[str, Result] = {}

    def hear_all(self, heard: Heard) -> bytes:
        """Take in its part of a step. Returns its part of a segment, if one is wanted."""
        if heard.segment:
            self._load(_unpacked(heard.segment))
        self.hear(heard.results)
        return self._cut() if heard.wants_cut else b""

    def hear(self, lines: bytes) -> None:
        """Take in the next saved results, as JSON lines."""
        for result in _RESULTS.decode_lines(lines):
            self.tell(result)

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        race = self._races[result.design.offer]
        if race.heeds(result) or needs_counts(result):
            self._heeded += (*self._spenders.values(), result)
            self._spenders = {}
        elif result.spends:
            self._spenders[result.design.offer] = result
        self._evidence.add(result)
        race.tell(result)
        self._question.tell(result)

    def advise(self, brief: Brief) -> Advice:
        """What to score next, by all that it has been told."""
        rounds = {o: self._races[o].next_round(own) for o, own in brief.situations.items()}
        return self._question.advise(brief, rounds)

    def _cut(self) -> bytes:
        heeded, self._heeded, self._spenders = [*self._heeded, *self._spenders.values()], [], {}
        reused = {offer: race.reused for offer, race in self._races.items()}
        return packed(_Part(self._evidence.cut(), reused, heeded))

    def _load(self, part: _Part) -> None:
        keys = self._evidence.load(part.columns)
        for offer, race in self._races.items():
            race.load(keys.get(offer) or keys.get("", []), part.reused[offer])
        for result in part.heeded:
            self.tell(result)
        self._heeded, self._spenders = [], {}
