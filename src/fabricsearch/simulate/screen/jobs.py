"""A campaign's jobs as the screen uses them. Jobs that have the same traffic share its pattern."""

import hashlib
from collections import defaultdict
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.simulate.screen.pattern import Pattern, make_pattern
from fabricsearch.simulate.screen.phase import Pace
from fabricsearch.simulate.screen.symmetry import Rotation, rotations_of
from fabricsearch.simulate.workload.compose import step_time_s
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Traffic

_GIGABITS_PER_BYTE = 8e-9


class Load:
    """Traffic to be routed. Each message is `flows` hashed flows, or sprayed if that is 0."""

    def __init__(self, pattern: Pattern, flows: int, campaign: Campaign) -> None:
        self.pattern, self.flows, self._cluster = pattern, flows, campaign.cluster

    @cached_property
    def rotations(self) -> list[Rotation]:
        """Those that leave the traffic as it is."""
        size = self._cluster.gpus_per_server
        return rotations_of(self.pattern, self._cluster.gpus // size, size)


class Transfer(NamedTuple):
    """One load's part in one of a job's phases."""

    phase: str
    """An argument of `step_time_s`."""
    load: Load
    gigabits: Floats
    """For each stage, in all the messages between two GPUs."""
    latency_s: Floats
    """For each stage, what each link of the longest route adds to those messages."""


class ScreenedJob(NamedTuple):
    """A job, and the loads that decide its step time."""

    job: Job
    transfers: list[Transfer]

    @property
    def loads(self) -> list[Load]:
        """Each one once."""
        return list(dict.fromkeys(transfer.load for transfer in self.transfers))

    def phase_times(self, pace_of: Callable[[Load], Pace]) -> dict[str, Floats]:
        """Every stage is charged the pace of the slowest, for its own bytes."""
        times_s: dict[str, Floats] = defaultdict(lambda: np.zeros(self.job.workload.parallel.pp))
        for phase, load, gigabits, latency_s in self.transfers:
            pace = pace_of(load)
            times_s[phase] += pace.load * gigabits + pace.links * latency_s
        return times_s

    def step_s(self, pace_of: Callable[[Load], Pace]) -> float:
        """The step's time. It never falls when a pace's load or links rise."""
        return step_time_s(self.job, **self.phase_times(pace_of))

    def sensitivity_s(self, pace_of: Callable[[Load], Pace], load: Load) -> float:
        """The step's time if one load alone were a tenth slower."""
        slower = pace_of(load)._replace(load=1.1 * pace_of(load).load)
        return self.step_s(lambda other: slower if other is load else pace_of(other))


class Loads:
    """The distinct loads of one campaign's jobs."""

    def __init__(self, campaign: Campaign) -> None:
        self._campaign = campaign
        self._known: dict[tuple[bytes, int], Load] = {}

    def screened(self, job: Job) -> ScreenedJob:
        """A job in terms of these loads. Backward sends mirror forward ones, at their pace."""
        parts = [("all_reduce_s", traffic, steps) for traffic, steps in job.all_reduce]
        parts += [
            ("send_forward_s", job.send_forward, 1),
            ("send_backward_s", job.send_backward, 1),
            ("all_to_all_s", job.all_to_all, 1),
        ]
        parts = [part for part in parts if len(part[1].stage)]
        transfers = []
        for phase, traffic, steps in parts:
            gigabits = np.zeros(job.workload.parallel.pp)
            gigabits[traffic.stage] = traffic.message_bytes * steps * _GIGABITS_PER_BYTE
            latency_s = (gigabits > 0) * (steps * self._campaign.cluster.hop_latency_us * 1e-6)
            routed = job.send_forward if traffic is job.send_backward else traffic
            transfers.append(Transfer(phase, self._load(job, (routed, 1.0)), gigabits, latency_s))
        if job.all_reduce and job.workload.dp_overlap:
            transfers.append(self._overlapped(job))
        return ScreenedJob(job, transfers)

    def _overlapped(self, job: Job) -> Transfer:
        """The early part of the all-reduce, with the last micro-batch's sends and all-to-alls."""
        workload = job.workload
        repeats = [(traffic, steps * workload.dp_overlap) for traffic, steps in job.all_reduce]
        repeats.append((job.send_backward, workload.parallel.virtual_stages))
        repeats.append((job.all_to_all, job.last_all_to_alls.max()))
        parts = [(t, float(t.message_bytes.max() * n)) for t, n in repeats if len(t.stage) and n]
        most_bytes = max(size_bytes for _, size_bytes in parts)
        load = self._load(job, *((traffic, size / most_bytes) for traffic, size in parts))
        gigabits = np.full(workload.parallel.pp, most_bytes * _GIGABITS_PER_BYTE)
        return Transfer("overlapped_s", load, gigabits, np.zeros(len(gigabits)))

    def _load(self, job: Job, *parts: tuple[Traffic, float]) -> Load:
        campaign = self._campaign
        flows = job.workload.flows_per_pair if campaign.routing == "ecmp" else 0
        digest = hashlib.sha256()
        for traffic, size in parts:
            rows = np.hstack([traffic.senders, traffic.receivers])
            digest.update(repr((rows.shape, size)).encode() + rows[rows[:, 0].argsort()].tobytes())
        key = digest.digest(), flows
        if key not in self._known:
            pattern = make_pattern(parts, campaign.cluster.gpus_per_server)
            self._known[key] = Load(pattern, flows, campaign)
        return self._known[key]
