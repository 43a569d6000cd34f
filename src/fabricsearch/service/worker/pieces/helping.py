"""Pieces of scores that other agents hold: their offers, and the pieces borrowed from them."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec

from fabricsearch.fabric.design import Design
from fabricsearch.service.pool.events import Event, Interrupted, Worked
from fabricsearch.service.pool.job import Piece
from fabricsearch.service.worker.pieces import notes
from fabricsearch.service.worker.pieces.holding import Subject
from fabricsearch.service.worker.pieces.notes import KEEP_S, Peer, Post

_OFFER_S = 3 * KEEP_S
_ANSWER_S = 0.5
_FETCH_S = 3.0
"""A piece whose blobs take longer is given back."""
_BLOB_S = 10.0
_SHUN_S = 600.0
"""A score is left to others once a piece of it has crashed here: this machine may be too small."""


@dataclass(slots=True, eq=False)
class Offered:
    """A round that is worth asking for."""

    holder: Peer
    offer: notes.Offer
    until: float
    asked: int = 0
    """Cores that are kept for the answer."""
    asked_at: float = -math.inf


@dataclass(slots=True, eq=False)
class Borrowed:
    """A piece that has a core here."""

    offered: Offered
    lend: notes.Lend
    place: int
    since: float
    is_started: bool = False
    is_over: bool = False


class Helping:
    """A holder that has gone is sent a few notes more, and then forgotten."""

    def __init__(self, post: Post) -> None:
        self.offers: dict[tuple[str, int], Offered] = {}
        """By holder and task."""
        self.borrowed: list[Borrowed] = []
        self._post = post
        self._blobs: dict[str, bytes] = {}
        self._wanted_at: dict[str, float] = {}
        self._fetched_at: dict[str, float] = {}
        self._shunned: dict[tuple[str, int], float] = {}
        self._kept_at = -math.inf

    @property
    def promised(self) -> int:
        """Cores that are kept for pieces on their way."""
        asked = sum(offered.asked for offered in self.offers.values())
        return asked + sum(not piece.is_started for piece in self.borrowed)

    def unasked(self, only_dear: bool = False) -> list[Offered]:
        """Each campaign's oldest such offer. A wave of re-checks brings hundreds."""
        oldest: dict[str, Offered] = {}
        for offered in self.offers.values():
            if not offered.asked and (offered.offer.is_dear or not only_dear):
                oldest.setdefault(offered.offer.campaign, offered)
        return list(oldest.values())

    def ask(self, offered: Offered, count: int, is_idle: bool, now: float) -> None:
        offered.asked, offered.asked_at = count, now
        borrow = notes.Borrow(offered.offer.task, offered.offer.round, count, is_idle)
        self._post.reply(offered.holder, borrow)

    def receive(self, peer: Peer, note: notes.ToHelper, now: float) -> None:
        offered = self.offers.get(name := (peer.worker, note.task))
        if isinstance(note, notes.Blob):
            self._blobs[note.sha256], self._wanted_at[note.sha256] = note.data, now
        elif isinstance(note, notes.Offer):
            if offered and offered.offer.round == note.round:
                offered.holder, offered.offer, offered.until = peer, note, now + _OFFER_S
            elif name not in self._shunned:
                self.offers[name] = Offered(peer, note, now + _OFFER_S)
        elif offered and offered.offer.round == note.round:
            if isinstance(note, notes.Lend) and note.parts:
                self._borrow(offered, note, now)
            else:
                del self.offers[name]
        if isinstance(note, notes.Lend):
            self._give_back(peer, note)
        elif isinstance(note, notes.Over):
            for piece in self.borrowed:
                holder, lend = piece.offered.holder.worker, piece.lend
                piece.is_over |= (holder, lend.round) == (peer.worker, note.round)

    def ready(self) -> Iterator[tuple[Borrowed, Subject, Piece]]:
        """The pieces that can start now, which they must."""
        for each in self.borrowed:
            lend, offer = each.lend, each.offered.offer
            if not each.is_started and self._blobs.keys() >= set(lend.blobs):
                each.is_started = True
                campaign_json, text, *given = map(self._blobs.__getitem__, lend.blobs)
                design: Design = msgspec.json.decode(text, type=Design)
                subject = Subject(offer.campaign, offer.team, campaign_json, design)
                yield each, subject, Piece(lend.method, lend.parts[each.place], given, lend.each_s)

    def ended(self, piece: Borrowed, event: Event, now: float) -> None:
        self.borrowed.remove(piece)
        holder, lend = piece.offered.holder, piece.lend
        outcome = event.outcome if isinstance(event, Worked) else None
        if crashed := not isinstance(event, Worked | Interrupted):
            self._shunned[holder.worker, lend.task] = now
            self.offers.pop((holder.worker, lend.task), None)
        done = notes.Done(lend.task, lend.round, piece.place, event.cpu_s, outcome, crashed)
        self._post.reply(holder, done)

    def tick(self, now: float) -> None:
        for name, offered in list(self.offers.items()):
            if now > (offered.asked_at + _ANSWER_S if offered.asked else offered.until):
                del self.offers[name]
        if now >= self._kept_at + KEEP_S:
            self._kept_at = now
            self._keep(now)
            self._forget(now)

    def _borrow(self, offered: Offered, lend: notes.Lend, now: float) -> None:
        places = list(lend.parts)[: offered.asked]
        self.borrowed += [Borrowed(offered, lend, place, now) for place in places]
        offered.asked, offered.until = 0, now + _OFFER_S + lend.each_s
        self._wanted_at |= dict.fromkeys(lend.blobs, now)
        if missing := [
            sha256
            for sha256 in dict.fromkeys(lend.blobs)
            if sha256 not in self._blobs
            and now > self._fetched_at.get(sha256, -math.inf) + _FETCH_S
        ]:
            self._fetched_at |= dict.fromkeys(missing, now)
            self._post.reply(offered.holder, notes.Fetch(lend.task, lend.round, missing))

    def _give_back(self, holder: Peer, lend: notes.Lend) -> None:
        """The pieces of an answer that came too late, so that they need not lapse."""
        ours = {
            piece.place
            for piece in self.borrowed
            if (piece.offered.holder.worker, piece.lend.round) == (holder.worker, lend.round)
        }
        for place in sorted(lend.parts.keys() - ours):
            self._post.reply(holder, notes.Done(lend.task, lend.round, place, 0, None))

    def _keep(self, now: float) -> None:
        places = defaultdict(list)
        for piece in list(self.borrowed):
            if piece.is_started or now < piece.since + _FETCH_S:
                places[piece.offered].append(piece.place)
            else:
                self.ended(piece, Interrupted(0, 0), now)
        for offered, kept in places.items():
            keep = notes.Keep(offered.offer.task, offered.offer.round, kept)
            self._post.reply(offered.holder, keep)

    def _forget(self, now: float) -> None:
        for sha256 in [each for each, at in self._wanted_at.items() if now > at + _BLOB_S]:
            for by_hash in (self._blobs, self._wanted_at, self._fetched_at):
                by_hash.pop(sha256, None)
        self._shunned = {name: at for name, at in self._shunned.items() if now < at + _SHUN_S}
