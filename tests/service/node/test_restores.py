"""No position is given out twice, however often and from whichever backup a cluster is restored."""

import contextlib
import shutil
from datetime import UTC, datetime, timedelta
from itertools import count, pairwise
from random import Random

import pytest

from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.store.base import prefix
from fabricsearch.store.jumps import jumped, was_jumped_over, with_jump
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently

TODAY = datetime(2027, 1, 1, tzinfo=UTC)


async def revisions(nodes):
    async with nodes.store() as store:
        [entries] = (await patiently(lambda: store.read(prefix(b"t/")))).spans
    return [entry.revision for entry in entries]


async def test_every_restore_counts_on_beyond_all_that_came_before(cluster, tmp_path):
    nodes, numbers, backups = await cluster(1), count(), {}

    async def back_up(name):
        with (tmp_path / name).open("wb") as file:
            await nodes.admin(backup.back_up, file)
        backups[name] = dict(nodes.saved), await revisions(nodes)

    async def save():
        before = len(nodes.saved)
        await nodes.save(5)
        shown.extend((await revisions(nodes))[before:])

    shown = await revisions(nodes)
    await back_up("first")
    await save()
    with contextlib.ExitStack() as stack:
        for source, made in ("first", "second"), ("first", "third"), ("second", "fourth"):
            nodes.kill()
            nodes = Nodes(tmp_path / f"restored{next(numbers)}")
            settings = layout.Settings(tls=False, servers=1)
            backup.restore(tmp_path / source, nodes.folder, free_addresses(1, 1), settings)
            stack.callback(shutil.rmtree, nodes.folder)
            stack.callback(nodes.kill)
            nodes.found()
            nodes.saved = dict(backups[source][0])
            assert await revisions(nodes) == backups[source][1]
            await save()
            await back_up(made)
            await save()
    assert all(earlier < later for earlier, later in pairwise(shown))
    assert float(shown[-1]) == shown[-1] < 2**53


@pytest.mark.parametrize("wrong_clocks", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_a_restored_cluster_gives_out_no_earlier_position(seed, wrong_clocks):
    """A log is its positions. Any prefix of an earlier one may be restored, or be a client's."""
    random, now = Random(seed), TODAY
    clusters = [((), list(range(1, 30)))]
    for _ in range(12):
        jumps, log = random.choice(clusters)
        last_kept, now = random.randint(1, len(log)), now + timedelta(seconds=random.uniform(1, 9))
        error = timedelta(days=random.uniform(-99, 99) * wrong_clocks)
        jumps = with_jump(jumps, last_kept, now + error)
        new = [jumped(jumps, revision) for revision in range(1, last_kept + 30)]
        assert new[:last_kept] == log[:last_kept] and new == sorted(set(new)) and new[-1] < 2**53
        for position in new:
            assert not was_jumped_over(jumps, position)
        for _, earlier in clusters:
            assert set(new[last_kept:]).isdisjoint(earlier)
        clusters.append((jumps, new))


def test_a_clock_that_was_never_set_is_refused():
    with pytest.raises(ValueError, match="clock says 1970-01-01"):
        with_jump((), 5, datetime.fromtimestamp(60, UTC))
