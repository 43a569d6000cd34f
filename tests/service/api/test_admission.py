"""How many reads a starved server takes on at once."""

import asyncio
from types import SimpleNamespace

from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.sqlite import SqliteStore
from tests.service.api.test_failures import as_admin, serving


async def test_a_starved_server_that_answers_no_read_refuses_some(tmp_path, monkeypatch):
    monkeypatch.setattr(STRAIN, "stretch", lambda: 8)
    fates, free = asyncio.Queue(), asyncio.Event()

    async def marked(*_):
        fates.put_nowait("taken on")
        await free.wait()
        return b"[]"

    async def read():
        async with session.get("/v1/campaigns/any/marked") as response:
            fates.put_nowait(response.status)

    store = SqliteStore(tmp_path / "store.sqlite")
    async with serving(store, SimpleNamespace(marked=marked)) as url, as_admin(url) as session:
        reads = [asyncio.create_task(read()) for _ in range(90)]
        seen = {await fates.get() for _ in reads}
        free.set()
        await asyncio.gather(*reads)
    await store.close()
    assert seen == {"taken on", 503}
