"""Results are acknowledged though the store never waits long enough for their commits."""

from unittest import mock

from fabricsearch.service.log import layout
from fabricsearch.store.base import Overdue
from tests.service.core.worlds import simulated
from tests.service.simulation.checks import check_done
from tests.service.simulation.store import StoreLink
from tests.service.simulation.world import campaign_named


@simulated()
async def test_a_campaign_ends_though_every_commit_of_results_is_overdue(world):
    commit = StoreLink.commit

    async def commit_unanswered(link, transaction):
        revision = await commit(link, transaction)
        keys = [key for key, _ in transaction.puts]
        if any(map(layout.is_batch, keys)) and keys[0].startswith(b"h/"):
            raise Overdue("etcdserver: request timed out")
        return revision

    with mock.patch.object(StoreLink, "commit", commit_unanswered):
        await world.finished(campaign := await world.submit(campaign_named("slow", 40)))
    await check_done(world, campaign, exactly=True)
