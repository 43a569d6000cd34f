"""Give the last places in a budget to the screens that are ready first. It has no clock.

A search that leased only as many screens as it has places would pay a round trip for each one that
is not saved, and would wait for the slowest. So it leases a few more, which stand by at their
workers once they are scored. A place passes on only when the worker that had it has given it up.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.task import Task
from fabricsearch.service.server.breeder.setbacks import Leased

ByWorker = dict[str, list[str]]
"""The names of leases."""


@dataclass(slots=True)
class Lease:
    """A task that a worker has."""

    task: Leased
    worker: str
    renewed_at: float
    granted_at: float
    is_revoked: bool = False
    """Whether its worker has been told to give it up."""


class Standbys:
    """It reads the breeder's leases, which end only by their workers' reports or by lapsing."""

    def __init__(self, explorer: Explorer | OfferSearch, leases: Mapping[str, Lease]) -> None:
        self._explorer, self._leases = explorer, leases
        self._is_ready: dict[str, bool] = {}
        """By lease, for those that have no place."""

    def add(self, name: str) -> None:
        """Take in a lease whose task stands by."""
        self._is_ready[name] = False

    def note_ready(self, name: str) -> None:
        """Its worker has scored it."""
        if name in self._is_ready:
            self._is_ready[name] = True

    def give_places(self) -> ByWorker:
        """Those that are ready get the places that are free."""
        placed: ByWorker = defaultdict(list)
        for name, is_ready in list(self._is_ready.items()):
            if not (lease := self._leases.get(name)) or lease.is_revoked:
                del self._is_ready[name]
            elif is_ready and isinstance(lease.task, Task) and self._explorer.place(lease.task):
                del self._is_ready[name]
                placed[lease.worker].append(name)
        return dict(placed)

    def revoke(self) -> ByWorker:
        """The stragglers, once enough are ready to replace them all. In the end, the surplus."""
        revoked: ByWorker = defaultdict(list)
        is_spent = self._explorer.spent >= self._explorer.budget
        for name in self._is_ready if is_spent else self._overtaken():
            lease = self._leases[name]
            if isinstance(lease.task, Task) and (
                self._is_ready.get(name) or not lease.task.is_firm
            ):
                lease.is_revoked = True
                revoked[lease.worker].append(name)
        return dict(revoked)

    def _overtaken(self) -> list[str]:
        leases, ready = self._leases, (name for name, is_so in self._is_ready.items() if is_so)
        waiting = Counter(leases[name].task.design.offer for name in ready)
        behind: dict[str, list[str]] = {offer: [] for offer in waiting}
        for name, lease in leases.items() if waiting else ():
            task = lease.task
            if isinstance(task, Task) and task.is_replaceable and task.design.offer in behind:
                behind[task.design.offer].append(name)
        overtaken = (names for offer, names in behind.items() if len(names) <= waiting[offer])
        return [name for names in overtaken for name in names if not leases[name].is_revoked]
