"""Whose marks count, against nodes that say what a test tells them to."""

import asyncio
import contextlib
from itertools import combinations, product
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_links import Marked, Point
from fabricsearch.store.etcd_marks import Marks, Overtaken, covered_by, newest_shown
from fabricsearch.store.etcd_member import EtcdConfig, MarksAt
from fabricsearch.store.etcd_witnesses import Voter

POINTS = [None, Point(2, 5), Point(2, 9), Point(3, 4), Point(3, 9)]


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5])
def test_a_point_is_covered_only_by_a_majority_of_its_own_term(count):
    voters = tuple(range(count))
    for points in product(POINTS, repeat=count):
        marks = {n: Marked(n, point, voters) for n, point in enumerate(points) if point}
        covered = [
            point
            for point in POINTS[1:]
            if 2 * sum(bool(p and p.term == point.term and p >= point) for p in points) > count
        ]
        assert covered_by(marks) == max(covered, default=None)


def test_a_majority_is_one_of_the_voters_as_they_were_at_the_point():
    old, new = (1, 2, 3), (1, 2, 3, 4, 5)
    marks = {n: Marked(n, Point(2, 9), new) for n in (1, 2)} | {3: Marked(3, Point(2, 5), old)}
    assert covered_by(marks) == Point(2, 5)
    assert covered_by(marks | {9: Marked(9, Point(2, 9), new)}) == Point(2, 5)
    assert covered_by(marks | {5: Marked(5, Point(2, 9), new)}) == Point(2, 9)


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("change", [-1, 0, 1])
def test_a_poll_finds_all_that_was_shown_even_across_a_change_of_voters(count, change):
    polled, shown_by = tuple(range(count)), tuple(range(max(1, count + change)))
    for points in product([Point(2, n) for n in range(3)], repeat=max(count, len(shown_by))):
        shown = covered_by({n: Marked(n, points[n], shown_by) for n in shown_by})
        for size in range(1, count + 1):
            for some in combinations(polled, size):
                found = newest_shown([Marked(n, points[n], polled) for n in some])
                assert found >= shown if 2 * size > count else found is None
        assert found == shown or change or count % 2 == 0


def test_a_poll_counts_only_distinct_voters_that_agree_on_who_votes():
    one, two = (Marked(n, Point(2, 5), (1, 2, 3)) for n in (1, 2))
    assert newest_shown([one, two]) == Point(2, 5)
    assert not newest_shown([one, one])
    assert not newest_shown([one, Marked(9, Point(2, 5), (1, 2, 3))])
    assert not newest_shown([one, two, Marked(3, Point(2, 5), (1, 2, 3, 4))])


def test_a_poll_does_not_take_an_old_revision_for_newest_because_of_its_term():
    """etcd's status reads the revision, may be held up across an election, and reads the term."""
    points = Point(2, 9), Point(3, 5)
    assert not newest_shown([Marked(n, point, (0, 1, 2)) for n, point in enumerate(points)])


@contextlib.asynccontextmanager
async def three_nodes(answer, limit_s=60):
    """`answer(number, point, socket)` gives a node's point, or None if it stays silent."""

    async def serve(request):
        number = ports.index(request.url.port)
        await (socket := web.WebSocketResponse()).prepare(request)
        async for message in socket:
            wanted = msgspec.msgpack.decode(message.data, type=Point)
            if point := await answer(number, wanted, socket):
                await socket.send_bytes(msgspec.msgpack.encode(Marked(number, point, (0, 1, 2))))
        return socket

    async def others(_):
        return [Voter(n, f"http://127.0.0.1:{port}") for n, port in enumerate(ports)]

    (app := web.Application()).router.add_get("/marks", serve)
    await (runner := web.AppRunner(app, shutdown_timeout=0.1)).setup()
    for _ in range(3):
        await web.TCPSite(runner, "127.0.0.1", 0).start()
    ports = sorted((port for _, port in runner.addresses), key=str)
    config = EtcdConfig(
        endpoints=(), cluster_id=0, quota_bytes=0, folder=".", marks=MarksAt(0, "/marks")
    )
    witnesses = SimpleNamespace(others=others, list_soon=lambda: None)
    marks = Marks(config, SimpleNamespace(limit_s=limit_s), witnesses)
    try:
        yield marks
    finally:
        await marks.close()
        await runner.cleanup()


async def test_the_same_revision_under_a_later_leader_does_not_count():
    """Two nodes went on without a write, and gave its revision to another."""

    async def answer(number, point, _):
        return Point(3, 20) if number else None

    async with three_nodes(answer) as marks:
        with pytest.raises(Overtaken):
            await marks.wait_for(Point(2, 10))
        await marks.wait_for(Point(3, 20))


@pytest.mark.parametrize("failing", range(3))
@pytest.mark.parametrize("fault", ["silent", "hangs up", "deaf once"])
async def test_one_node_s_fault_is_passed_over_and_a_lost_question_is_asked_again(failing, fault):
    heard = set()

    async def answer(number, point, socket):
        if fault == "deaf once":
            is_repeat = (number, point) in heard
            heard.add((number, point))
            return point if is_repeat and number != failing else None
        if number == failing and fault == "hangs up":
            await socket.close()
        return None if number == failing else point

    async with three_nodes(answer) as marks, asyncio.timeout(30):
        await asyncio.gather(*(marks.wait_for(Point(2, revision)) for revision in range(1, 9)))
        await marks.wait_for(Point(2, 10))


async def test_without_a_majority_s_marks_the_outcome_is_unknown():
    async def answer(number, point, _):
        return None if number else point

    async with three_nodes(answer, limit_s=0.1) as marks:
        with pytest.raises(Unavailable, match="too few noted"):
            await marks.wait_for(Point(2, 10))
