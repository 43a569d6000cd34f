"""Read the output of nccl-tests' `all_reduce_perf`."""

import math
import re
from collections import Counter
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError

_LEAST_BYTES = 2**28
"""Smaller messages measure latency more than bandwidth."""
_HALF = 0.51
"""The test rounds each size to whole elements."""
_NOISE = re.compile(r"\[[\w@.-]+,\d+\]<std(?:out|err)>:|NCCL (?:INFO|WARN|TRACE) .*")
"""mpirun's tags and NCCL's own log, which may fall anywhere in a line."""
_RANK = re.compile(
    r"Rank +(\d{1,7}) +(?:Group +(\d+) +)?Pid +\d+ +on +(\S+)"
    r" +device *(\d{0,4}) *(?:\[([\w:.]*))?"
)
_ROW_START = re.compile(r"\b(\d{1,15}) +\d+ +[a-z]\w* +(sum|prod|min|max|avg|mulsum|none)")
"""It is printed before the message is timed, so other output may part it from its timing."""
_NUMBER = r"(\d{1,15}(?:\.\d{1,9})?(?:e[-+]\d\d)?)"
_TIMING = re.compile(rf" {_NUMBER} +{_NUMBER} +{_NUMBER}\s")


class Rank(NamedTuple):
    """One line under `Using devices`."""

    number: int
    host: str
    device: int
    """Its GPU, among those that its process can see."""
    bus: str
    """That GPU's PCI address."""


class AllReduce(NamedTuple):
    """The largest message of a test, out of place."""

    ranks: list[Rank]
    groups: list[list[Rank]]
    """The communicators, of one size. They all run at once."""
    message_bytes: int
    bus_bytes_per_s: float
    """Of one group, at the mean of all ranks' times."""
    smaller: tuple[tuple[int, float], ...] = ()
    """These are the bytes and seconds of two more messages, each at most half the one before."""

    @property
    def time_s(self) -> float:
        """That mean."""
        return _time_s(self.message_bytes, len(self.groups[0]), self.bus_bytes_per_s)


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
    ranks, groups = list[Rank](), dict[str, list[Rank]]()
    for number, group, host, device, address in _RANK.findall(text):
        ranks.append(Rank(int(number), host, int(device or 0), address))
        groups.setdefault(group, []).append(ranks[-1])
    if not ranks or [rank.number for rank in ranks] != [*range(len(ranks))]:
        raise InputError("its lines '# Rank ... on HOST', which count the GPUs, are not all there")
    if len(set(Counter(rank.host for rank in ranks).values())) > 1:
        raise InputError("its hosts have different numbers of ranks; give each the same")
    members, *other_sizes = set(map(len, groups.values()))
    if other_sizes:
        raise InputError("its groups have different numbers of ranks; split it evenly")
    rows = sorted(_ROW_START.finditer(text), key=lambda row: -int(row[1]))
    if not rows or (size := int((row := rows[0])[1])) < _LEAST_BYTES:
        raise InputError("it has no all-reduce of 256 MiB or more; run all_reduce_perf with -e 8G")
    timing = _timing_of(row)
    if not timing or not (bus := float(timing[3])):
        raise InputError(f"its row for {size:,} bytes has no time, algbw and busbw")
    of_ring = float(timing[2]) * 2 * (members - 1) / members
    if row[2] == "none" or not math.isclose(bus, of_ring, rel_tol=1e-3, abs_tol=0.02):
        raise InputError(
            f"its busbw and algbw are not those of an all-reduce over its {members:,} ranks; "
            "give the whole output of all_reduce_perf"
        )
    smaller, most = list[tuple[int, float]](), size * _HALF
    for each in rows[1:]:
        if len(smaller) < 2 and 0 < (own := int(each[1])) <= most:
            if not (timing := _timing_of(each)) or not float(timing[3]):
                break
            smaller.append((own, _time_s(own, members, float(timing[3]) * 1e9)))
            most = own * _HALF
    return AllReduce(ranks, list(groups.values()), size, bus * 1e9, tuple(smaller))


def _timing_of(row: re.Match[str]) -> re.Match[str] | None:
    return _TIMING.search(_ROW_START.split(row.string[row.end() :], maxsplit=1)[0])


def _time_s(size_bytes: int, members: int, bus_bytes_per_s: float) -> float:
    return size_bytes * 2 * (members - 1) / members / bus_bytes_per_s
