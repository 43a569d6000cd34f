"""What lets a new search give out useful work before it has been told a long log."""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.front import points_of
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import RECHECKS, Result

MOST_OF_EACH = 512


class Handover(Struct, frozen=True):
    """Its size does not grow with the log. An old one is as safe as a new one."""

    parents: list[Result]
    rechecks: list[Task]

    @classmethod
    def of(cls, front: Sequence[Result], queued: Sequence[Task]) -> "Handover":
        """An even sample of the front, and the re-checks that will be the last to start.

        Cable lists are left out, as they may be large. A successor finds open bounds by itself.
        """
        parents = front[:: 1 + len(front) // MOST_OF_EACH]
        lean = [replace(parent, workloads={}, needs=b"") for parent in parents]
        rechecks = [t for t in queued if t.stage in RECHECKS and isinstance(t.design, Genome)]
        return cls(lean, rechecks[-MOST_OF_EACH:])


class Stopgap:
    """Breeds from a handover's parents, for a log that has spent so much of the budget."""

    def __init__(self, parents: list[Result], spent: int, proposer: Proposer) -> None:
        self.spent = spent
        self._rivals = rivals_of(points_of(parents)) or None
        self._proposer = proposer.understudy(seed=spent)
        for parent in parents:
            self._proposer.tell(parent)

    def next_screen(self) -> Task | None:
        """It may repeat a result that is still to be told, which costs a worker only its key."""
        if not (proposal := self._proposer.propose()):
            return None
        return Task(
            "screen", proposal.genome, rivals=self._rivals, allowance_s=proposal.allowance_s
        )
