"""The store's transactions through etcd's JSON gateway, as in 0.2.0."""

import msgspec

from fabricsearch.store.etcd_gateway import Gateway, Reply


class _Pair(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _Page(msgspec.Struct):
    kvs: list[_Pair] = []
    more: bool = False


class _Outcome(msgspec.Struct):
    response_range: _Page | None = None


class _Reply(Reply):
    succeeded: bool = False
    responses: list[_Outcome] = []


class GatewayMembers(Gateway):
    async def call(self, endpoint, method, request, timeout_s):
        return await super().call(f"{endpoint}/v3/kv/txn", request, _Reply, timeout_s)
