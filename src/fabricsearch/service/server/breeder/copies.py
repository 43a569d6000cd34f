"""Divide a busy search's proposing, which is nearly all its work, between copies on workers."""

import math
import time
from collections import Counter, deque
from itertools import compress

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Proposal, Waiting, by_family
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import as_points
from fabricsearch.search.match import matched, reached
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.proposer import FAMILIES_LISTED, Proposer, Untried
from fabricsearch.search.tried import Tried
from fabricsearch.service.server.breeder.copy import News, Reply, Standing, packed, proposals_in
from fabricsearch.service.server.breeder.hosts import Channel, Hosts
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.service.wire.protocol import COPY_IDLE_S
from fabricsearch.simulate.result import BestCase, Result

MOST_COPIES, _BUDGET_A_COPY = 16, 6000
"""Each copy learns from fewer results, so a short search has few."""
_WATCH_S, _BUSY_SHARE = 0.4, 0.4
"""It divides once proposing has taken that share of so long."""
_LEAST_UNSPENT = 4000
"""Fewer take one core little longer than copies take to start."""
_LEAST_BATCH, _MOST_BATCH, _RESULTS_A_PROPOSAL = 8, 128, 4
"""Proposals that wait here lack the latest results, so they stay few beside them all."""
_SPARE = 256
"""Proposals beyond the budget, since many of the last will not be saved."""
_RESULTS_AN_ORDER, _BATCHES_AN_ORDER, _BOUNDS_KEPT = 4000, 200, 32_768
_WITHOUT_A_COPY_S, _MOST_STARTS = 30.0, 8
"""An error in proposing would end copy after copy. A new breeder meets it, and can report it."""
_ENCODE = msgspec.msgpack.Encoder().encode


class _Share:
    """One copy's part of the proposing. It outlives the copy."""

    def __init__(self, index: int, now: float, tried: Tried | None) -> None:
        self.index, self.ready_at, self.tried = index, now, tried
        self.channel: Channel | None = None
        self.news = News()
        self.ordered = 0
        self.starts = 0
        """Of copies, since one last proposed anything or ran dry."""
        self.is_ready = False
        """Whether its copy has been told the history."""
        self.is_dry = self.is_current = False
        """The second is whether it was asked for the `standing` after the last news it got."""
        self.is_kept_alive = False
        """Whether its last order was only a keep-alive, whose answer nothing waits for."""
        self.standing = Standing()

    @property
    def has_history(self) -> bool:
        """Whether its news is too long for one order."""
        news = self.news
        return len(news.results) > _RESULTS_AN_ORDER or len(news.proposed) > _BATCHES_AN_ORDER

    def hold_back_history(self) -> None:
        """Begin the next news with what one order cannot hold."""
        results, proposed = self.news.results, self.news.proposed
        self.news = News(results=results[_RESULTS_AN_ORDER:], proposed=proposed[_BATCHES_AN_ORDER:])
        del results[_RESULTS_AN_ORDER:], proposed[_BATCHES_AN_ORDER:]

    @property
    def is_behind(self) -> bool:
        """Whether its copy has yet to hear or to answer anything."""
        is_awaited = self.channel and self.channel.is_awaited and not self.is_kept_alive
        return bool(is_awaited or self.news.results or self.news.endings)

    def ask_for_standing(self) -> None:
        """Unless the last one still holds, since a campaign cannot end while a copy is asked."""
        news = self.news
        news.wants_standing |= bool(news.results or news.endings or not self.is_current)

    def is_hopeless(self, now: float) -> bool:
        return now > self.ready_at + _WITHOUT_A_COPY_S or self.starts > _MOST_STARTS


