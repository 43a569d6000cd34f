"""Designs that a new search screens first, stored with its campaign."""

from collections.abc import Sequence

from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.search.task import Task
from fabricsearch.service.log.blobs import Blob, read_blob
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.reuse.own import ABOUT_OWN, own_left_out
from fabricsearch.simulate.result import NO_FRONT
from fabricsearch.store.base import Entry, Store

MOST_SEEDS = 10_000
"""They are part of the commit that creates the campaign."""


def own_seed(design: Design, key: str, name: str | None) -> Task:
    """A user's wiring, with the key and the name that it had, in case it no longer fits."""
    return Task("screen", design, "user", known_as=name, key=key)


class Seeds:
    """A breeder's seeds, and which of users' own among them the workers have refused."""

    def __init__(self, stored: Sequence[Task], note: str) -> None:
        own = [seed for seed in stored if seed.source == "user"]
        self._keys = {seed.design: seed.key for seed in own}
        self.own_keys = {seed.key for seed in own}
        self._names = {seed.key: seed.known_as for seed in own if seed.key and seed.known_as}
        self._problems: dict[str, str] = {}
        self._note = note.partition(ABOUT_OWN)[0]  # A successor meets the same refusals.
        self.tasks = [
            Task("screen", seed.design, "user") if seed.source == "user" else seed
            for seed in stored
        ]

    def refused(self, task: Task, problem: str) -> None:
        if task.source == "user" and (key := self._keys.get(task.design)):
            self._problems[key] = problem or "its cable list could not be read"

    def note(self, reused: str | None) -> str | None:
        """For the status, if there is anything to add. `reused` is what the first phase came to."""
        if not self._problems:
            return reused
        return (reused or self._note) + own_left_out(self._problems, self._names)


async def blob_of_seeds(seeds: Sequence[Task]) -> Blob:
    return await Blob.of(encode(seeds[:MOST_SEEDS]))


async def read_seeds(store: Store, campaign: str, sha256: str) -> list[Task]:
    """A very dear one that is no user's waits for a front, like a textbook build."""
    blob = Entry(sha256.encode(), await read_blob(store, campaign, sha256), 0)
    seeds = decode(blob, list[Task])
    return [seed if seed.source == "user" else replace(seed, rivals=NO_FRONT) for seed in seeds]
