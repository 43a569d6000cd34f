"""A front at the costs to pay is kept up step by step, and is always that of the whole prefix."""

from random import Random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.decision.orders import Orders
from fabricsearch.decision.records import Front
from fabricsearch.service.server.reader import payable
from fabricsearch.service.server.reader.prefix import prefix_named
from fabricsearch.simulate.result import Result, SavedOrder
from fabricsearch.store.sqlite import SqliteStore
from tests.service import logs


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store")
    await store.commit(logs.CREATION)
    with mock.patch.multiple(payable, _LINES_A_BLOCK=4, _FIRST_LINES=10):
        yield store
    await store.close()


def screen(number, random, is_floor):
    scores = {"cost": random.randrange(10, 20), "step_time_s": float(random.randrange(1, 9))}
    resilience = random.randrange(4) / 4
    return replace(logs.result_of(number), **scores, resilience=resilience, may_cost_more=is_floor)


def order(number, random):
    """It fails, or costs more or less than any price, or as much."""
    made = logs.result_of(number, "order")
    if random.random() < 0.2:
        figures = dict.fromkeys(("cost", "watts", "order"))
        return replace(made, outcome="failed", reason="no parts", **figures)
    saved = SavedOrder(cost := random.randrange(8, 30), True, (cost,))
    return replace(made, outcome="scored", reason=None, cost=cost, watts=1, order=saved)


async def front_of(readers, upto=None):
    return msgspec.json.decode(await readers.front(None, logs.ID, "screen", upto), type=Front)


@pytest.mark.parametrize("has_floors", [True, False])
@pytest.mark.parametrize("seed", range(4))
async def test_each_front_is_that_of_its_prefix_whoever_reads_and_when(store, seed, has_floors):
    random, early, seen = Random(seed), logs.readers_of(store), []
    screens, orders = (random.sample(range(120), 120) for _ in range(2))
    for batch in range(40):
        results = [screen(screens.pop(), random, has_floors) for _ in range(3)]
        results += [order(orders.pop(), random) for _ in range(random.randrange(5) * (batch > 9))]
        sequence, lane = divmod(batch, logs.LANES)
        await store.commit(logs.saving(results, sequence + 1, lane))
        log = msgspec.convert(await logs.streamed(early, stage="all"), list[Result])
        exact = Orders(log).front(each for each in log if each.stage == "screen")
        if random.random() < 0.7:
            seen.append(await front_of(early))
            assert seen[-1].members == exact
        if seen and random.random() < 0.3:
            assert await front_of(early, prefix_named((past := random.choice(seen)).cursor)) == past
        if random.random() < 0.1:
            assert (await front_of(logs.readers_of(store))).members == exact


async def test_a_server_that_follows_a_log_of_floors_never_reads_it_again(store):
    random, readers = Random(0), logs.readers_of(store)
    for number in range(30):
        results = [screen(number, random, True)] + [order(number, random)] * (number > 19)
        await store.commit(logs.saving(results, number + 1))
        with mock.patch.object(store, "read", wraps=store.read) as read:
            await front_of(readers)
        assert read.call_count == 1 or not number
