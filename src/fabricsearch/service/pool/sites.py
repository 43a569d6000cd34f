"""Do pieces of a score that another process holds."""

import time
from functools import partial
from typing import Any

from fabricsearch.service.pool.heap import USUAL_BYTES, allowed_bytes, resident_bytes, shrink
from fabricsearch.service.pool.job import Engine, Job, Piece
from fabricsearch.service.pool.turns import Turns
from fabricsearch.simulate.pieces import DIVISIBLE, LAST_PHASE

_KEPT_S = 3.0
"""Beside other work, unless the process is larger than usual."""


class Sites:
    """Keeps the site and the arguments of its last piece, since the next will want the same."""

    def __init__(self, engine: Engine, turns: Turns) -> None:
        self._engine, self._turns = engine, turns
        self._opened: object = None
        self._site: object = None
        self._given: dict[tuple[str, int, bytes], Any] = {}
        self._kept_until, self._before_bytes = 0.0, 0

    def do(self, job: Job, piece: Piece) -> bytes:
        """The piece's outcome."""
        method = DIVISIBLE[piece.method]
        wanted = method.site, method.phase, method.layout, job.campaign_json, job.design
        if self._opened != wanted:
            self._before_bytes = self._before_bytes if self._opened else resident_bytes()
            self.close()
            built = self._engine.build(job)
            candidate = built if method.phase == LAST_PHASE else built.phases[method.phase]
            self._site = self._engine.site(job, candidate, method)
            self._opened = wanted
        names = [(method.name, place, packed) for place, packed in enumerate(piece.given)]
        kept = self._given = {name: self._given[name] for name in names if name in self._given}
        kept |= {name: method.given(*name[1:]) for name in names if name not in kept}
        work, parts = partial(method.function, self._site), method.parts(piece.parts)
        given = [kept[name] for name in names]
        outcome = self._turns.do_piece(work, parts, piece.work_s / len(parts), given)
        self._kept_until = time.monotonic() + _KEPT_S * (resident_bytes() < USUAL_BYTES)
        return outcome

    def give_way(self) -> None:
        """Call this before other work."""
        if self._opened and time.monotonic() >= self._kept_until:
            self.close()
            if resident_bytes() > allowed_bytes(self._before_bytes):
                shrink(self._before_bytes)  # The heap took the site's memory to be needed.

    def close(self) -> None:
        """Let its memory go."""
        self._opened, self._site, self._given = None, None, {}
