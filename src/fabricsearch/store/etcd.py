"""The store over an etcd cluster, with short deadlines and failover between members."""

import asyncio
import shutil
import time
from collections.abc import Sequence

import msgspec

from fabricsearch.store.base import (
    Entry,
    Guard,
    Snapshot,
    Span,
    StoreFull,
    Transaction,
    Unavailable,
    Usage,
    check_spans,
)
from fabricsearch.store.etcd_gateway import (
    Answer,
    EtcdConfig,
    Gateway,
    NotSent,
    Reply,
    Status,
)

SHORTEST_DEADLINE_S = 0.5
LONGEST_DEADLINE_S = 5.0
PATIENCE_S = 2.5
"""No new attempt starts after this long. It outlasts an election."""
RETRY_PAUSE_S = 0.03
FIRST_PAGE_ENTRIES = 256
PAGE_BYTES = 2 * 1024 * 1024


class _Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0

    def entry(self) -> Entry:
        return Entry(self.key, self.value, self.mod_revision)


class _Page(msgspec.Struct):
    kvs: tuple[_Pair, ...] = ()
    more: bool = False


class _Outcome(msgspec.Struct):
    response_range: _Page = msgspec.field(default_factory=_Page)


class _TransactionReply(Reply):
    succeeded: bool = False
    responses: tuple[_Outcome, ...] = ()


class _Deadline:
    """How long to wait for one answer.

    A request that was forwarded to a dead leader is never answered, so the wait starts short.
    A slow disk must still get its turn, so it follows recent answers and grows while none come.
    """

    def __init__(self) -> None:
        self._slowest_s = 0.0
        self.failing_since: float | None = None

    def seconds(self) -> float:
        failing_s = time.monotonic() - self.failing_since if self.failing_since else 0.0
        return min(LONGEST_DEADLINE_S, max(SHORTEST_DEADLINE_S, 4 * self._slowest_s, failing_s / 3))

    def answered(self, took_s: float) -> None:
        self._slowest_s = max(took_s, 0.9 * self._slowest_s)
        self.failing_since = None

    def missed(self, sent_at: float) -> None:
        self.failing_since = self.failing_since or sent_at


class EtcdStore:
    """A `Store` on etcd 3.4.23 or later. Make it inside a running event loop."""

    def __init__(self, config: EtcdConfig) -> None:
        self._config = config
        self._gateway = Gateway(config.cluster_id, config.tls)
        self._endpoints = list(config.endpoints)
        self._reads = _Deadline()
        self._commits = _Deadline()

    async def read(self, *spans: Span) -> Snapshot:
        check_spans(spans)
        first = await self._read_pages(spans, FIRST_PAGE_ENTRIES, revision=0)
        revision = first.header.revision
        return Snapshot(
            revision,
            [
                await self._read_on(span, outcome.response_range, revision)
                for span, outcome in zip(spans, first.responses, strict=True)
            ],
        )

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.check()
        puts = [{"request_put": {"key": key, "value": value}} for key, value in transaction.puts]
        deletes = [{"request_delete_range": _bounds(span)} for span in transaction.deletes]
        request = {"compare": list(map(_compare, transaction.guards)), "success": deletes + puts}
        reply = await self._call("kv/txn", request, _TransactionReply, repeatable=False)
        return reply.header.revision if reply.succeeded else None

    async def usage(self) -> Usage:
        status = await self._call("maintenance/status", {}, Status, repeatable=True)
        quota_bytes = self._config.quota_bytes
        used_bytes = quota_bytes if status.out_of_space else status.db_size_in_use
        return Usage(used_bytes, quota_bytes, shutil.disk_usage(self._config.folder).free)

    async def close(self) -> None:
        await self._gateway.close()

    async def _read_pages(
        self, spans: Sequence[Span], most: int, revision: int
    ) -> _TransactionReply:
        ranges = [
            _bounds(span) | {"limit": min(span.limit or most, most), "revision": revision}
            for span in spans
        ]
        request = {"success": [{"request_range": each} for each in ranges]}
        return await self._call("kv/txn", request, _TransactionReply, repeatable=True)

    async def _read_on(self, span: Span, page: _Page, revision: int) -> list[Entry]:
        """All of a span, given its first page. Later pages are sized to hold about `PAGE_BYTES`."""
        entries = [pair.entry() for pair in page.kvs]
        while page.more and len(entries) != span.limit:
            page_bytes = sum(len(pair.key) + len(pair.value) for pair in page.kvs)
            most = max(1, min(4 * len(page.kvs), len(page.kvs) * PAGE_BYTES // page_bytes))
            rest = Span(entries[-1].key + b"\0", span.end, span.limit and span.limit - len(entries))
            page = (await self._read_pages([rest], most, revision)).responses[0].response_range
            entries += [pair.entry() for pair in page.kvs]
        return entries

    async def _call(
        self, path: str, request: object, answer: type[Answer], *, repeatable: bool
    ) -> Answer:
        """Try members in turn. What is not `repeatable` moves on only if it was never taken."""
        deadline = self._reads if repeatable else self._commits
        began = time.monotonic()
        while True:
            endpoint, sent_at = self._endpoints[0], time.monotonic()
            timeout_s = max(deadline.seconds(), sent_at - began)
            try:
                if deadline.failing_since:
                    await self._probe(endpoint, timeout_s / 4)
                reply = await self._gateway.call(
                    f"{endpoint}/v3/{path}", request, answer, timeout_s
                )
            except StoreFull:
                raise
            except Unavailable as error:
                deadline.missed(sent_at)
                self._leave(endpoint)
                may_resend = repeatable or isinstance(error, NotSent)
                if not may_resend or time.monotonic() - began > PATIENCE_S:
                    raise Unavailable(f"no majority of the nodes answered ({error})") from error
                await asyncio.sleep(RETRY_PAUSE_S)
            else:
                deadline.answered(time.monotonic() - sent_at)
                return reply

    async def _probe(self, endpoint: str, timeout_s: float) -> None:
        """While calls are failing, do not spend a whole deadline on a member that has hung."""
        try:
            await self._gateway.call(f"{endpoint}/v3/maintenance/status", {}, Status, timeout_s)
        except Unavailable as error:
            raise NotSent(str(error)) from error

    def _leave(self, endpoint: str) -> None:
        """Put a member that failed last in line."""
        if self._endpoints[0] == endpoint:
            self._endpoints.append(self._endpoints.pop(0))


def _bounds(span: Span) -> dict[str, object]:
    return {"key": span.start, "range_end": span.end}


def _compare(guard: Guard) -> dict[str, object]:
    if guard.value is None:
        return {"key": guard.key, "target": "VERSION", "version": 0}
    return {"key": guard.key, "target": "VALUE", "value": guard.value}
