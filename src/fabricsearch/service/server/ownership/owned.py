"""Start and stop shells as assignments come and go."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping
from typing import Generic, NamedTuple, TypeVar

from fabricsearch.service.common.errors import Damaged, sole_error
from fabricsearch.service.server.breeder.shell import BreederShell
from fabricsearch.service.server.ownership.directory import GuardedAssignment
from fabricsearch.service.server.partition.shell import PartitionShell

log = logging.getLogger(__name__)

_REST_S = 0.5
"""Between the end of a shell and the next epoch of the same assignment."""

Name = TypeVar("Name", int, str)
Shell = TypeVar("Shell", PartitionShell, BreederShell)


class _Term(NamedTuple):
    epoch: int
    task: asyncio.Task[None]


class Owned(Generic[Name, Shell]):
    """The shells of the assignments that name this server. An epoch is run once at most.

    `failed` is told of each that ends with an error.
    """

    def __init__(
        self,
        owner: str,
        make: Callable[[Name, GuardedAssignment], Shell],
        failed: Callable[[Name, GuardedAssignment, Exception], Awaitable[None]] | None = None,
    ) -> None:
        self.shells: dict[Name, Shell] = {}
        self._owner = owner
        self._make: Callable[[Name, GuardedAssignment], Shell] = make
        self._failed: Callable[[Name, GuardedAssignment, Exception], Awaitable[None]] | None = (
            failed
        )
        self._terms: dict[Name, _Term] = {}

    def follow(self, assigned: Mapping[Name, GuardedAssignment], group: asyncio.TaskGroup) -> None:
        ours = {
            name: held for name, held in assigned.items() if held.assignment.owner == self._owner
        }
        for name, term in list(self._terms.items()):
            if name not in ours or ours[name].assignment.epoch != term.epoch:
                term.task.cancel()
                del self._terms[name], self.shells[name]
        for name, held in ours.items():
            if name not in self._terms:
                self.shells[name] = shell = self._make(name, held)
                task = group.create_task(self._run(name, held, shell))
                self._terms[name] = _Term(held.assignment.epoch, task)

    def has_ended(self, name: Name) -> bool:
        """Whether the assignment is still ours, but needs a new epoch."""
        return name in self._terms and self._terms[name].task.done()

    async def _run(self, name: Name, held: GuardedAssignment, shell: Shell) -> None:
        try:
            with sole_error():
                await shell.run()
        except Exception as error:
            if not isinstance(error, Damaged):
                log.exception("an owner stopped, and will start again in a new epoch")
            if self._failed:
                await self._failed(name, held, error)
        await asyncio.sleep(_REST_S)
