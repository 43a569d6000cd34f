"""Divide a busy search's proposing, which is nearly all its work, between copies on workers."""

import math
import time
from collections import Counter, deque
from collections.abc import Iterable
from itertools import compress, islice

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import FEW_LEFT, Proposal, Waiting, by_family, worth_recalling
from fabricsearch.search.explorer import MOST_STANDBYS, Explorer
from fabricsearch.search.front import as_points
from fabricsearch.search.match import NEAR_TIE, matched
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.proposer import FAMILIES_LISTED, Proposer, Untried
from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Example
from fabricsearch.search.tried import Tried
from fabricsearch.service.server.breeder.hosts import Hosts
from fabricsearch.service.server.breeder.news import Beginning, Reply, Saved, Standing
from fabricsearch.service.server.breeder.seats import Bulletins, CopySeat, LearnerSeat
from fabricsearch.service.wire.protocol import EVALUATORS_A_COPY
from fabricsearch.simulate.result import BestCase, Result

_FIRST_COPIES, MOST_COPIES, _BUDGET_A_COPY = 16, 48, 1250
"""Each copy's first hundred proposals are poor, so a search has no more than it needs."""
_WATCH_S, _BUSY_SHARE = 0.2, 0.4
"""It divides once proposing has taken that share of so long."""
_MANY_IDLE = 16
"""With so many evaluators waiting, a search divides before its first proposal."""
_LEAST_SAVED = 1500
"""Until then, idle evaluators may be waiting for other searches that have just begun."""
_LEAST_BATCH, _USUAL_BATCH, _MOST_BATCH = 16, 32, 160
"""Small ones are fresher. They pass the usual size only where copies would wait for orders."""
_SAVED_A_PROPOSAL, _MOST_AWAITED_BATCH = 10, 64
"""While evaluators wait, all copies' batches together may reach a tenth of what is saved."""
_BUSY_TRIP, _TRIP_WEIGHT = 0.8, 0.1
_SPARE = 2 * MOST_STANDBYS
"""Proposals beyond the budget, since many of the last will not be saved."""
_LONG_HISTORY, _GIVE_WAY_S = 200_000, 3.0
"""Copies take many steps to hear so many results, and its own proposing would slow each step.
So a successor proposes nothing for as long as most of its starting copies answer so often."""
_LATEST_PUT_OFF = 1024
"""Near the budget's end each step asks for a recall. So many usually show that none is due."""
_BOUNDS_KEPT, _BOUNDS_A_COPY = 32_768, 2048


