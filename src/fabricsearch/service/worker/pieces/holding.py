"""What the agent that holds a paused score tells its helpers."""

import hashlib
import math
from collections import defaultdict
from functools import cached_property
from typing import NamedTuple

import msgspec

from fabricsearch.fabric.design import Design
from fabricsearch.service.worker.pieces import notes
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.service.worker.pieces.notes import KEEP_S, LOAN_S, Peer, Post

_OFFERS_A_SERVER = 16
"""Each server then passes a round's blobs on to this many helpers at most."""
_MOST_OFFERS = 512
_OFFER_AGAIN_S = 0.1


class Subject(NamedTuple):
    """Whose wiring is being scored."""

    campaign: str
    team: str
    campaign_json: bytes
    design: Design


class Lending:
    """One round of a paused score, as other machines see it."""

    def __init__(
        self,
        task: int,
        number: int,
        subject: Subject,
        ledger: Ledger,
        post: Post,
        helpers: dict[str, int],
    ) -> None:
        """`helpers` outlives it. It says which have the wiring open, and on how many cores."""
        self.number, self.ledger, self._helpers = number, ledger, helpers
        self._name, self._subject, self._post = (task, number), subject, post
        self._offers, self._offer_at = 0, -math.inf
        self._fetched: defaultdict[tuple[str, str], list[str]] = defaultdict(list)

    def receive(self, peer: Peer, note: notes.ToHolder, now: float) -> None:
        ledger = self.ledger
        if isinstance(note, notes.Borrow):
            self._post.reply(peer, self._lend(peer.worker, note, now))
        elif isinstance(note, notes.Fetch):
            for sha256 in note.blobs:
                self._fetched[peer.server, sha256].append(peer.worker)
        elif isinstance(note, notes.Keep):
            ledger.renew(peer.worker, note.places, now + LOAN_S)
        elif note.outcome is not None:
            ledger.done(note.place, note.outcome, note.cpu_s)
        elif ledger.is_lent(note.place, peer.worker):
            ledger.lost(note.place, note.crashed)

    def tick(self, now: float) -> None:
        self.ledger.lapse(now)
        for (server, sha256), workers in self._fetched.items():
            blob = notes.Blob(*self._name, sha256, dict(self._blobs)[sha256])
            self._post.send(server, workers, 0, blob)
        self._fetched.clear()
        if len(self.ledger.round.parts) > 1 and self.ledger.waiting and now >= self._offer_at:
            self._offer()
            self._offers += 1
            self._offer_at = now + min(KEEP_S, self._offers * _OFFER_AGAIN_S)

    def _offer(self) -> None:
        """To enough workers for all that waits. Earlier helpers get the first chance."""
        subject, waiting = self._subject, len(self.ledger.waiting)
        offer = notes.Offer(*self._name, subject.campaign, subject.team, self.ledger.is_dear)
        known = [*reversed(self._helpers)][:waiting] if not self._offers else []
        others = min(_MOST_OFFERS, waiting - sum(map(self._helpers.__getitem__, known)))
        for first in range(0, len(known), _OFFERS_A_SERVER):
            self._post.send("", known[first : first + _OFFERS_A_SERVER], 0, offer)
        for left in range(others, 0, -_OFFERS_A_SERVER):
            self._post.send("", [], min(left, _OFFERS_A_SERVER), offer)

    def _lend(self, worker: str, borrow: notes.Borrow, now: float) -> notes.Lend:
        """Pieces that are given the same."""
        ledger, work, parts, used = self.ledger, self.ledger.round, dict[int, bytes](), list[int]()
        while len(parts) < borrow.count and ledger.waiting and (borrow.is_idle or ledger.is_dear):
            if parts and work.used_by(ledger.waiting[0]) != used:
                break
            place = ledger.lend(worker, now + LOAN_S)
            parts[place], used = work.parts[place], work.used_by(place)
        if not parts:
            return notes.Lend(*self._name, parts)
        self._helpers[worker] = max(len(parts), self._helpers.pop(worker, 0))
        campaign, design, *given = (sha256 for sha256, _ in self._blobs)
        blobs = [campaign, design, *map(given.__getitem__, used)]
        return notes.Lend(*self._name, parts, work.method, work.each_s, blobs)

    @cached_property
    def _blobs(self) -> list[tuple[str, bytes]]:
        design = msgspec.json.encode(self._subject.design)
        blobs = self._subject.campaign_json, design, *self.ledger.round.given
        return [(hashlib.sha256(data).hexdigest(), data) for data in blobs]
