"""What the holder of a long score and its helpers tell each other. Servers only pass it on.

Any note may be lost, late or repeated. That costs a piece at most, which is then done again.
"""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
from msgspec import Struct

from fabricsearch.service.wire.protocol import Relay

KEEP_S = 0.5
"""How often an offer is repeated, and a helper says which pieces it has."""
LOAN_S = 2.0
"""A piece is lent to another once its helper has been silent for this long."""


class _Note(Struct, frozen=True, tag=str.lower, gc=False):
    task: int
    round: int
    """Both are the holder's numbers, and neither is used again."""


class Offer(_Note, frozen=True):
    """Pieces are waiting."""

    campaign: str
    team: str
    is_dear: bool
    """Whether they are worth a core that has other work."""


class Borrow(_Note, frozen=True):
    """A helper has cores for this many."""

    count: int
    is_idle: bool


class Lend(_Note, frozen=True):
    """The answer, perhaps with none."""

    parts: dict[int, bytes]
    """By each piece's place in the round."""
    method: str = ""
    each_s: float = 0
    blobs: list[str] = []
    """The hashes of the campaign, the design, and all that the parts are given."""


class Fetch(_Note, frozen=True):
    """The helper lacks these blobs."""

    blobs: list[str]


class Blob(_Note, frozen=True):
    """One of them."""

    sha256: str
    data: bytes


class Keep(_Note, frozen=True):
    """The helper still has these pieces."""

    places: list[int]


class Done(_Note, frozen=True):
    """The helper has let a piece go, with its outcome unless it was lost."""

    place: int
    cpu_s: float
    outcome: bytes | None
    crashed: bool = False


class Over(_Note, frozen=True):
    """The round needs nothing more."""


ToHolder = Borrow | Fetch | Keep | Done
ToHelper = Offer | Lend | Blob | Over
NOTE: msgspec.json.Decoder[ToHolder | ToHelper] = msgspec.json.Decoder(ToHolder | ToHelper)


class Peer(NamedTuple):
    """Another worker, and the server through which it was last heard."""

    server: str
    worker: str


class Post:
    """An answer goes back the way that its question came, since that way has just worked."""

    def __init__(
        self, put: Callable[[tuple[str, Relay]], None], connected: set[str], turn: int
    ) -> None:
        self._put, self._connected, self._turn = put, connected, turn

    def reply(self, peer: Peer, note: ToHolder | ToHelper) -> None:
        self.send(peer.server, [peer.worker], 0, note)

    def send(self, server: str, to: list[str], others: int, note: ToHolder | ToHelper) -> None:
        """To some workers, and some others that the server picks. If it is lost, the next does."""
        if server not in self._connected and self._connected:
            self._turn += 1
            server = sorted(self._connected)[self._turn % len(self._connected)]
        self._put((server, Relay(to, others, msgspec.Raw(msgspec.json.encode(note)))))
