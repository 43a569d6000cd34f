"""Divide a busy search's proposing, which is most of its work, between forks of its process."""

import logging
import math
import os
import select
import socket
import time
from collections import Counter, deque
from itertools import islice
from typing import BinaryIO

import msgspec
import psutil
from msgspec import Raw, Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Proposal
from fabricsearch.search.proposer import FAMILIES_LISTED, Proposer, Untried
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.lifetime import die_with
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.result import BestCase, Result

_MOST_COPIES, _CORES_KEPT = 6, 2
_WATCH_S, _BUSY_SHARE = 0.4, 0.7
_LEAST_IDLE_CORES = 2
"""Copies take half as much again in all, so on a full machine they would only slow other work."""
_LEAST_UNSPENT = 10_000
"""Fewer take one core about two seconds."""
_LEAST_STOCK, _MOST_STOCK, _RESULTS_A_PROPOSAL = 64, 1536, 8
"""Proposals that wait here lack the latest results, so they stay few beside them all."""
_POLL_EVERY = 64
_BUFFER_BYTES = 2**20
_SILENT_S = 30.0
_ENCODE = msgspec.msgpack.Encoder().encode
_PROPOSALS = msgspec.msgpack.Decoder(list[Proposal])
_RESULT = msgspec.msgpack.Decoder(Result)


class _Order(Struct):
    """A copy's news, and what is wanted of it."""

    results: list[Raw] = []
    endings: list[tuple[Design, str, float, BestCase | None]] = []
    claims: list[Design] = []
    proposed: list[Raw] = []
    """The other copies' answers, which it need not repeat."""
    budget: int = 0
    count: int = 0
    wants_untried: bool = False


class _Answer(Struct):
    proposals: Raw
    is_dry: bool
    exhausted: bool
    untried: Untried | None


class _Copy:
    """A fork, with one order at a time. So it is reading whenever it is written to."""

    def __init__(self, link: socket.socket) -> None:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        self.inward, self.outward = link.makefile("rb"), link.makefile("wb")
        self.next = _Order()
        self.sent: _Order | None = None
        self.sent_at = 0.0
        self.is_dry = self.exhausted = False
        self.untried: Untried | None = None

    def fileno(self) -> int:
        return self.inward.fileno()

    @property
    def has_news(self) -> bool:
        return bool(self.next.results or self.next.endings)


def _times() -> tuple[float, float, float]:
    """The wall's, this process's, and that for which the machine's cores have been idle."""
    machine = psutil.cpu_times()
    return time.monotonic(), time.process_time(), machine.idle + getattr(machine, "iowait", 0)


