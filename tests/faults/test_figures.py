"""A campaign that saves once and then falls silent has not resumed."""

import pytest

from faults import record as r
from faults.clients import ENDLESS_BUDGET
from faults.figures import recovery
from faults.history import History

OUTAGE = r.Fault(90, 100, "all lose power", ["host"], stops_saving=True)


def history_with_saves_at(times):
    status = r.Status(1, 1, "host", "id", "running", None, ENDLESS_BUDGET, {}, 0, 0, None, 0, 0)
    saves = [
        r.Acknowledged(time, time, "host", "id", "screen", str(time), number, None, number, True)
        for number, time in enumerate([80, *times])
    ]
    return History([OUTAGE, r.Fault(131, 140, "the next"), status, *saves])


@pytest.mark.parametrize(
    ("seconds", "campaigns_s", "relapse_s"),
    [
        (range(107, 130), 7, 1),
        ([*range(107, 111), *range(120, 130)], 20, 1),
        ([*range(107, 120), *range(124, 130)], 7, 5),
        ([*range(107, 130), 150], 7, 2),
    ],
)
def test_no_silence_after_the_first_save_is_hidden(seconds, campaigns_s, relapse_s):
    took = recovery(history_with_saves_at(seconds), OUTAGE)
    assert (took.partitions_s, took.campaigns_s, took.relapse_s) == (7, campaigns_s, relapse_s)
