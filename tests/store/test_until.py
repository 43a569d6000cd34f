"""A server that began before an era was on record gives no answer from after that."""

import contextlib

import pytest

from fabricsearch.store.base import Span, Transaction, Unavailable
from fabricsearch.store.sqlite import SqliteStore
from fabricsearch.store.until import UntilWritten


async def test_it_answers_until_the_key_is_written_and_then_sends_no_more(tmp_path):
    plain = SqliteStore(tmp_path / "store")
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := UntilWritten(plain, b"era")).close)
        revision = await store.commit(Transaction(puts=[(b"before", b"")]))
        assert (await store.read(Span(b"before"))).spans[0][0].revision == revision
        await plain.commit(Transaction(puts=[(b"era", b"")]))
        for key in (b"in flight", b"later"):
            with pytest.raises(Unavailable):
                await store.commit(Transaction(puts=[(key, b"")]))
        with pytest.raises(Unavailable):
            await store.read(Span(b"before"))
        assert (await plain.read(Span(b"later"))).spans == [[]]
