"""Tell how much of an all-reduce test's time is latency, or ask for larger messages.

A ring's time is its latency plus its bytes over the bandwidth. If the latency is a small part, any
error in it is smaller still. Otherwise the test's own sizes must lie on such a line.
"""

import math
from itertools import pairwise

from fabricsearch.calibration.curves import MODEL_ERROR
from fabricsearch.calibration.nccl_tests import AllReduce
from fabricsearch.campaign.errors import InputError

_SMALL = MODEL_ERROR / 2
"""Real rings hide some of their latency, so an efficiency may be off by this share."""
_STRAIGHT = 0.03
"""Two slopes that differ by less than this share are of one line."""
_LEAST_OF_EXPECTED = 0.5
"""A line with less of NCCL's latency is a tree's, or a quicker protocol's that loses bandwidth."""
_MOST_OF_TIME = 0.75
_MOST_GIB = 16
"""The test keeps several copies of its message in each GPU's memory."""


def measured_latency_s(test: AllReduce, expected_s: float) -> float | None:
    """The latency that the test shows, or None if it and the `expected_s` are negligible."""
    points = (test.message_bytes, test.time_s), *test.smaller
    slopes = [(t - u) / (a - b) for (a, t), (b, u) in pairwise(points)]
    shown_s = test.time_s - slopes[0] * test.message_bytes if slopes else 0.0
    if expected_s <= _SMALL * test.time_s and shown_s <= MODEL_ERROR * test.time_s:
        return None
    is_straight = len(slopes) > 1 and math.isclose(*slopes, rel_tol=_STRAIGHT)
    if is_straight and _LEAST_OF_EXPECTED * expected_s <= shown_s <= _MOST_OF_TIME * test.time_s:
        return shown_s
    latency_s = max(expected_s, min(shown_s, test.time_s))
    larger = latency_s / _SMALL / max(test.time_s - latency_s, test.time_s / 2)
    gib = 1 << math.ceil(max(2, larger) * test.message_bytes / 2**30 - 1).bit_length()
    members = len(test.groups[0]) * _MOST_GIB // gib
    raise InputError(
        "its messages are too small to tell latency from bandwidth: up to "
        f"{min(1, latency_s / test.time_s):.0%} of the largest one's time may be latency; run it "
        f"with NCCL_ALGO=Ring and larger messages (-e {min(gib, _MOST_GIB)}G)"
        + f", in groups of up to {max(2, members):,} GPUs"
        * (gib > _MOST_GIB)
    )
