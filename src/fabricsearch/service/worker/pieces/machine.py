"""Give an agent's cores to turns and pieces, within each team's share. It has no clock."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import msgspec

from fabricsearch.service.common.shares import Account, Shares
from fabricsearch.service.pool.events import Event, Interrupted, Paused, Round, Worked
from fabricsearch.service.pool.job import Piece, Pool
from fabricsearch.service.wire.protocol import TIMES_SLOWER, Relayed
from fabricsearch.service.worker.pieces import notes
from fabricsearch.service.worker.pieces.helping import Borrowed, Helping, Offered
from fabricsearch.service.worker.pieces.holding import Lending, Subject
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.service.worker.pieces.notes import Peer, Post
from fabricsearch.simulate.pieces import PIECE_S


@dataclass(slots=True, eq=False)
class _Held:
    """A paused score. Without a round, it waits only for its turn."""

    task: int
    subject: Subject
    account: Account
    lending: Lending | None = None
    helpers: dict[str, int] = field(default_factory=dict)
    has_crashed: bool = False
    """Whether a piece has, in another of this machine's processes. They then take no more."""
    cpu_s: float = 0


class _Running(NamedTuple):
    account: Account
    is_spare: bool
    charged_s: float
    held: _Held | None = None
    place: int | None = None
    borrowed: Borrowed | None = None


class _Wish(NamedTuple):
    account: Account
    order: int
    """Within a campaign: a holder's own step, then its other pieces, then other machines'."""
    start: Callable[[], None]


