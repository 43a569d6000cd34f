"""A note of a campaign's settled questions, for when archiving has dropped the evidence."""

from msgspec import Struct

from fabricsearch.decision.filters import Question
from fabricsearch.decision.own import as_weighed
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.store.base import Entry, Span, Store, Transaction

MOST_QUESTIONS = 10
"""So many of the latest are kept, besides the campaign's own."""


class Settled(Struct, frozen=True):
    question: dict[str, str]
    """As it was typed. The campaign's own is empty."""
    standing: Standing
    proposals: list[tuple[str, bool]]

    def is_of(self, upto: int, proposals: list[Proposal]) -> bool:
        """Whether it was worked out from just those results and proposals."""
        return self.standing.upto == upto and set(self.proposals) == as_weighed(proposals)


class StandingNote(Struct, frozen=True):
    questions: list[Settled]
    """The latest last."""
    as_of: int
    """The revision just before it was written, so that no two are alike."""


async def note_standing(
    store: Store, campaign: str, question: Question, standing: Standing, proposals: list[Proposal]
) -> None:
    """Unless that question's for a longer log is there already."""
    key = layout.standing(campaign)
    new = Settled(question.typed(), standing, sorted(as_weighed(proposals)))
    while True:
        exists = (await read_header(store, campaign)).exists(campaign)
        revision, [found] = await store.read(Span(key))
        noted = _questions_in(found)
        for old in (each for each in noted if each.question == new.question):
            if old.standing.upto > standing.upto or old.is_of(standing.upto, proposals):
                return
        noted = [*(each for each in noted if each.question != new.question), new]
        kept = [each for each in noted if not each.question]
        kept += [each for each in noted if each.question][-MOST_QUESTIONS:]
        put = key, encode(StandingNote(kept, revision))
        if await landed(store, Transaction([exists, unchanged(key, found)], [put])):
            return


async def settled_questions(store: Store, campaign: str) -> list[Settled]:
    """Results or proposals may have come since."""
    [found] = (await store.read(Span(layout.standing(campaign)))).spans
    return _questions_in(found)


def _questions_in(found: list[Entry]) -> list[Settled]:
    return [each for entry in found for each in decode(entry, StandingNote).questions]
