"""The store's calls on grpclib: one connection to each member, shared by all calls."""

from socket import IPPROTO_TCP, TCP_USER_TIMEOUT
from urllib.parse import urlsplit

from grpclib.client import Channel, UnaryUnaryMethod
from grpclib.encoding.base import CodecBase
from grpclib.exceptions import GRPCError, StreamTerminatedError

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_grpc import PATHS, Members
from fabricsearch.store.etcd_member import NEEDS_LEADER, UNREACHED_MS, NotSent, refusal


class _Bytes(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message, message_type):
        return message

    def decode(self, data, message_type):
        return data


class _Channel(Channel):
    async def _create_connection(self):
        """grpclib has no public way to set a socket's options, and this is too late to connect."""
        protocol = await super()._create_connection()
        socket = protocol.connection._transport.get_extra_info("socket")
        socket.setsockopt(IPPROTO_TCP, TCP_USER_TIMEOUT, UNREACHED_MS)
        return protocol


class GrpclibMembers(Members):
    def __init__(self, cluster_id, tls):
        self._cluster_id, self._channels = cluster_id, {}
        self._tls = tls and tls.client_context()
        if tls:
            self._tls.set_alpn_protocols(["h2"])

    async def exchange(self, endpoint, method, message):
        if not (channel := self._channels.get(endpoint)):
            url = urlsplit(endpoint)
            channel = _Channel(url.hostname, url.port, ssl=self._tls, codec=_Bytes())
            self._channels[endpoint] = channel
        try:
            await channel.__connect__()
        except OSError as error:
            raise NotSent(f"etcd is out of reach at {endpoint}: {error}") from error
        try:
            call = UnaryUnaryMethod(channel, PATHS[method], bytes, bytes)
            return await call(message, metadata={NEEDS_LEADER: "true"})
        except GRPCError as error:
            raise refusal(error.message or "it gave no answer") from error
        except (StreamTerminatedError, OSError) as error:
            raise Unavailable(f"the connection to {endpoint} broke: {error}") from error

    async def close(self):
        for channel in self._channels.values():
            channel.close()
