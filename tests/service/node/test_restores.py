"""No position is given out twice, however often and from whichever backup a cluster is restored."""

import contextlib
import shutil
from datetime import UTC, datetime, timedelta
from itertools import count, pairwise
from random import Random
from types import SimpleNamespace

import pytest

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.server.reader.restores import check_position
from fabricsearch.store.base import prefix
from fabricsearch.store.jumps import doubted_to, jumped, was_jumped_over, with_jump
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently

TODAY = datetime(2027, 1, 1, tzinfo=UTC)


def settings_of(jumps, is_restored=True, is_lone=False):
    doubted = doubted_to(jumps, is_restored=is_restored, is_lone=is_lone)
    return SimpleNamespace(jumps=jumps, doubted_to=doubted)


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
def test_a_client_that_resumes_misses_nothing_or_is_refused(seed, wrong_clocks):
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
            for held, after in enumerate(earlier, 1):
                if after <= new[-1]:  # A later one is refused as being in the future.
                    with contextlib.suppress(Conflict):
                        check_position(settings_of(jumps, is_restored=False, is_lone=True), after)
                        assert {each for each in new if each <= after} <= set(earlier[:held])
        with pytest.raises(Conflict):
            check_position(settings_of(jumps), clusters[0][1][-1])
        clusters.append((jumps, new))


def test_a_clock_that_was_never_set_is_refused():
    with pytest.raises(ValueError, match="clock says 1970-01-01"):
        with_jump((), 5, datetime.fromtimestamp(60, UTC))


def test_two_clusters_that_are_restored_together_refuse_each_other_s_positions():
    one, other = (with_jump((), 5, TODAY + timedelta(microseconds=late)) for late in (0, 300))
    with pytest.raises(Conflict):
        check_position(settings_of(one), jumped(other, 6))


def test_positions_that_can_have_no_other_meaning_are_taken():
    jumps = with_jump((), 5, TODAY)
    check_position(settings_of(jumps), 0)
    check_position(settings_of((), is_restored=False), 5)
    check_position(settings_of(jumps, is_restored=False), jumped(jumps, 6))
    for revision in (5, 6):
        check_position(settings_of(jumps, is_restored=False, is_lone=True), jumped(jumps, revision))


@pytest.mark.xfail(strict=True, raises=Conflict, reason="journal/bugs/kept-position-is-refused.md")
def test_a_position_that_the_backup_holds_is_taken():
    check_position(settings_of(with_jump((), 5, TODAY)), 5)
