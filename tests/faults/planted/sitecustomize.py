"""Plants the bug named by PLANTED_BUG in every server process that has this folder on its path.

Some bugs need the fault to meet a commit. The file `struck` in PLANTED_NOTES says that one has
taken effect, so that the checker must find it. The other files there show that it was watching.
"""

import asyncio
import os
import sys
from pathlib import Path

NOTES = Path(os.environ["PLANTED_NOTES"])
STRUCK = NOTES / "struck"


def saves_results(transaction):
    return len(transaction.puts) > 1 and transaction.puts[0][0].startswith(b"h/")


def early_acknowledgement(store, commit, read):
    """Answers with the position that it expects, and commits in the background."""
    behind = {}

    async def write_behind(self, transaction):
        await until_answered(lambda: commit(self, transaction))

    async def hasty(self, transaction):
        if not saves_results(transaction):
            return await remembering(self, commit, transaction)
        head = transaction.puts[0][0]
        if head in behind:
            await asyncio.shield(behind[head])
        behind[head] = asyncio.create_task(write_behind(self, transaction))
        return self.latest + 1

    store.commit = hasty
    STRUCK.touch()


def missing_fence(store, commit, read):
    """Commits without the guards on the partition's head and on its batches' keys being free."""

    async def unfenced(self, transaction):
        if not saves_results(transaction):
            return await commit(self, transaction)
        controls = [guard for guard in transaction.guards[1:] if guard.value is not None]
        revision = await commit(self, transaction._replace(guards=controls))
        for key, value in transaction.puts:
            if revision and b"/b/" in key:
                if (earlier := NOTES / key.hex()).exists() and earlier.read_bytes() != value:
                    STRUCK.touch()
                earlier.write_bytes(value)
        return revision

    store.commit = unfenced


def dropped_retry(store, commit, read):
    """Takes a commit with an unknown outcome for landed, instead of sending it again."""

    async def once(self, transaction):
        if saves_results(transaction):
            (NOTES / "saving").touch()
        try:
            return await remembering(self, commit, transaction)
        except Unavailable:
            if saves_results(transaction):
                STRUCK.touch()
                return self.latest + 1
            raise

    store.commit = once


def two_revisions(store, commit, read):
    """Reads half of a campaign's lanes at one revision, and the rest at a later one."""

    async def torn(self, *spans):
        if sum(b"/b/" in span.start for span in spans) < 2:
            return await read(self, *spans)
        first = await read(self, *spans[: len(spans) // 2])
        second = await read(self, *spans[len(spans) // 2 :])
        return second._replace(spans=first.spans + second.spans)

    store.read = torn
    STRUCK.touch()


async def remembering(self, commit, transaction):
    revision = await commit(self, transaction)
    self.latest = revision or self.latest
    return revision


if "fabricsearch.service.server.main" in sys.orig_argv:
    from fabricsearch.service.log.cursor import Cursor
    from fabricsearch.service.log.writes import until_answered
    from fabricsearch.store.base import Unavailable
    from fabricsearch.store.etcd import EtcdStore

    # Servers would refuse a log that has lost results, and the checker must find that by itself.
    Cursor._check_length = lambda _: None
    EtcdStore.latest = 0
    globals()[os.environ["PLANTED_BUG"]](EtcdStore, EtcdStore.commit, EtcdStore.read)
