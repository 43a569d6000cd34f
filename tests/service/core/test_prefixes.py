"""A cursor is accepted exactly where the results up to its position are the same."""

import copy
import json
from datetime import UTC, datetime
from itertools import permutations
from random import Random

import msgspec
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.repack import repack
from fabricsearch.service.server.reader.prefix import Prefix, prefix_named
from fabricsearch.service.server.reader.view import View, read_header
from fabricsearch.simulate.result import SCORED_STAGES, SIMULATOR, Result
from fabricsearch.store.base import Snapshot
from fabricsearch.store.jumps import with_jump
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.logs import CREATION, ID, LANES, readers_of, result_of, saving, streamed
from tests.service.simulation.checks import all_results
from tests.service.simulation.loop import run_virtually
from tests.service.simulation.store import MemoryStore
from tests.service.simulation.world import campaign_named


class History(MemoryStore):
    """A store with one server. A fork has the store's contents, and a new server."""

    def __init__(self):
        super().__init__()
        self.sequences, self.readers = [0] * LANES, readers_of(self)

    async def read(self, *spans):
        return Snapshot(self.revision, [self.select(span) for span in spans])

    async def commit(self, transaction):
        return self.apply(transaction)

    def fork(self):
        fork = History()
        for name in ("entries", "_keys", "_saved", "revision", "sequences"):
            setattr(fork, name, copy.copy(getattr(self, name)))
        fork.results[ID] = list(self.results[ID])
        return fork

    def upto(self, position):
        rows = [row for row in self.results[ID] if row["position"] <= position]
        return sorted(rows, key=lambda row: (row["position"], row["key"], row["stage"]))

    async def go_on(self, random):
        """Results come from so few that forks often save the same at the same position."""
        self.revision += random.choice([0, 0, 0, 0, 1])
        stage, lane = random.choice(["screen", "screen", *SIMULATOR]), random.randrange(LANES)
        first, prices = 2 * len(self.results[ID]), random.choice([b"", b"", b"", b"other"])
        numbers = random.choice([[first], [first], [first + 1], [first, first + 1]])
        results = [result_of(n, stage, prices) for n in random.sample(numbers, len(numbers))]
        self.sequences[lane] += 1
        self.apply(saving(results, self.sequences[lane], lane, random.getrandbits(64)))
        if random.random() < 0.2:
            await repack(self, Lane(ID, lane), [])
        if random.random() < 0.1:
            await (view := View(self, ID, await read_header(self, ID))).refresh()
            self.apply((await view.write_summary([])).as_checkpoint())


async def grown(random):
    """The histories of one tree, and each cursor that was given out, with what it named."""
    root, given = History(), {}
    root.apply(CREATION)
    backups, histories = [root], []
    for _ in range(3):
        history = random.choice(backups).fork()
        history.revision += random.choice([0, 0, 0, 1000])  # Only a restore jumps.
        for _ in range(random.randint(1, 3)):
            await history.go_on(random)
            backups.append(history.fork())
            front = json.loads(await history.readers.front(None, ID, "screen"))
            given[front["cursor"]] = history.upto(front["upto"])
        for row in await streamed(history.readers):
            assert given.setdefault(row["cursor"], held := history.upto(row["position"])) == held
        histories.append(random.choice([history, history.fork()]))
    return histories, given


async def is_accepted(history, cursor, random):
    place, readers = prefix_named(cursor), history.readers
    later = [row for row in history.results[ID] if row["position"] > place.position]
    match random.choice(["stream", "stream", "front", "past front"]):
        case "stream":
            try:
                rows = await streamed(readers, place, "screen")
            except Conflict:
                return False
            assert [r["key"] for r in rows] == [r["key"] for r in later if r["stage"] == "screen"]
            return True
        case "front":
            whole = json.loads(await readers.front(None, ID, "screen"))["members"]
            new = json.loads((await readers.edition(None, ID, "screen", after=place)).whole())
            assert new["members"] == [each for each in whole if each["position"] > new["after"]]
            orders = (row["order"] or {} for row in later if row["stage"] == "order")
            if all(order.get("is_as_priced") for order in orders):
                return new["after"] == place.position
            assert not new["after"]  # An order may have brought earlier results back.
    try:
        return json.loads(await readers.front(None, ID, "screen", place))["cursor"] == cursor
    except Conflict:
        return False