class DividingProposer(Proposer):
    """A plain proposer until it is busy and cores are idle. It then deals its forks' proposals.

    Each copy hears of every screen, and of how its own proposals ended. If one dies or falls
    silent, OSError is raised, and a new breeder takes over.
    """

    def __init__(self, campaign: Campaign, budget: int, proposers: int = 1) -> None:
        """So many `proposers` share this process, and the copies that it may have."""
        self._most_copies = math.ceil(min(_MOST_COPIES, usable_cores() - _CORES_KEPT) / proposers)
        self._copies: list[_Copy] = []
        super().__init__(Space(campaign), campaign.search.seed, budget=budget)
        self._stock: deque[Proposal] = deque()
        self._authors: dict[Design, _Copy] = {}
        """Of the proposals that are in stock or in flight."""
        self._put_off: set[Design] = set()
        """These may be proposed again."""
        self._saved = self._calls = 0
        self._watched = _times()

    def divide(self, count: int) -> None:
        """Fork so many copies."""
        untried, copies, parent = super().untried(), [], os.getpid()
        for index in range(count):
            ours, theirs = socket.socketpair()
            with ours, theirs:
                if not os.fork():
                    try:
                        ours.close()
                        die_with(parent)
                        self.take_share(index, count)
                        self._serve(theirs.makefile("rb"), theirs.makefile("wb"))
                    except Exception:
                        logging.getLogger(__name__).exception("a copy of the search failed")
                    finally:
                        os._exit(0)
                copies.append(_Copy(ours))
        copies[0].untried, self._copies = untried, copies

    @property
    def awaited(self) -> list[_Copy]:
        """Call `exchange` once any of these can be read."""
        return [copy for copy in self._copies if copy.sent]

    def exchange(self, wait_s: float = 0) -> None:
        """Take in the answers that have come, and give idle copies their next orders."""
        for copy in select.select(self.awaited, [], [], wait_s)[0]:
            self._take_answer(copy)
        stock = min(_MOST_STOCK, max(_LEAST_STOCK, self._saved // _RESULTS_A_PROPOSAL))
        unspent = max(self.budget - self._saved - len(self._authors), not self._stock)
        ordered = sum(copy.sent.count for copy in self._copies if copy.sent)
        lacking, now = min(stock - len(self._stock), unspent) - ordered, time.monotonic()
        batch = stock // len(self._copies) // 2
        least = batch if self._stock and unspent > stock else 1  # A copy wakes with cold caches.
        for copy in sorted(self._copies, key=lambda copy: copy.sent_at):
            order = copy.next
            if copy.sent:
                if now > copy.sent_at + _SILENT_S:
                    raise TimeoutError("a copy of the search is stuck")
            elif order.wants_untried or (copy.has_news if copy.is_dry else lacking >= least):
                order.budget = self.budget
                order.count = max(0, min(lacking, batch))
                lacking -= order.count
                copy.next, copy.sent, copy.sent_at = _Order(), order, now
                copy.outward.write(frame(order))
                copy.outward.flush()

    @property
    def is_dry(self) -> bool:
        if not self._copies:
            return super().is_dry
        return not self._stock and all(
            copy.is_dry and not copy.has_news and not copy.sent for copy in self._copies
        )

    def propose(self) -> Proposal | None:
        """None also while the copies are behind."""
        if not self._copies:
            if not self._is_busy():
                return super().propose()
            self.divide(self._most_copies)
        if self._stock:
            self._poll()
        else:
            self.exchange()
        return self._stock.popleft() if self._stock else None

    def claim(self, design: Design) -> bool:
        for copy in self._copies:
            copy.next.claims.append(design)
        return super().claim(design)

    def tell(self, result: Result) -> None:
        self._saved += result.spends
        if not self._copies:
            super().tell(result)
            return
        if not (author := self._authors.pop(result.design, None)):
            super().claim(result.design)
        encoded = Raw(_ENCODE(result))
        for copy in (author or self._copies[0],) if result.stage == "bound" else self._copies:
            copy.next.results.append(encoded)
        self._poll()

    def ended(
        self, design: Design, limit: str, excess: float = 0, best_case: BestCase | None = None
    ) -> None:
        if best_case:
            self._put_off.add(design)
        if self._copies:
            author = self._authors.pop(design, self._copies[0])
            author.next.endings.append((design, limit, excess, best_case))
        else:
            super().ended(design, limit, excess, best_case)

    def untried(self) -> Untried:
        """As of the last call while proposals are in flight, and otherwise as of now."""
        if not self._copies:
            return super().untried()
        for copy in self._copies:
            copy.next.wants_untried = True
        self.exchange()
        while len(self._authors) <= len(self._stock) and any(
            copy.next.wants_untried or (copy.sent and copy.sent.wants_untried)
            for copy in self._copies
        ):
            self.exchange(_WATCH_S)
        parts = [copy.untried for copy in self._copies if copy.untried]
        unscored = sorted((row for p in parts for row in p.unscored), key=lambda r: r.step_time_s)
        return Untried(
            list(dict.fromkeys(family for part in parts for family in part.families)),
            sum(part.put_off for part in parts),
            unscored[:FAMILIES_LISTED],
            dict(sum((Counter(part.trying) for part in parts), Counter())),
        )

    def _is_busy(self) -> bool:
        if time.monotonic() < self._watched[0] + _WATCH_S:
            return False
        before, self._watched = self._watched, _times()
        passed_s, used_s, idle_s = (
            now - then for now, then in zip(self._watched, before, strict=True)
        )
        return (
            used_s > _BUSY_SHARE * passed_s
            and idle_s > _LEAST_IDLE_CORES * passed_s
            and self.scored > _LEAST_STOCK * _RESULTS_A_PROPOSAL
            and self.budget - self._saved > _LEAST_UNSPENT
            and usable_cores() - _CORES_KEPT > 1
        )

    def _poll(self) -> None:
        self._calls += 1
        if not self._calls % _POLL_EVERY:
            self.exchange()

    def _take_answer(self, copy: _Copy) -> None:
        if not (message := read_frame(copy.inward)):
            raise ConnectionError("a copy of the search has died")
        answer = msgspec.msgpack.decode(message, type=_Answer)
        copy.sent, copy.is_dry, copy.exhausted = None, answer.is_dry, answer.exhausted
        copy.untried = answer.untried or copy.untried
        self.exhausted = any(each.exhausted for each in self._copies)
        for other in self._copies:
            if other is not copy:
                other.next.proposed.append(answer.proposals)
        for proposal in _PROPOSALS.decode(answer.proposals):
            if super().claim(proposal.genome) or proposal.genome in self._put_off:
                self._put_off.discard(proposal.genome)
                self._authors[proposal.genome] = copy
                self._stock.append(proposal)
            else:
                copy.next.endings.append((proposal.genome, "duplicate", 0, None))

    def _serve(self, inward: BinaryIO, outward: BinaryIO) -> None:
        """In a fork, which has no copies of its own."""
        while message := read_frame(inward):
            order = msgspec.msgpack.decode(message, type=_Order)
            self.budget = order.budget
            others = (each.genome for raw in order.proposed for each in _PROPOSALS.decode(raw))
            for design in (*order.claims, *others):
                super().claim(design)
            for result in order.results:
                super().tell(_RESULT.decode(result))
            for ending in order.endings:
                super().ended(*ending)
            proposals = Raw(_ENCODE(list(islice(iter(super().propose, None), order.count))))
            untried = super().untried() if order.wants_untried else None
            outward.write(frame(_Answer(proposals, self.is_dry, self.exhausted, untried)))
            outward.flush()