class DividingProposer(Proposer):
    """A plain proposer until it is busy, and all its copies are ready. It then deals theirs.

    Each copy hears of every screen, and of how its own proposals ended. A lost one is made again
    from the screens, the latest bounds and its put-off wirings. Those are counted here, so no
    promise rests on a copy. If one cannot be made, OSError is raised, and a new breeder takes over.
    """

    def __init__(self, campaign: Campaign, budget: int, hosts: Hosts, most: int) -> None:
        self._shares: list[_Share] = []
        super().__init__(Space(campaign), campaign.search.seed, budget=budget)
        self.cpu_s = 0.0
        """Of its copies."""
        self._hosts, self._most = hosts, most
        self._is_divided = False
        self._stock: deque[Proposal] = deque()
        self._authors: dict[Design, _Share] = {}
        """Of the proposals that are in stock or in flight."""
        self._put_off: dict[Design, tuple[Waiting, BestCase, int]] = {}
        """With a number that names the share."""
        self._proposed: list[bytes] = []
        """All that has been proposed, in batches as the copies send them."""
        self._screens: list[Raw] = []
        self._bounds: deque[Raw] = deque(maxlen=_BOUNDS_KEPT)
        self._skipped: set[Design] = set()
        """What was unfinished when a copy began. It counts those as tried without waiting."""
        self._saved = self._turn = 0
        self._watched_at, self._busy_s = time.monotonic(), 0.0

    def divide(self, count: int) -> None:
        """Start so many copies."""
        self._shares = [_Share(index, self._hosts.now, self.tried()) for index in range(count)]
        seen = [(design, 1.0) for design in self._seen if isinstance(design, Genome)]
        starts = range(0, len(seen), _MOST_BATCH)
        self._proposed = [packed(seen[start : start + _MOST_BATCH]) for start in starts]

    @property
    def is_dry(self) -> bool:
        if not self._is_divided:
            return super().is_dry
        return not self._stock and all(s.is_dry and not s.is_behind for s in self._shares)

    def propose(self) -> Proposal | None:
        """None also while the copies are behind."""
        if self._is_divided:
            return self._stock.popleft() if self._stock else None
        began_s, proposal, now = time.monotonic(), super().propose(), time.monotonic()
        self._busy_s += now - began_s
        if not self._shares and now > self._watched_at + _WATCH_S:
            is_busy = self._busy_s > _BUSY_SHARE * (now - self._watched_at)
            if is_busy and self.budget - self._saved > _LEAST_UNSPENT and self._hosts.room() > 1:
                count = math.ceil(self._most * min(1, self._hosts.room() / MOST_COPIES))
                self.divide(min(count, max(2, self.budget // _BUDGET_A_COPY)))
            self._watched_at, self._busy_s = now, 0.0
        return proposal

    def claim(self, design: Design) -> bool:
        if (is_new := super().claim(design)) and isinstance(design, Genome):
            for share in self._shares:
                share.news.claims.append(design)
        return is_new

    def tell(self, result: Result) -> None:
        self._saved += result.spends
        self._put_off.pop(design := result.design, None)
        self._skipped.discard(design)
        if not self._is_divided:
            super().tell(result)
        elif result.stage == "screen" and result.source != "user":
            self._front.add(result)
        if not isinstance(design, Genome):
            return
        if not (author := self._authors.pop(design, None)):
            super().claim(design)
        lean = Raw(_ENCODE(replace(result, workloads={}, needs=b"", phases=())))
        (self._bounds if result.stage == "bound" else self._screens).append(lean)
        if self._shares:
            for share in [author or self._anyone()] if result.stage == "bound" else self._shares:
                share.news.results.append(lean)

    def ended(
        self, design: Design, limit: str, excess: float = 0, best_case: BestCase | None = None
    ) -> None:
        self._skipped.discard(design)
        if not self._is_divided:
            super().ended(design, limit, excess, best_case)
        if not isinstance(design, Genome):
            return
        number = len(self._put_off)
        if self._shares:
            author = self._authors.pop(design, None) or self._anyone()
            author.news.endings.append((design, limit, excess, best_case))
            number = author.index
        if best_case:
            self._put_off[design] = Waiting.of(design, best_case), best_case, number
        else:
            self._put_off.pop(design, None)

    def untried(self) -> Untried:
        """The copies' part of it is as of the last call, unless `is_current`."""
        if not self._is_divided:
            return super().untried()
        front, waiting = self._front.points(), [each for each, _, _ in self._put_off.values()]
        best = as_points(each.best for each in waiting)
        for each in compress(waiting, reached(front, best)):
            del self._put_off[each.genome]
        waiting = sorted(compress(waiting, ~matched(front, best)), key=lambda each: each.best[1])
        listed, families, trying = by_family(waiting)[:FAMILIES_LISTED], [], Counter[str]()
        for share in self._shares:
            share.ask_for_standing()
            families += share.standing.families
            trying.update(share.standing.trying)
        families += (row.family for row in listed)
        return Untried(list(dict.fromkeys(families)), len(waiting), listed, dict(trying))

    def tried(self) -> Tried | None:
        copies = [share.tried for share in self._shares if share.tried]
        is_whole = self._is_divided and 0 < len(copies) == len(self._shares)
        return Tried.of_all(copies) if is_whole else super().tried()

    def is_current(self) -> bool:
        """Whether the copies have said what they owe after all the news. If not, ask them."""
        stale = [s for s in self._shares if s.is_ready and (s.is_behind or not s.is_current)]
        for share in stale:
            share.ask_for_standing()
        return not (self._is_divided and stale)

    def take_replies(self) -> None:
        """Also replace the copies that are lost."""
        now = self._hosts.now
        for share in self._shares:
            if (channel := share.channel) and channel.reply:
                try:
                    self._take(share, msgspec.msgpack.decode(unpacked(channel.reply), type=Reply))
                except msgspec.DecodeError:
                    self._hosts.close(channel)
                channel.reply = b""
            if not channel or channel.is_lost:
                self._begin(share)
            if share.is_ready or self._saved >= self.budget:
                share.ready_at = now
        if any(share.is_hopeless(now) for share in self._shares):
            self._give_up_copies()
        if self._shares and not self._is_divided and all(s.is_ready for s in self._shares):
            untried, self._is_divided = super().untried(), True
            self._skipped.update(self._out)
            for share in self._shares:
                share.standing = Standing(untried.families)

    def give_orders(self) -> None:
        """Idle copies get a batch each while the stock is low, the longest idle first."""
        if not (count := len(self._shares)):
            return
        batch = min(_MOST_BATCH, max(_LEAST_BATCH, self._saved // _RESULTS_A_PROPOSAL // count))
        unspent = self.budget - self._saved
        lacking = min(batch * (count + 1) - len(self._stock), unspent + _SPARE - len(self._authors))
        lacking = lacking if self._stock else max(lacking, batch)
        lacking -= sum(share.ordered for share in self._shares)
        idle = [(s, s.channel) for s in self._shares if s.channel and not s.channel.is_awaited]
        for share, channel in sorted(idle, key=lambda pair: pair[1].sent_at):
            news, has_history = share.news, share.has_history
            is_wanted = self._is_divided and unspent > 0 and lacking >= batch and not has_history
            news.count = batch * (is_wanted and (share.is_behind or not share.is_dry))
            is_due = not share.is_ready or self._hosts.now > channel.sent_at + COPY_IDLE_S / 3
            if news.count or news.wants_standing or has_history or is_due:
                share.hold_back_history()
                news.budget, news.spent = self.budget, self._saved
                news.is_urgent = len(self._stock) < batch
                has_work = news.count or news.wants_standing or news.results or news.endings
                share.ordered, share.is_kept_alive = news.count, share.is_ready and not has_work
                if not share.is_kept_alive:
                    share.is_current = news.wants_standing
                lacking -= news.count
                self._hosts.send(channel, packed(news))

    def _give_up_copies(self) -> None:
        if self._is_divided:
            raise ConnectionError("no worker can hold a copy of the search")
        for channel in filter(None, (share.channel for share in self._shares)):
            self._hosts.close(channel)
        self._shares = []

    def _anyone(self) -> _Share:
        self._turn += 1
        return self._shares[self._turn % len(self._shares)]

    def _begin(self, share: _Share) -> None:
        share.channel, share.news, share.ordered = self._hosts.open(), News(), 0
        share.is_ready = share.is_dry = share.is_current = False
        if not share.channel:
            return
        share.starts += self._saved < self.budget
        news, count = share.news, len(self._shares)
        news.start = self.space.campaign.model_dump_json(), share.index, count, share.tried
        self._skipped.update(design for design, by in self._authors.items() if by is share)
        news.results = self._screens + list(self._bounds)[share.index :: count]
        news.proposed = self._proposed.copy()
        for design, (_, best_case, number) in self._put_off.items():
            if number % count == share.index and design not in self._authors:
                news.endings.append((design, "effort", 0, best_case))

    def _take(self, share: _Share, reply: Reply) -> None:
        proposals = proposals_in(reply.proposals)
        if any(genome.offer for genome, _ in proposals):  # No result would ever end its task.
            raise msgspec.DecodeError("a copy knows no offers")
        share.starts = 0 if proposals or reply.is_dry else share.starts
        share.ordered, share.is_dry = 0, reply.is_dry
        share.is_ready |= not share.has_history
        share.ready_at, share.standing = self._hosts.now, reply.standing or share.standing
        if self._is_divided and not self._skipped:
            share.tried = share.standing.tried or share.tried
        self.exhausted |= reply.exhausted
        self.cpu_s += reply.cpu_s
        if not proposals:
            return
        self._proposed.append(reply.proposals)
        for other in self._shares:
            if other is not share:
                other.news.proposed.append(reply.proposals)
        for genome, allowance_s in proposals:
            if super().claim(genome) or (genome in self._put_off and genome not in self._authors):
                self._authors[genome] = share
                self._stock.append(Proposal(genome, allowance_s))
            else:
                share.news.endings.append((genome, "duplicate", 0, None))


class Division:
    """A breeder's proposers, of which each offer has one, and the workers that they share."""

    def __init__(self, campaign: str, run: str) -> None:
        self.hosts = Hosts(campaign, run)
        self.proposers: list[DividingProposer] = []

    def search(self, campaign: Campaign, budget: int) -> Explorer | OfferSearch:
        """The campaign's search, with proposers that may divide."""
        most = max(1, MOST_COPIES // max(1, len(campaign.offers)))

        def explorer(own: Campaign, share: int) -> Explorer:
            self.proposers.append(DividingProposer(own, share, self.hosts, most))
            return Explorer(own, share, proposer=self.proposers[-1])

        return (
            OfferSearch(campaign, budget, explorer)
            if campaign.offers
            else explorer(campaign, budget)
        )
