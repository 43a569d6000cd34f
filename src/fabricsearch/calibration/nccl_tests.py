"""Read the output of nccl-tests' `all_reduce_perf`."""

import math
import re
from collections import Counter
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError

_LEAST_BYTES = 2**28
"""Smaller messages measure latency more than bandwidth."""
_NOISE = re.compile(r"\[[\w@.-]+,\d+\]<std(?:out|err)>:|NCCL (?:INFO|WARN|TRACE) .*")
"""mpirun's tags and NCCL's own log, which may fall anywhere in a line."""
_RANK = re.compile(r"Rank +(\d{1,7}) +(?:Group +(\d+) +)?Pid +\d+ +on +(\S+) +device")
_ROW_START = re.compile(r"\b(\d{1,15}) +\d+ +[a-z]\w* +(sum|prod|min|max|avg|mulsum|none)")
"""It is printed before the message is timed, so other output may part it from its timing."""
_NUMBER = r"(\d{1,15}(?:\.\d{1,9})?(?:e[-+]\d\d)?)"
_TIMING = re.compile(rf" {_NUMBER} +{_NUMBER} +{_NUMBER}\s")


class AllReduce(NamedTuple):
    """The largest message of a test, out of place."""

    hosts: int
    ranks: int
    """Of one communicator."""
    message_bytes: int
    bus_bytes_per_s: float


def read_all_reduce(text: str) -> AllReduce:
    """It may have a launcher's prefixes, and other output mixed in."""
    text = _NOISE.sub("", text)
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
    row = max(_ROW_START.finditer(text), key=lambda row: int(row[1]), default=None)
    if not row or (size := int(row[1])) < _LEAST_BYTES:
        raise InputError("it has no all-reduce of 256 MiB or more; run all_reduce_perf with -e 8G")
    timing = _TIMING.search(_ROW_START.split(text[row.end() :], maxsplit=1)[0])
    if not timing or not (bus := float(timing[3])):
        raise InputError(f"its row for {size:,} bytes has no time, algbw and busbw")
    ranks = hosts.total()
    of_ring = float(timing[2]) * 2 * (ranks - 1) / ranks
    if row[2] == "none" or not math.isclose(bus, of_ring, rel_tol=1e-3, abs_tol=0.02):
        raise InputError(
            f"its busbw and algbw are not those of an all-reduce over its {ranks:,} ranks; give "
            "the whole output of all_reduce_perf"
        )
    if all(group == devices[0][1] for _, group, _ in devices[:: len(devices) // ranks]):
        hosts.update(host for _, _, host in devices)  # Interleaved groups span the same servers.
    return AllReduce(len(hosts), ranks, size, bus * 1e9)
