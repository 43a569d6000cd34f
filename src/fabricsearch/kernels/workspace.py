"""The memory of one screen, and the count of its work."""

import weakref

from fabricsearch.kernels.arena import Arena, new_arena, release_to
from fabricsearch.kernels.memory import SPARES
from fabricsearch.kernels.structs import Struct


class Workspace(Struct):
    """Its arenas are allocated once, and serve one wiring after another."""

    lasting: Arena
    """Until the screen ends."""
    scratch: Arena
    """Whoever takes from it releases it, or leaves that to a caller."""
    demands: Arena
    """Until they have been spread."""
    work_ns: int
    """Counted and not timed, so the same on every machine and whatever is cached."""


_MOST_IDLE = 2
"""A screen needs a second workspace for an outage, or for switches that it keeps apart."""
_idle: list[tuple[Workspace, dict[str, Arena]]] = []
SPARES.append(_idle)


class Lease:
    """A workspace. Once this is gone it is emptied, and it may be lent again."""

    def __init__(self) -> None:
        self.workspace, self.arenas = _idle.pop() if _idle else _new_workspace()
        self.lasting, self.scratch = self.arenas["lasting"], self.arenas["scratch"]
        self.workspace.work_ns = 0
        bottoms = [(arena, arena.top) for arena in self.arenas.values()]
        weakref.finalize(self, _hand_back, self.workspace, self.arenas, bottoms)


def _hand_back(
    workspace: Workspace, arenas: dict[str, Arena], bottoms: list[tuple[Arena, int]]
) -> None:
    for arena, bottom in bottoms:
        release_to(arena, bottom)
    _idle[:] = [*_idle, (workspace, arenas)][-_MOST_IDLE:]


def _new_workspace() -> tuple[Workspace, dict[str, Arena]]:
    arenas = {name: new_arena() for name in ("lasting", "scratch", "demands")}
    release_to(arenas["lasting"], arenas["lasting"].top)  # So that no finaliser has to compile it.
    return Workspace(**arenas), arenas
