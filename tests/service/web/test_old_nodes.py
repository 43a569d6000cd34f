"""Nodes that have yet to be upgraded pass their pages' requests on to upgraded ones."""

from types import SimpleNamespace

import msgspec
import pytest

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.web import front_pages
from tests.report import samples
from tests.service.api.test_failures import as_admin, serving
from tests.service.api.test_failures import store as store


@pytest.mark.parametrize(
    ("relayed", "are_mixed", "status"), [("1", True, 503), ("1", False, 404), ("home", True, 404)]
)
async def test_only_a_node_of_0_3_0_is_left_to_make_its_own_page(store, relayed, are_mixed, status):
    async def header(*_):
        raise NotFound("there is no such campaign")

    campaigns = SimpleNamespace(header=header, are_releases_mixed=lambda: are_mixed)
    async with serving(store, campaigns) as url, as_admin(url) as session:
        answer = await session.get("/ui/campaigns/c", headers={"X-Relayed": relayed})
        assert answer.status == status


def test_the_scripts_of_0_4_0_get_their_warning():
    front = msgspec.json.encode(samples.front([samples.result(1, 100, 1.0, 0.5)]))
    running = samples.status(state="running")
    made = front_pages._make(samples.campaign(), running, [], front, b"[]", b"[]", b"", b"")
    assert "Do not trust this yet" in made.fields["trust"]
