"""Designs that a new search screens first, stored with its campaign."""

from collections.abc import Sequence

from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.search.task import Task
from fabricsearch.service.log.blobs import Blob, read_blob
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.server.reuse.own import ABOUT_OWN, own_left_out
from fabricsearch.simulate.result import NO_FRONT
from fabricsearch.store.base import Entry, Store

MOST_SEEDS = 10_000
"""They are part of the commit that creates the campaign."""


def own_seed(design: Design, key: str, name: str | None) -> Task:
    """A user's wiring, with the key and the name that it had, in case it no longer fits."""
    return Task("screen", design, "user", known_as=name, key=key)


class Seeds:
    """A breeder's seeds, and what has become of users' own among them.

    One that names no offer is tried under each, and has another key under each.
    """

    def __init__(self, stored: Sequence[Task], note: str, offers: Sequence[str]) -> None:
        own = {seed.key: seed for seed in stored if seed.source == "user" and seed.key}
        self.own_keys = own.keys()
        self._names = {key: seed.known_as for key, seed in own.items() if seed.known_as}
        self._problems: dict[str, str] = {}
        self._note = note.partition(ABOUT_OWN)[0]  # A successor meets the same refusals.
        self._old_keys: dict[Design, list[str]] = {}
        self._new_keys: dict[str, dict[str, str | None]] = {}
        """By old key and offer: None until it is tried, and empty if it is refused."""
        self._rekeyed: dict[str, list[str]] = {}
        for key, seed in own.items():
            if (named := seed.design.offer) and named not in offers:
                self._problems[key] = f"the quote has no offer {named}"
                continue
            self._new_keys[key] = dict.fromkeys(offers if offers and not named else [named])
            for offer in self._new_keys[key]:
                self._old_keys.setdefault(replace(seed.design, offer=offer), []).append(key)
        self.tasks = [
            Task("screen", seed.design, "user") if seed.source == "user" else seed
            for seed in stored
            if seed.key not in self._problems
        ]

    def saved(self, design: Design, key: str) -> None:
        if self._old_keys:
            self._ended(design, key, "")

    def refused(self, task: Task, problem: str) -> None:
        if task.source == "user" and task.stage == "screen":
            self._ended(task.design, "", problem or "its cable list could not be read")

    def take_rekeyed(self) -> dict[str, list[str]]:
        """By old key, the new ones of those that have ended under all their offers since."""
        rekeyed, self._rekeyed = self._rekeyed, {}
        return rekeyed

    def note(self, reused: str | None) -> str | None:
        """For the status, if there is anything to add. `reused` is what the first phase came to."""
        if not self._problems:
            return reused
        return (reused or self._note) + own_left_out(self._problems, self._names)

    def _ended(self, design: Design, key: str, problem: str) -> None:
        for old in self._old_keys.get(design, ()):
            by_offer = self._new_keys[old]
            if by_offer[design.offer]:
                continue
            by_offer[design.offer] = key
            if None in by_offer.values():
                continue
            self._problems.pop(old, None)
            if not (new := list(filter(None, by_offer.values()))):
                self._problems[old] = problem
            elif new != [old]:
                self._rekeyed[old] = new


async def blob_of_seeds(seeds: Sequence[Task]) -> Blob:
    return await Blob.of(encode(seeds[:MOST_SEEDS]))


async def read_seeds(store: Store, campaign: str, sha256: str) -> list[Task]:
    """A very dear one that is no user's waits for a front, like a textbook build."""
    blob = Entry(sha256.encode(), await read_blob(store, campaign, sha256), 0)
    seeds = decode(blob, list[Task])
    return [seed if seed.source == "user" else replace(seed, rivals=NO_FRONT) for seed in seeds]
