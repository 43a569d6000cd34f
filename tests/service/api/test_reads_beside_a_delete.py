"""A read that a deletion overtakes gives all that the campaign had, or says that it has gone."""

import asyncio
import itertools
import shutil
from functools import partial
from types import SimpleNamespace

import pytest

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.server.api.proposals import marked_results, proposals_of
from fabricsearch.service.server.assembly import new_context
from fabricsearch.service.server.campaigns import Campaigns
from fabricsearch.service.server.reader.view import Views
from fabricsearch.store.sqlite import SqliteStore
from tests.fixtures.make import HERE


class Overtaken(SqliteStore):
    """Holds up one of the coming reads until the others have ended, and something has happened."""

    countdown, event = -1, None

    async def read(self, *spans, **options):
        self.countdown -= 1
        if self.countdown == 0:
            await asyncio.sleep(0.05)
            await self.event()
        return await super().read(*spans, **options)


async def is_overtaken(folder, read, number):
    shutil.unpack_archive(HERE / "0.4.0/embedded.zip", folder)
    store = Overtaken(folder / "store.sqlite")
    context = new_context(store, Settings(cluster="c", name="s", url="", partitions=1))
    campaigns = Campaigns(context, Views(store), None, asyncio.Event())
    try:
        [name] = (each.id for each in await campaigns.statuses(None) if each.name == "finished")
        ask = partial(read, SimpleNamespace(store=store, campaigns=campaigns), None, name)
        whole = await ask()
        store.countdown, store.event = number, partial(campaigns.delete, None, name)
        assert await ask() == whole
    except NotFound:
        pass
    finally:
        await store.close()
    return store.countdown < 0 and store.event


@pytest.mark.parametrize("read", [proposals_of, partial(marked_results, stage="screen")])
async def test_no_note_is_missing(tmp_path, read):
    for number in itertools.count(1):
        if not await is_overtaken(tmp_path / str(number), read, number):
            break
    assert number > 1
