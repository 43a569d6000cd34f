"""One copy of a divided proposer. It runs in a process on a worker, and answers its breeder."""

import select
import time
from itertools import chain, islice
from typing import Annotated, BinaryIO, cast

import msgspec
import zstandard
from msgspec import Meta, Raw, Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Proposal
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.tried import Tried
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.simulate.result import BestCase, Result

Ending = tuple[Design, str, float, BestCase | None]
"""The arguments of `Proposer.ended`."""
_MOST_FAMILIES = 100
_Name = Annotated[str, Meta(max_length=200)]
"""What a worker says goes into the breeder's notes, which must fit in a commit."""
_PROPOSALS = msgspec.msgpack.Decoder(list[tuple[Genome, Annotated[float, Meta(gt=0, le=1e12)]]])
_RESULT = msgspec.msgpack.Decoder(Result)


class News(Struct):
    """What has happened since a copy's last order, and what is wanted of it."""

    start: tuple[str, int, int, Tried | None] | None = None
    """In the first: the campaign as JSON, the copy's index, the number of copies, and its past."""
    results: list[Raw] = []
    endings: list[Ending] = []
    claims: list[Genome] = []
    proposed: list[bytes] = []
    """The other copies' proposals, which it need not repeat."""
    budget: int = 0
    spent: int = 0
    count: int = 0
    is_urgent: bool = False
    """Whether the breeder has few in stock. The copy then goes on while its reply travels."""
    wants_standing: bool = False


class Standing(Struct):
    """As in `Untried`, and what the copy has tried."""

    families: Annotated[list[_Name], Meta(max_length=_MOST_FAMILIES)] = []
    trying: Annotated[dict[_Name, Annotated[int, Meta(ge=0, le=10**6)]], Meta(max_length=20)] = {}
    tried: Tried | None = None


class Reply(Struct):
    """The answer to `News`."""

    proposals: bytes
    is_dry: bool
    exhausted: bool
    standing: Standing | None
    cpu_s: Annotated[float, Meta(ge=0, le=1e6)]


def packed(message: object) -> bytes:
    """Servers and agents only pass it on."""
    return zstandard.compress(msgspec.msgpack.encode(message), 1)


def proposals_in(data: bytes) -> list[tuple[Genome, float]]:
    """Each genome with its allowance. Raises DecodeError."""
    return _PROPOSALS.decode(unpacked(data))


class _Hashes:
    """Stands in for a set of designs, in a tenth of the memory. Each copy knows of them all."""

    def __init__(self) -> None:
        self._hashes: set[int] = set()

    def __len__(self) -> int:
        return len(self._hashes)

    def __contains__(self, design: Design) -> bool:
        return hash(design) in self._hashes

    def add(self, design: Design) -> None:
        self._hashes.add(hash(design))


class _Part(Proposer):
    def __init__(
        self, campaign_json: str, index: int, count: int, tried: Tried | None, budget: int
    ) -> None:
        campaign = Campaign.model_validate_json(campaign_json)
        super().__init__(Space(campaign), campaign.search.seed, budget=budget)
        self._seen = cast(set[Design], _Hashes())
        if tried:
            self.go_on_from(tried)
        self.take_share(index, count)

    def hear(self, news: News) -> None:
        for genome in news.claims:
            self.claim(genome)
        for proposed in news.proposed:
            for genome, _ in proposals_in(proposed):
                self.claim(genome)
        for result in news.results:
            self.tell(_RESULT.decode(result))
        for ending in news.endings:
            self.ended(*ending)
        self.budget, self._spent = news.budget, news.spent


class Copy:
    """Takes `packed` news, and gives `packed` replies. Where genomes are rare, those are short."""

    def __init__(self) -> None:
        self._ahead: list[Proposal] = []
        self._most_ahead, self._ahead_s = 0, 0.0

    def propose_ahead(self) -> bool:
        """Use a moment between orders. Whether there was anything to do."""
        began_s = time.process_time()
        if len(self._ahead) >= self._most_ahead or not (proposal := self._part.propose()):
            return False
        self._ahead.append(proposal)
        self._ahead_s += time.process_time() - began_s
        return True

    def answer(self, data: bytes) -> bytes:
        began_s, news = time.process_time(), msgspec.msgpack.decode(unpacked(data), type=News)
        if news.start:
            self._part = _Part(*news.start, news.budget)
        part, standing = self._part, None
        part.hear(news)
        part.begin_stint()
        proposals = packed([*islice(chain(self._ahead, iter(part.propose, None)), news.count)])
        del self._ahead[: news.count]
        self._most_ahead = news.count * news.is_urgent
        if news.wants_standing:
            untried = part.untried()
            standing = Standing(untried.families[:_MOST_FAMILIES], untried.trying, part.tried())
        cpu_s, self._ahead_s = time.process_time() - began_s + self._ahead_s, 0.0
        is_dry = part.is_dry and not self._ahead
        return packed(Reply(proposals, is_dry, part.exhausted, standing, cpu_s))


def serve(inward: BinaryIO, outward: BinaryIO) -> None:
    keep_survivors()
    copy = Copy()
    while message := read_frame(inward):
        outward.write(frame(copy.answer(msgspec.msgpack.decode(message, type=bytes))))
        outward.flush()
        while not select.select([inward], [], [], 0)[0] and copy.propose_ahead():
            pass