class DividingProposer(Proposer):
    """A plain proposer until it is busy, and half its copies are ready. It then deals theirs.

    Each copy hears of every screen, and of how its own proposals ended. One learner hears of all,
    and trains the surrogate for them. A lost copy is made again from the screens, the latest bounds
    and its put-off wirings. Those are counted here, so no promise rests on a copy. If one cannot be
    made, OSError is raised, and a new breeder takes over.
    """

    def __init__(self, campaign: Campaign, budget: int, hosts: Hosts, offers: int = 1) -> None:
        self._shares: list[CopySeat] = []
        super().__init__(Space(campaign), campaign.search.seed, budget=budget)
        self.cpu_s = 0.0
        """Of its copies."""
        self._hosts, self._offers, self._campaign_json = hosts, offers, campaign.model_dump_json()
        self._is_divided = self._has_run_out = False
        self._is_resuming = False
        """Whether it has taken over a long search, and has yet to divide it."""
        self._gives_way = False
        """For one step, so that the copies make their lists while it makes its own."""
        self._awaits_copies = False
        """Whether they are hearing a long history."""
        self._stock: deque[Proposal] = deque()
        self._authors: dict[Design, CopySeat] = {}
        """Of the proposals that are in stock or in flight."""
        self._put_off: dict[Design, tuple[Waiting, BestCase, int]] = {}
        """With the index of its copy, or any number while there are none."""
        self._bulletins, self._learner = Bulletins(), LearnerSeat(hosts)
        self._is_marking = False
        """Whether the bulletins have a mark for all that has been proposed."""
        self._bounds: deque[Saved] = deque(maxlen=_BOUNDS_KEPT)
        self._tried: Tried | None = None
        self._draft: tuple[Tried | None, set[Design]] = None, set()
        """What the copies said last, and what was unfinished then. Each counts the others'
        proposals as tried at once, so their word holds only when those have ended."""
        self._a_trip = 0.0
        """A moving mean of the proposals that would keep a copy busy for most of a round trip."""
        self._saved = self._turn = 0
        self._watched_at, self._busy_s = -math.inf, 0.0

    def divide(self, count: int) -> None:
        """Have so many copies. Those that it has go on, and leave some moves to the new ones."""
        if not (held := len(self._shares)):
            self._tried, self._learner.lesson = self.tried(), self._pool.surrogate.lesson()
            self._learner.ready_at, self._learner.starts = self._hosts.now, 0
            for member in () if self._learner.lesson else self._front.members():
                self._teach(member)  # After a takeover, the latest examples lack most of these.
            self._put_off = {d: (*each[:2], each[2] % count) for d, each in self._put_off.items()}
        self._shares += (
            CopySeat(self._hosts, Share(index, count), self._bulletins, is_added=held > 0)
            for index in range(held, count)
        )
        if not self._is_marking:
            self._is_marking = True
            self._bulletins.add_marks(self._seen.marks)

    @property
    def is_dry(self) -> bool:
        if not self._is_divided:
            return super().is_dry
        return not self._stock and all(s.is_dry and not s.is_behind for s in self._shares)

    @property
    def in_stock(self) -> int:
        """Its copies' proposals that wait to be leased."""
        return len(self._stock)

    def propose(self) -> Proposal | None:
        """None also while the copies are behind."""
        if self._is_divided:
            self._has_run_out |= not self._stock and self._saved >= _LEAST_SAVED
            return self._stock.popleft() if self._stock else None
        if not (self._shares or self._origins) and self._hosts.idle() >= _MANY_IDLE:
            self._add_copies(_FIRST_COPIES)
            self._gives_way = bool(self._shares)
        if self._gives_way or self._awaits_copies:
            return None
        began_s, proposal = time.monotonic(), super().propose()
        self._busy_s += time.monotonic() - began_s
        return proposal

    def claim(self, design: Design) -> bool:
        if (mark := self._seen.add(design)) and self._is_marking:
            self._bulletins.draft.marks.append(mark)
            self._bulletins.limit()
        return bool(mark)

    def claim_all(self, marks: Iterable[bytes]) -> None:
        super().claim_all(marks := list(marks))
        if self._is_marking:
            self._bulletins.add_marks(marks)

    def resume(self, spent: int, leaders: Iterable[Result]) -> None:
        super().resume(spent, leaders)
        self._saved, self._is_resuming = spent, True

    def tell(self, result: Result) -> None:
        self._saved += result.spends
        if not (author := self._authors.pop(design := result.design, None)):
            self.claim(design)
        self._put_off.pop(design, None)
        self._draft[1].discard(design)
        if not self._is_divided:
            super().tell(result)
        else:
            self._out.pop(design, None)
            if result.stage == "screen" and result.source != "user":
                self._front.add(result)
        if not isinstance(design, Genome):
            return
        self._teach(result)
        saved = Saved.of(result, design)
        if result.stage == "screen":
            self._bulletins.draft.screens.append(saved)
            self._bulletins.limit()
        else:
            self._bounds.append(saved)
            if self._shares:
                (author or self._anyone()).news.bounds.append(saved)

    def ended(
        self, design: Design, limit: str, excess: float = 0, best_case: BestCase | None = None
    ) -> None:
        self._draft[1].discard(design)
        if design in self._authors or design in self._out:
            assert isinstance(design, Genome)
            self._learner.tell(Example.unsaved(design, limit, best_case, self._tuning.doubt))
        if self._is_divided:
            self._out.pop(design, None)
        else:
            super().ended(design, limit, excess, best_case)
        if not isinstance(design, Genome):
            return
        number = len(self._put_off)
        if self._shares:
            author = self._authors.pop(design, None) or self._anyone()
            author.news.endings.append((design, limit, excess, best_case))
            number = author.share.index
        if best_case:
            self._put_off[design] = Waiting.of(design, best_case), best_case, number
        else:
            self._put_off.pop(design, None)

    def took(self, genome: Genome, cpu_s: float) -> None:
        if not self._is_divided:
            super().took(genome, cpu_s)
        self._learner.timings.note(genome, cpu_s)

    def recall(self, unspent: int) -> list[Proposal]:
        """A copy that proposes one of them meanwhile is told that it is a duplicate."""
        if not self._is_divided:
            return super().recall(unspent)
        latest = (each for each, _, _ in islice(reversed(self._put_off.values()), _LATEST_PUT_OFF))
        best = as_points(each.best for each in latest if each.genome not in self._authors)
        if (~matched(self._front.points(), best)).sum() > FEW_LEFT:
            return []
        waiting = [each for each in self._promising() if each.genome not in self._authors]
        chosen = worth_recalling(waiting, self._front.points(), unspent)
        for each in chosen:
            self._authors[each.genome] = self._shares[self._put_off[each.genome][2]]
        return [Proposal(each.genome, each.allowance_s) for each in chosen]

    def untried(self) -> Untried:
        """The copies' part of it is as of the last call, unless `is_current`."""
        if not self._is_divided:
            return super().untried()
        waiting = sorted(self._promising(), key=lambda each: each.best[1])
        listed, families = by_family(waiting)[:FAMILIES_LISTED], list[str]()
        trying = Counter[str]()
        for share in self._shares:
            share.ask_for_standing()
            families += () if self._tried else share.standing.families
            trying.update(share.standing.trying)
        families += (row.family for row in listed)
        return Untried(list(dict.fromkeys(families)), len(waiting), listed, dict(trying))

    def tried(self) -> Tried | None:
        if not self._is_divided:
            return super().tried()
        owing = (share for share in self._shares if not (share.is_added or share.standing.tried))
        if not (self._tried or self._draft[0] or any(owing)):
            self._draft = Tried(), {*self._authors, *self._out}
        if not self._draft[1]:
            self._tried = self._tried or self._draft[0]
        return self._tried

    def is_current(self) -> bool:
        """Whether the copies have said what they owe after all the news. If not, ask them."""
        stale = [s for s in self._shares if s.is_ready and (s.is_behind or not s.is_current)]
        for share in stale:
            share.ask_for_standing()
        return not (self._is_divided and stale)

    def take_replies(self) -> None:
        """Also decide how many copies it needs."""
        for share in self._shares:
            if reply := share.take_reply():
                self._take(share, reply)
        self._gives_way = False
        self.tried()  # A copy that is made from now on must not owe a list that is done.
        self._watch()
        for share in self._shares:
            if (share.is_ready and not share.is_empty) or self._saved >= self.budget:
                share.ready_at = self._hosts.now
        if self._saved >= self.budget:
            self._learner.ready_at, self._learner.starts = self._hosts.now, 0
        if self._shares and any(seat.is_hopeless for seat in (*self._shares, self._learner)):
            self._give_up_copies()
        if not self._is_divided and 2 * sum(s.is_ready for s in self._shares) > len(self._shares):
            untried, self._is_divided = super().untried(), True
            self._tried = super().tried()
            for share in self._shares:
                share.standing = Standing(untried.families)
        if self._awaits_copies:
            heard = sum(self._hosts.now < s.ready_at + _GIVE_WAY_S for s in self._shares)
            self._awaits_copies = not self._is_divided and 2 * heard > len(self._shares)

    def give_orders(self) -> None:
        """Idle copies get a batch each while the stock is low, the longest idle first."""
        if not (count := len(self._shares)):
            return
        for share in self._shares:
            if share.is_empty:
                self._begin(share)
        if (unspent := self.budget - self._saved) > 0:
            self.cpu_s += self._learner.keep_up(self._campaign_json)
        batch = self._batch()
        wanted = unspent * 5 // 4 + _SPARE - len(self._authors)
        lacking = min(batch * (count + 1) - len(self._stock), wanted)
        lacking = lacking if self._stock else max(lacking, batch)
        lacking -= sum(share.ordered for share in self._shares)
        for share in sorted((s for s in self._shares if s.is_idle), key=lambda s: s.sent_at):
            news = share.news
            is_wanted = self._is_divided and share.is_ready and unspent > 0 and lacking >= batch
            news.count = batch * (is_wanted and (share.is_behind or not share.is_dry))
            is_due = not share.is_ready or share.has_history or share.needs_an_order
            if news.count or news.wants_standing or is_due:
                news.budget, news.spent, news.copies = self.budget, self._saved, count
                news.is_urgent = len(self._stock) < batch
                lacking -= news.count
                share.send(self._learner.lesson)

    def _file_arrivals(self) -> None:
        """A long search's front takes seconds to file, and only its copies may breed from it."""
        if not self._awaits_copies:
            super()._file_arrivals()

    def _batch(self) -> int:
        """Proposals that wait here lack the latest results, so they are fewer than are in flight.

        None wait while evaluators do. Few are then in flight only because few are proposed.
        """
        count = len(self._shares)
        fresh = (len(self._authors) - len(self._stock)) // count // 2
        if not self._stock and self._hosts.idle() >= _MANY_IDLE:
            fresh = max(fresh, min(self._saved // _SAVED_A_PROPOSAL // count, _MOST_AWAITED_BATCH))
        return min(max(_USUAL_BATCH, int(self._a_trip)), max(_LEAST_BATCH, fresh))

    def _promising(self) -> list[Waiting]:
        """The put-off wirings whose best cases the front does not match. It forgets near ties."""
        front, waiting = self._front.points(), [each for each, _, _ in self._put_off.values()]
        best = as_points(each.best for each in waiting)
        for each in compress(waiting, matched(front, best, NEAR_TIE)):
            del self._put_off[each.genome]
        return list(compress(waiting, ~matched(front, best)))

    def _watch(self) -> None:
        """Divide once proposing is busy, and add copies while evaluators wait for proposals."""
        hosts, shares = self._hosts, self._shares
        if hosts.now < self._watched_at + _WATCH_S:
            return
        is_busy = self._busy_s > _BUSY_SHARE * (hosts.now - self._watched_at)
        if not shares and (is_busy or (self._is_resuming and hosts.room() >= _FIRST_COPIES)):
            self._awaits_copies = self._is_resuming and self._saved >= _LONG_HISTORY
            self._is_resuming = False
            self._add_copies(_FIRST_COPIES)
        elif self._has_run_out and all(s.is_ready and not s.is_dry for s in shares):
            self._add_copies(hosts.idle() // EVALUATORS_A_COPY)
        self._watched_at, self._busy_s, self._has_run_out = hosts.now, 0.0, False

    def _add_copies(self, wanted: int) -> None:
        """Its offer's share of so many, as far as there is room and enough left to propose."""
        hosts, held, unspent = self._hosts, len(self._shares), self.budget - self._saved
        most = max(2, min(MOST_COPIES, hosts.capacity()) // self._offers)
        wanted = max(2 * (not held), wanted // self._offers)
        more = min(wanted, most - held, hosts.room(), unspent // _BUDGET_A_COPY)
        if more >= max(2, held // 4):
            self.divide(held + more)

    def _give_up_copies(self) -> None:
        if self._is_divided:
            raise ConnectionError("no worker can hold a copy of the search")
        for seat in (*self._shares, self._learner):
            seat.close()
        self._shares = []

    def _teach(self, result: Result) -> None:
        if example := self._example_of(result):
            self._learner.tell(example)

    def _anyone(self) -> CopySeat:
        self._turn += 1
        return self._shares[self._turn % len(self._shares)]

    def _begin(self, share: CopySeat) -> None:
        share.clear()
        share.channel = self._hosts.open()
        if not share.channel:
            return
        share.starts += self._saved < self.budget
        news, count = share.news, len(self._shares)
        index, name = share.share.index, share.channel.name
        news.beginning = Beginning(
            self._campaign_json, name, share.share, self._tried, share.is_added
        )
        news.bounds = list(islice(self._bounds, index, None, count))[-_BOUNDS_A_COPY:]
        for design, (_, best_case, number) in self._put_off.items():
            if number == index and design not in self._authors:
                news.endings.append((design, "effort", 0, best_case))

    def _take(self, share: CopySeat, reply: Reply) -> None:
        assert share.channel
        share.starts = 0 if reply.proposals or reply.is_dry else share.starts
        share.ordered, share.is_dry = 0, reply.is_dry
        share.is_ready |= not share.has_history
        share.ready_at, share.standing = self._hosts.now, reply.standing or share.standing
        self.exhausted |= reply.exhausted
        self.cpu_s += reply.cpu_s
        if reply.proposals and reply.cpu_s:
            busy_s = _BUSY_TRIP * (self._hosts.now - share.sent_at)
            a_trip = min(_MOST_BATCH, len(reply.proposals) * busy_s / reply.cpu_s)
            self._a_trip += _TRIP_WEIGHT * (a_trip - self._a_trip)
        if reply.tries:
            self._bulletins.draft.tries.append((share.channel.name, reply.tries))
        for genome, allowance_s in reply.proposals:
            if self.claim(genome) or (genome in self._put_off and genome not in self._authors):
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
        offers = max(1, len(campaign.offers))

        def explorer(own: Campaign, share: int) -> Explorer:
            self.proposers.append(DividingProposer(own, share, self.hosts, offers))
            return Explorer(own, share, proposer=self.proposers[-1])

        return (
            OfferSearch(campaign, budget, explorer)
            if campaign.offers
            else explorer(campaign, budget)
        )
