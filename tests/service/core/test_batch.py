"""A repacked batch gives back the very bytes that went in."""

from random import Random
from unittest import mock

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.log.batch import Batch, compressed, row_and_line
from fabricsearch.service.log.records import decode, encode
from fabricsearch.simulate.result import SIMULATOR, Result, WorkloadScore
from fabricsearch.store.base import Entry

AWKWARD = ['a,"b"\n', "%b %", "日本", "\u2028\r", ""]


def saved(random):
    scores = {
        "step_time_s": random.choice([5.0, 1e-7, 1e22, random.random()]),
        "resilience": random.choice([-0.0, -1.0, random.random()]),
        "cost": random.choice([7, 7.5, 2**52]),
        "workloads": {random.choice(AWKWARD): WorkloadScore(random.random(), None, 1.0)},
    }
    failure = {"outcome": "failed", "reason": "?" + random.choice(AWKWARD)}
    result = Result(
        key=random.randbytes(15).hex() + random.choice(["00", "2c"]),
        stage="screen",
        simulator=SIMULATOR["screen"],
        design=CableList(csv=random.choice(AWKWARD)),
        needs=random.randbytes(random.randrange(40)),
        **(failure if random.random() < 0.2 else scores),
    )
    with mock.patch("fabricsearch.service.log.batch.check_result"):  # As 0.5.0 saved them.
        return row_and_line(result, random.getrandbits(64))


def stored(rows, lines):
    batch = Batch.packed(1, b"".join(rows), lines)
    return decode(Entry(b"", encode(batch), 1), Batch)


@pytest.mark.parametrize("count", [1, 63, 64, 512])
def test_lines_survive_being_stored_by_field(count):
    random = Random(count)
    rows, lines = zip(*(saved(random) for _ in range(count)), strict=True)
    batch = stored(rows, lines)
    assert (batch.rows(), batch.lines()) == (b"".join(rows), list(lines))
    for number in (0, count // 2, count - 1):
        assert batch.lines(number, number + 1) == [lines[number]]
    if count >= 64:
        assert not any(batch.fields[name] for name in ("key", "step_time_s", "resilience"))
        assert batch.size_bytes() < Batch.of(1, b"".join(rows), compressed(lines)).size_bytes()


@pytest.mark.parametrize(
    ("old", "new"), [(b'"watts":null,', b""), (b'"step_time_s":5.0', b'"step_time_s":5.00')]
)
def test_so_do_lines_that_another_version_wrote(old, new):
    random = Random(1)
    rows, lines = zip(*(saved(random) for _ in range(100)), strict=True)
    mixed = [line.replace(old, new) for line in lines[:50]] + list(lines[50:])
    assert mixed != list(lines)
    assert (stored(rows, mixed)).lines() == mixed
