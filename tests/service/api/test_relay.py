"""A server that is asked in another cluster's name does not answer."""

import socket
from types import SimpleNamespace

from fabricsearch.service.app import serve_api
from fabricsearch.service.assembly import Server
from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.service.common.settings import Counters
from tests.service.api.test_failures import as_admin, hold_open, serving
from tests.service.api.test_failures import store as store


def marking(answer):
    async def status(team, campaign):
        return answer

    return SimpleNamespace(status=status)


async def test_another_cluster_at_a_known_address_is_not_believed(store):
    listener = socket.create_server(("127.0.0.1", 0))
    homes = SimpleNamespace(home_of=lambda _: None, is_alive=lambda _: True)
    old = Server(marking("old"), SimpleNamespace(serve=hold_open), Counters(), homes)
    async with (
        serve_api(old, store, first_tokens=FirstTokens.of("a", "old"), listener=listener, tls=None),
        serving(store, marking("home")) as home,
    ):
        foreign = f"http://127.0.0.1:{listener.getsockname()[1]}"
        for url, expected in (home, "home"), (foreign, "own"):
            async with serving(store, marking("own"), url) as own, as_admin(own) as session:
                assert await (await session.get("/v1/campaigns/c")).json() == expected
