"""A stopped node's store as a witness, while a copy of it is brought up to date."""

import asyncio
from pathlib import Path

from fabricsearch.service.node.catch_up.second_opinion import contradictions
from fabricsearch.service.node.catch_up.uncompacted import unreplaced
from fabricsearch.service.node.etcd_files.bolt import Pair, tree_in
from fabricsearch.service.node.etcd_files.contents import Contents, contents_of, keys_of, values_in
from fabricsearch.service.node.etcd_files.errors import UNREADABLE


class OwnStore:
    """Reading a damaged file raises as `bolt` does."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with path.open("rb", buffering=0) as file:
            self.contents = contents_of(tree_in(file), None)

    async def missed_by(self, other: Contents) -> set[bytes]:
        """Its entries that the other has lost or changed. If it is unreadable, it has no say."""
        differing = await asyncio.to_thread(contradictions, self.contents, other)
        try:
            differing |= await unreplaced(self.contents, self._keys, other)
        except UNREADABLE:
            return set()
        return differing & self.contents.sizes.keys()

    async def _keys(self, names: list[bytes]) -> list[Pair]:
        with self._path.open("rb", buffering=0) as file:
            return await asyncio.to_thread(lambda: keys_of(values_in(tree_in(file), names)))
