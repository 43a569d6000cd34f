"""Read the output of nccl-tests' `all_reduce_perf`."""

import math
import re
from collections import Counter
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError

_LEAST_BYTES = 2**28
"""Smaller messages measure latency more than bandwidth."""
_NUMBER = r"[ \t]+(\d{1,15}(?:\.\d{1,9})?(?:e[-+]\d\d)?)"
_RANK = re.compile(r"# +Rank +(\d{1,7}) +(?:Group +(\d+) +)?Pid +\d+ +on +(\S+) +device")
_ROW = re.compile(rf"\b(\d{{1,15}}) +\d+ +[a-z]\w* +([a-z]+)(?: +-1)?{_NUMBER * 3}\s")


class AllReduce(NamedTuple):
    """The largest message of a test, out of place."""

    hosts: int
    ranks: int
    """Of one communicator."""
    message_bytes: int
    bus_bytes_per_s: float


def read_all_reduce(text: str) -> AllReduce:
    """Lines may have a launcher's prefix, and NCCL's own log may lie between them."""
    if (ends := text.count("Avg bus bandwidth")) != 1:
        raise InputError(
            f"it has the output of {ends} tests; keep one"
            if ends
            else "it has no line 'Avg bus bandwidth', so it is cut short or not from nccl-tests"
        )
    if re.search(r"Out of bounds values *: *[1-9]", text):
        raise InputError("the test got wrong values, and says FAILED")
    devices = _RANK.findall(text)
    if not devices or [int(rank) for rank, _, _ in devices] != [*range(len(devices))]:
        raise InputError("its lines '# Rank ... on HOST', which count the GPUs, are not all there")
    hosts = Counter(host for _, group, host in devices if group == devices[0][1])
    if len(set(hosts.values())) > 1:
        raise InputError("its hosts have different numbers of ranks; give each the same")
    size, operation, _, algorithm, bus = max(
        _ROW.findall(text), key=lambda row: int(row[0]), default=("0",) * 5
    )
    if int(size) < _LEAST_BYTES or not float(bus):
        raise InputError("it has no all-reduce of 256 MiB or more; run all_reduce_perf with -e 8G")
    ranks = hosts.total()
    of_ring = float(algorithm) * 2 * (ranks - 1) / ranks
    if operation == "none" or not math.isclose(float(bus), of_ring, rel_tol=1e-3, abs_tol=0.02):
        raise InputError(
            f"its busbw and algbw are not those of an all-reduce over its {ranks:,} ranks; give "
            "the whole output of all_reduce_perf"
        )
    return AllReduce(len(hosts), ranks, int(size), float(bus) * 1e9)
