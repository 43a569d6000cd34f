"""Where positions go on from after `trust` or a lone node's reboot, whatever the clock says."""

import random
from datetime import UTC, datetime
from itertools import pairwise
from unittest.mock import Mock

import pytest

from fabricsearch.service.node.policy import eras
from fabricsearch.store.jumps import Jump, jumped
from tests.open_bugs import open_bug


def stop_the_clock(monkeypatch, year):
    monkeypatch.setattr(eras, "datetime", Mock(now=lambda _: datetime(year, 1, 1, tzinfo=UTC)))
    monkeypatch.setattr("secrets.randbelow", random.Random(0).randrange)


@pytest.mark.parametrize(
    ("year", "reached"),
    [
        (1970, 50),
        (2025, 3 * 10**14),
        pytest.param(2030, 50, marks=open_bug("two-eras-share-positions")),
    ],
)
def test_histories_that_go_on_from_one_disk_share_no_position(monkeypatch, year, reached):
    stop_the_clock(monkeypatch, year)
    targets = sorted(eras.jump_target(reached) for _ in range(10))
    assert all(later - earlier > 10**8 for earlier, later in pairwise([reached, *targets]))


def test_positions_stay_exact_in_javascript_over_many_reboots_with_no_clock(monkeypatch):
    stop_the_clock(monkeypatch, 1970)
    jumps = ()
    for revision in range(10, 10_000, 10):
        jumps = eras.in_order([*jumps, Jump(revision, eras.jump_target(jumped(jumps, revision)))])
    assert jumps[-1].to < 2**53
