"""Fit the links' efficiency, and then each workload's rate of computation and its overlap.

Every step is exact arithmetic on scores, so one file gives one campaign on every machine.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path

from fabricsearch.calibration.all_reduce import AllReduceRun
from fabricsearch.calibration.curves import levels_off, root, rounded
from fabricsearch.calibration.latency import measured_latency_s
from fabricsearch.calibration.steps import Steps
from fabricsearch.calibration.training import TrainingRun
from fabricsearch.campaign.configs import expanded, models_with_configs
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import InputError, Problem
from fabricsearch.campaign.hardware import MAX_NCCL_LATENCY
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.software import planned_phases, question_about
from fabricsearch.campaign.stated import with_fitted
from fabricsearch.campaign.workload import Model, Workload

_LEAST_EFFICIENCY = 0.05
_TELLING = 0.01
"""An all-reduce's times that differ by less than this share count as the same."""
_SLOWER_LINKS = 0.8
"""If links this efficient do not slow an all-reduce, something else is its bottleneck."""


class Fit:
    """Holds the `campaign` with its fitted values, and notes in place of its measurements."""

    def __init__(self, campaign: Campaign, document: Document, folder: Path | None) -> None:
        self.campaign, self._document, self._folder = campaign, document, folder
        self._efficiency, self._notes = campaign.cluster.link_efficiency, list[str]()
        jobs = [each for each in campaign.workloads if isinstance(each, Workload)]
        tests, runs = list[int](), {job.name: list[int]() for job in jobs}
        for index in range(len(campaign.measured)):
            with self._reading(index) as given:
                name = given.workload or "".join(runs) * (len(runs) == 1)
                if bool(given.nccl_tests) == bool(given.step_s):
                    raise InputError("give either step_s or nccl_tests")
                if given.nccl_tests and tests:
                    raise InputError("only one measurement may have nccl_tests")
                for field in "gpus_per_server", "gpus_per_machine":
                    if given.step_s and getattr(given, field):
                        raise InputError(f"{field} is only for nccl_tests; leave it out")
                if given.step_s and name not in runs:
                    raise InputError(f"its workload must be one of {', '.join(map(repr, runs))}")
                (runs[name] if given.step_s else tests).append(index)
        for index in tests:
            self._fit_links(index)
        fitted = {job.name: self._fitted(job, runs[job.name]) for job in jobs if runs[job.name]}
        self.campaign = self.campaign.varied(
            cluster={"link_efficiency": self._efficiency},
            workloads=[
                w.varied(**fitted[w.name]) if w.name in fitted else w for w in campaign.workloads
            ],
            measured=None,
            calibration=self._notes,
        )
        self.campaign = with_fitted(self.campaign, {name: [*own] for name, own in fitted.items()})

    def _fit_links(self, index: int) -> None:
        with self._reading(index) as given:
            run = AllReduceRun(self.campaign, given, self._folder)
            if run.replica.claimed_efficiency:
                raise InputError("its offer states the link_efficiency that it would fit; drop one")
            run = self._with_its_latency(run)
            time_s, measured_s = cache(run.time_s), run.test.time_s
            links_limit = time_s(_SLOWER_LINKS) >= time_s(1.0) * (1 + _TELLING)
            is_slow = measured_s * _SLOWER_LINKS > time_s(1.0)
            if links_limit or is_slow:
                run.check_stated()
            if time_s(_LEAST_EFFICIENCY) < measured_s:
                raise InputError("it reached under 5% of the links' speed; was NCCL using sockets?")
        full_explains = abs(time_s(1.0) / measured_s - 1) <= _TELLING
        if not links_limit or (full_explains and levels_off(time_s, _SLOWER_LINKS, 1.0)):
            server = given.gpus_per_server or self.campaign.cluster.gpus_per_server
            note = (
                "link_efficiency is not fitted, as scale_up_gbps or host_gbps "
                + ("should limit this test, yet it is slower" if is_slow else "limits this test")
                + f". Check its design, or run it with NCCL_TESTS_SPLIT='MOD {server}'."
            )
        elif time_s(1.0) - run.latency_s() > measured_s * (1 + _TELLING):
            note = (
                "link_efficiency is not fitted. No ring is that fast here: check its design and "
                "routing, and run it with NCCL_ALGO=Ring."
            )
        else:
            bounds = 1, 1 / _LEAST_EFFICIENCY
            slowdown = root(lambda each: time_s(1 / each) / measured_s - 1, *bounds)
            self._efficiency = rounded(1 / slowdown)
            with self._reading(index):
                run.check_cards(self._efficiency, time_s(self._efficiency))
            note = f"Fitted link_efficiency: {self._efficiency:g}."
        groups, speed = run.test.groups, f"{run.test.bus_bytes_per_s / 1e9:g} GB/s"
        ranks = f"{len(groups):,} groups of " * (len(groups) > 1) + f"{len(groups[0]):,} GPUs"
        what = f"The all-reduce over {ranks} of {run.replica.name} at {speed}"
        self._notes += [note, _residual(what, measured_s, time_s(self._efficiency))]

    def _with_its_latency(self, run: AllReduceRun) -> AllReduceRun:
        """If latency is much of the test's time, fit `nccl_latency`, which later runs then have."""
        expected_s = run.latency_s()
        if (shown_s := measured_latency_s(run.test, expected_s)) is None:
            return run
        hops_s, usual_s = (run.with_latency(times).latency_s() for times in (0, 1))
        times = rounded(min(max(0.0, shown_s - hops_s) / (usual_s - hops_s), MAX_NCCL_LATENCY))
        self.campaign = self.campaign.varied(cluster={"nccl_latency": times})
        self._notes.append(f"Fitted nccl_latency: {times:g}.")
        return run.with_latency(times)

    def _fitted(self, workload: Workload, indices: list[int]) -> dict[str, float]:
        runs: dict[TrainingRun, int] = {}
        for index in indices:
            with self._reading(index) as given:
                job = self._at_length(workload, given.seq_len) if given.seq_len else workload
                runs[TrainingRun(self.campaign, job, given, self._folder)] = index
        fields, why, refusal = Steps(workload, [*runs], self._efficiency).fit()
        remark = f" Its overlap is not fitted, as {why}." * bool(why)
        planned = planned_phases(self.campaign)
        measured = [run.replica.campaign for run in runs]
        if fields and (text := question_about(workload, planned + measured, *fields)):
            with self._reading(indices[-1]):
                raise InputError(text + (remark or " Its measurements do not tell."))
        if refusal:
            run, text = refusal
            with self._reading(runs[run]):
                raise InputError(text)
        values = ", ".join(f"{name}: {value:g}" for name, value in fields.items())
        self._notes.append(f"Fitted for {workload.name}, {values}.{remark}")
        for run in runs:
            what = f"Its step on {run.job.gpus:,} GPUs of {run.replica.name}"
            step_s = run.step_s(self._efficiency, fields)
            self._notes.append(_residual(what, run.measured_s, step_s))
        return fields

    def _at_length(self, workload: Workload, seq_len: int) -> Workload:
        """A `config` is read again, since its chunks' window follows from the length."""
        path = "workloads", self.campaign.workloads.index(workload), "model", "config"
        model = workload.model.varied(seq_len=seq_len)
        if stated := models_with_configs(self._document.values).get(path):
            model = Model.model_validate(expanded(stated | {"seq_len": seq_len}, self._folder))
        return derive_job(workload.varied(model=model), workload.gpus)

    @contextmanager
    def _reading(self, index: int) -> Iterator[Measurement]:
        """Give any problem that measurement's line."""
        try:
            yield self.campaign.measured[index]
        except InputError as error:
            problems = (Problem(("measured", index), text) for text in error.problems)
            raise InputError(*map(self._document.message, problems)) from None


def _residual(what: str, measured_s: float, predicted_s: float) -> str:
    left = abs(predicted_s / measured_s - 1)
    return (
        f"{what} took {measured_s:.4g} s, against {predicted_s:.4g} s here: {left:.1%} unexplained."
    )
