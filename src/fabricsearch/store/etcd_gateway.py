"""Single calls to one etcd member through its JSON gateway, for supervisors' many rare ones."""

import asyncio
from typing import TypeVar

import aiohttp
import msgspec

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_member import NEEDS_LEADER, NotSent, out_of_space, refusal, socket_for
from fabricsearch.store.tls import Tls


class Header(msgspec.Struct):
    """Who answered, and as of which revision."""

    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class Reply(msgspec.Struct):
    """Any answer. The gateway leaves out zero values and quotes 64-bit numbers."""

    header: Header


class Status(Reply, rename="camel"):
    """One member's own view, which needs no majority."""

    leader: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    errors: tuple[str, ...] = ()

    @property
    def out_of_space(self) -> list[int]:
        return out_of_space(self.errors)


Answer = TypeVar("Answer", bound=Reply)


class Gateway:
    """Connections to the members of one cluster. Make it inside a running event loop."""

    def __init__(self, cluster_id: int, tls: Tls | None) -> None:
        self._cluster_id = cluster_id
        connector = aiohttp.TCPConnector(
            ssl=tls.client_context() if tls else True, limit=0, socket_factory=socket_for
        )
        self.session = aiohttp.ClientSession(
            connector=connector,
            timeout=aiohttp.ClientTimeout(),
            read_bufsize=2**20,
            headers={f"Grpc-Metadata-{NEEDS_LEADER}": "true"},
        )

    async def call(
        self, url: str, request: object, answer: type[Answer], timeout_s: float
    ) -> Answer:
        """Send `request` once, and take the answer only if it comes from this cluster."""
        body = await self.post(url, request, timeout_s)
        try:
            decoded = msgspec.json.decode(body, type=answer, strict=False)
        except msgspec.DecodeError as error:
            raise Unavailable(f"{url} did not answer as etcd does: {error}") from error
        if decoded.header.cluster_id != self._cluster_id:
            raise Unavailable(f"{url} belongs to another cluster")
        return decoded

    async def post(self, url: str, request: object, timeout_s: float) -> bytes:
        """Send `request` once, and return the answer's body."""
        try:
            async with (
                asyncio.timeout(timeout_s),
                self.session.post(url, data=msgspec.json.encode(request)) as reply,
            ):
                body = await reply.read()
        except aiohttp.ClientConnectorError as error:
            raise NotSent(f"etcd is out of reach: {error}") from error
        except TimeoutError as error:
            raise Unavailable(f"no answer from {url} in {timeout_s:.1f} s") from error
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"the connection to {url} broke: {error}") from error
        if not reply.ok:
            raise _refusal(body)
        return body

    async def close(self) -> None:
        """Close every connection."""
        await self.session.close()


def _refusal(body: bytes) -> Unavailable:
    try:
        message = str(msgspec.json.decode(body, type=dict)["message"])
    except (msgspec.DecodeError, KeyError):
        message = body[:200].decode(errors="replace")
    return refusal(message)