class Pieces:
    """A core goes to long work if it is idle, or if no campaign that wants it has had less."""

    def __init__(
        self,
        pool: Pool,
        numbers: Iterator[int],
        shares: Shares,
        account_of: Callable[[str, str], Account],
        post: Post,
    ) -> None:
        self.held: dict[int, _Held] = {}
        self._pool, self._numbers, self._post = pool, numbers, post
        self._shares, self._account_of = shares, account_of
        self._helping = Helping(post)
        self._running: dict[int, _Running] = {}

    def campaigns(self) -> dict[str, str]:
        """Those that want cores here for long work, with their teams."""
        offered = [*self._helping.offers.values(), *(b.offered for b in self._helping.borrowed)]
        own = {held.subject.campaign: held.subject.team for held in self.held.values()}
        return own | {each.offer.campaign: each.offer.team for each in offered}

    @property
    def cores(self) -> int:
        """Those that long work has, or is about to have."""
        return len(self._running) + self._helping.promised

    def hold(self, subject: Subject, paused: Paused) -> None:
        """Take over a score at its first pause."""
        account = self._account_of(subject.campaign, subject.team)
        held = self.held[paused.task] = _Held(paused.task, subject, account)
        self._paused(held, paused)

    def takes(self, event: Event, now: float) -> bool:
        """Deal with the end of a turn or a piece. False if it is a task's own, or its last."""
        if not (step := self._running.get(event.task)):
            return False
        held = step.held
        if event.task in self.held and not isinstance(event, Paused | Worked):
            return False
        self._settle(event.task, event.cpu_s)
        if step.borrowed:
            self._helping.ended(step.borrowed, event, now)
        elif held and isinstance(event, Paused):
            self._paused(held, event)
        elif held and held.lending and step.place is not None:
            if isinstance(event, Worked):
                held.lending.ledger.done(step.place, event.outcome, event.cpu_s)
            else:
                crashed = not isinstance(event, Interrupted)
                held.has_crashed |= crashed
                held.lending.ledger.lost(step.place, crashed)
        return True

    def end(self, task: int) -> float:
        """Forget a task. Returns the time of its turns and pieces, charged where each was done."""
        if not (held := self.held.pop(task, None)):
            return 0
        if task in self._running:
            self._settle(task, 0)
        self._close_round(held)
        return held.cpu_s

    def resign(self, now: float) -> None:
        """Give back every borrowed piece, and forget the offers."""
        self._helping.offers.clear()
        self._drop(lambda step: step.borrowed is not None)
        for piece in list(self._helping.borrowed):
            self._helping.ended(piece, Interrupted(0, 0), now)

    def receive(self, server: str, relayed: Relayed, now: float) -> None:
        try:
            peer, note = Peer(server, relayed.worker), notes.NOTE.decode(relayed.note)
        except msgspec.ValidationError:  # Servers pass notes on unread.
            return
        if isinstance(note, notes.ToHelper):
            self._helping.receive(peer, note, now)
            return
        if (held := self.held.get(note.task)) and isinstance(note, notes.Done):
            held.cpu_s += note.cpu_s
        if held and held.lending and held.lending.number == note.round:
            held.lending.receive(peer, note, now)
        elif not isinstance(note, notes.Done):
            self._post.reply(peer, notes.Over(note.task, note.round))

    def tick(self, now: float) -> None:
        self._helping.tick(now)
        for held in self.held.values():
            if held.lending:
                held.lending.tick(now)
        for piece in [piece for piece in self._helping.borrowed if piece.is_over]:
            self._helping.borrowed.remove(piece)
            self._drop(lambda step, piece=piece: step.borrowed is piece)  # type: ignore[misc]

    def advance(
        self,
        short_work: Callable[[], list[Account]],
        now: float,
        may_start: Callable[[Account, bool], bool] = lambda account, is_idle: True,
    ) -> None:
        """`short_work` gives the account of each other task that wants a core."""
        helping, rank = self._helping, self._shares.rank
        if not (self.held or helping.offers or helping.borrowed):
            return
        for borrowed, subject, piece in helping.ready():
            self._start_piece(subject, piece, borrowed=borrowed)
        for held in self.held.values():
            ledger = held.lending.ledger if held.lending else None
            # Many cores may be waiting for its next round, so it need not wait for its turn.
            is_due = ledger and ledger.is_complete and held.task not in self._running
            if is_due and self._free_cores() > 0 and not self._shares.is_in_debt(held.account):
                self._start_holder(held, ledger)
        if self._free_cores() <= 0:
            return
        others = short_work()
        poorest = min(map(rank, others), default=None)
        while (free := self._free_cores()) > 0:
            is_idle = free > len(others)
            wishes = (w for w in self._wishes(is_idle, now) if may_start(w.account, is_idle))
            wish = min(wishes, key=lambda each: (rank(each.account), each.order), default=None)
            if not wish or not (is_idle or poorest is None or rank(wish.account) <= poorest):
                break
            wish.start()
        if self._may_help() and (idle := self._free_cores() - len(others)) > 0:
            unasked = (each for each in helping.unasked() if may_start(self._account(each), True))
            if offered := min(unasked, key=lambda each: rank(self._account(each)), default=None):
                helping.ask(offered, idle, True, now)

    def _may_help(self) -> bool:
        """A starved machine would only keep another's score waiting."""
        return TIMES_SLOWER * self._pool.pace > 1

    def _free_cores(self) -> int:
        return self._pool.processes - self.cores

    def _wishes(self, is_idle: bool, now: float) -> Iterator[_Wish]:
        for held in self.held.values():
            ledger = held.lending.ledger if held.lending else None
            is_free = held.task not in self._running
            if is_free and (not ledger or ledger.has_outcomes or ledger.at_home or ledger.waiting):
                yield _Wish(held.account, 0, partial(self._start_holder, held, ledger))
            elif ledger and ledger.waiting and not held.has_crashed and (is_idle or ledger.is_dear):
                yield _Wish(held.account, 1, partial(self._start_beside, held, ledger))
        if (not is_idle or self.held) and self._may_help():
            count = min(self._free_cores(), math.ceil(self._shares.share))
            for offered in self._helping.unasked(only_dear=True):
                ask = partial(self._helping.ask, offered, count, False, now)
                yield _Wish(self._account(offered), 2, ask)

    def _start_holder(self, held: _Held, ledger: Ledger | None) -> None:
        if not ledger or ledger.has_outcomes:
            self._charge(held.task, held.account, PIECE_S, held)
            self._pool.resume(held.task, ledger.take_outcomes() if ledger else [])
        else:
            place = ledger.at_home.pop(0) if ledger.at_home else ledger.lend()
            self._charge(held.task, held.account, ledger.round.each_s, held, place)
            self._pool.own_piece(held.task, ledger.round.parts[place])

    def _start_beside(self, held: _Held, ledger: Ledger) -> None:
        place = ledger.lend()
        self._start_piece(held.subject, ledger.piece(place), held, place)

    def _start_piece(
        self,
        subject: Subject,
        piece: Piece,
        held: _Held | None = None,
        place: int | None = None,
        borrowed: Borrowed | None = None,
    ) -> None:
        number, account = next(self._numbers), self._account_of(subject.campaign, subject.team)
        self._charge(number, account, piece.work_s, held, place, borrowed)
        self._pool.piece(number, subject.campaign_json, subject.design, piece)

    def _paused(self, held: _Held, event: Paused) -> None:
        if event.awaited != "outcomes":
            self._close_round(held)
        if isinstance(work := event.awaited, Round):
            number, subject, ledger = next(self._numbers), held.subject, Ledger(work, held.cpu_s)
            held.lending = Lending(held.task, number, subject, ledger, self._post, held.helpers)

    def _close_round(self, held: _Held) -> None:
        held.lending = None
        self._drop(lambda step: step.held is held)

    def _drop(self, is_meant: Callable[[_Running], bool]) -> None:
        """What was charged for them stands."""
        for number in [number for number, step in self._running.items() if is_meant(step)]:
            del self._running[number]
            self._pool.drop(number)

    def _account(self, offered: Offered) -> Account:
        return self._account_of(offered.offer.campaign, offered.offer.team)

    def _charge(
        self,
        number: int,
        account: Account,
        expected_s: float,
        held: _Held | None,
        place: int | None = None,
        borrowed: Borrowed | None = None,
    ) -> None:
        is_spare = self._shares.serve(account)
        self._shares.charge(account, expected_s, is_spare)
        self._running[number] = _Running(account, is_spare, expected_s, held, place, borrowed)

    def _settle(self, number: int, cpu_s: float) -> None:
        step = self._running.pop(number)
        self._shares.charge(step.account, cpu_s - step.charged_s, step.is_spare)
        if step.held:
            step.held.cpu_s += cpu_s