@pytest.mark.parametrize("hundred", range(10))
def test_in_trees_of_restores_and_forks_a_cursor_is_accepted_exactly_for_its_prefix(hundred):
    outcomes = []

    async def check(random):
        histories, given = await grown(random)
        for history in histories:
            for cursor, held in given.items():
                is_same = history.upto(held[-1]["position"]) == held
                assert await is_accepted(history, cursor, random) == is_same
                outcomes.append(is_same)

    for seed in range(100 * hundred, 100 * hundred + 100):
        run_virtually(check(Random(seed)))
    assert 0.2 < sum(outcomes) / len(outcomes) < 0.8


async def test_two_clusters_that_are_restored_together_refuse_each_other_s_cursors():
    (backup := History()).apply(CREATION)
    clusters = backup.fork(), backup.fork()
    for late_us, history in enumerate(clusters):
        now = datetime(2027, 1, 1, microsecond=late_us, tzinfo=UTC)
        jumps = with_jump((), backup.revision, now)
        history.revision, history.readers = jumps[0].to, readers_of(history)
        for sequence in range(1, 5):
            history.apply(saving([result_of(10 * late_us + sequence)], sequence))
    for one, other in permutations(clusters):
        place = prefix_named((await streamed(one.readers))[1]["cursor"])
        assert other.upto(place.position)[-1]["position"] == place.position
        with pytest.raises(Conflict, match="again from the start"):
            await streamed(other.readers, place)


@pytest.mark.parametrize("stage", SCORED_STAGES)
async def test_a_client_computes_the_same_cursor_from_the_results_of_any_stage(stage):
    history = History()
    history.apply(CREATION)
    scores = dict.fromkeys(["step_time_s", "resilience", "cost"])
    failed = msgspec.structs.replace(result_of(2, stage), outcome="failed", reason="no", **scores)
    history.apply(saving([result_of(1, stage), failed]))
    rows = await streamed(history.readers, stage=stage)
    computed = Prefix().plus_results(msgspec.convert(rows, list[Result]))
    assert [row["cursor"] for row in rows] == [computed.cursor] * 2 != [Prefix().cursor] * 2


def test_a_cursor_keeps_its_meaning_from_release_to_release():
    result = msgspec.structs.replace(result_of(1), position=7, step_time_s=2, resilience=1, cost=3)
    assert Prefix().plus_results([result]).cursor == "7-88288836299a6e44e68a273bb7c51ebd"


@pytest.mark.parametrize("text", ["", "-1", "7-", "7-abc", "7-" + "G" * 32, "1e3", "7\n", "9" * 20])
def test_what_is_not_a_cursor_is_refused(text):
    with pytest.raises(InputError, match="not a cursor"):
        prefix_named(text)


@simulated()
async def test_a_campaign_is_archived_only_on_the_cursor_of_all_that_it_holds(world):
    campaign, api = await world.submit(campaign_named("archived", 40)), api_of(world)
    await world.finished(campaign)
    whole = prefix_named((await api.status("team", campaign)).cursor)
    shorter = Prefix().plus_results(
        msgspec.convert((await all_results(world, campaign))[:1], list[Result])
    )
    for wrong in (whole._replace(digest=shorter.digest), shorter):
        with pytest.raises(Conflict):
            await api.archive("team", campaign, world.copy_of(campaign, wrong))
    for _ in range(2):
        status = await api.archive("team", campaign, world.copy_of(campaign, whole))
        assert status.archived and status.cursor == whole.cursor
    with pytest.raises(Conflict, match="names other results"):
        await api.archive(
            "team", campaign, world.copy_of(campaign, whole._replace(digest=shorter.digest))
        )
