"""Jobs that list several layouts. Each wiring runs the one that is fastest on it."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import product
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload, layouts_of
from fabricsearch.campaign.workload import MAX_LAYOUTS, Parallel, Workload

MOST_DERIVED = 4
Derive = Callable[[Campaign, Workload, int], list[Parallel]]
"""Gives up to so many good layouts that fit a job's GPUs."""
Stated = dict[str, int | str | list[str]]
"""A layout as a file would state it."""


def in_each_layout(workload: AnyWorkload) -> list[AnyWorkload]:
    """The workload once for each of its layouts, with no others."""
    return [*workload.in_each_layout()] if isinstance(workload, Workload) else [workload]


def count_choices(workloads: Iterable[AnyWorkload]) -> int:
    """The ways to give each workload one of its layouts."""
    return math.prod(len(job.layouts) for job in workloads if isinstance(job, Workload))


def with_each_choice(campaign: Campaign) -> list[Campaign]:
    """One campaign for each of those ways."""
    choices = product(*map(in_each_layout, campaign.workloads))
    return [campaign.with_derived(workloads=jobs) for jobs in choices]


def problems_in_each(
    campaign: Campaign, check: Callable[[Campaign], Iterable[Problem]]
) -> list[Problem]:
    """What a check finds with any choice of the workloads' layouts."""
    if count_choices(campaign.workloads) == 1:
        return [*dict.fromkeys(check(campaign))]
    places = product(*(range(len(layouts_of(job))) for job in campaign.workloads))
    found = dict[Problem, Problem]()
    for chosen, own in zip(places, with_each_choice(campaign), strict=True):
        for problem in check(own):
            index = problem.path[1] if problem.path[:-1][:1] == ("workloads",) else None
            place = chosen[index] if isinstance(index, int) else 0
            found.setdefault(problem, in_layout(problem, place))
    return [*found.values()]


def in_layout(problem: Problem, place: int) -> Problem:
    """A problem that a job has in the layout at that place of its list."""
    path, text = problem
    if place and path[:1] + path[2:3] == ("workloads", "parallel"):
        return Problem((*path[:2], "other_layouts", place - 1, *path[3:]), text)
    return Problem(path, f"in layout {place + 1}, {text}") if place else problem


def stated(parallel: Parallel) -> Stated:
    """Its `dp`, and the fields that do not have their defaults."""
    return parallel.model_dump(mode="json", exclude_defaults=True)


def in_words(layout: Stated) -> str:
    """As in `pp 8, dp 32, ep 64, dualpipe`."""
    words = {name: "-".join(v) if isinstance(v, list) else v for name, v in layout.items()}
    return ", ".join(f"{v}" if name == "schedule" else f"{name} {v}" for name, v in words.items())


def automatic_jobs(values: object) -> list[int]:
    """The places of a file's workloads that say `parallel: auto`."""
    return [n for n, job in _jobs(values).items() if str(job.get("parallel")).lower() == "auto"]


def expand_layouts(values: object, derive: Derive | None) -> list[Problem]:
    """In place, a `parallel` that is a list or `auto` becomes one layout and `other_layouts`."""
    jobs, automatic, problems = _jobs(values), automatic_jobs(values), []
    for index, job in jobs.items():
        if job.get("other_layouts") and not isinstance(job.get("parallel") or {}, dict):
            problems.append(Problem(_path(index), "list the other_layouts here too, or drop them"))
        elif index in automatic:
            job["parallel"] = None
        elif isinstance(layouts := job.get("parallel"), list):
            if not 1 <= len(layouts) <= MAX_LAYOUTS:
                problems.append(Problem(_path(index), f"must list 1 to {MAX_LAYOUTS} layouts"))
            _lay_out(job, layouts or [None])
    if automatic and not problems:
        problems += _derived(values, {index: jobs[index] for index in automatic}, derive)
    return problems


def check_choices(campaign: Campaign) -> Iterator[Problem]:
    """Each way to choose the layouts is simulated by itself, so there may be only a few."""
    if (count := count_choices(campaign.workloads)) > MAX_LAYOUTS:
        index = max(n for n, job in enumerate(campaign.workloads) if count_choices([job]) > 1)
        text = f"the workloads' layouts combine in {count:,} ways, and the limit is {MAX_LAYOUTS}"
        yield Problem(_path(index), f"{text}; list fewer")


def _jobs(values: object) -> dict[int, dict[str, Any]]:
    listed = values.get("workloads") if isinstance(values, dict) else None
    jobs = enumerate(listed if isinstance(listed, list) else ())
    return {index: job for index, job in jobs if isinstance(job, dict)}


def _derived(values: Any, jobs: dict[int, Any], derive: Derive | None) -> Iterator[Problem]:
    try:
        campaign = Campaign.model_validate(values)
    except ValidationError:
        return  # The file is refused for those mistakes.
    room = max(1, MAX_LAYOUTS // count_choices(campaign.workloads))
    most = max(count for count in range(1, MOST_DERIVED + 1) if count ** len(jobs) <= room)
    measured = {each.workload for each in campaign.measured if each.step_s}
    for index, job in jobs.items():
        workload = campaign.workloads[index]
        if not (derive and isinstance(workload, Workload)):
            yield Problem(_path(index), "cannot be worked out here; list the layouts")
        elif not campaign.cluster.memory_gb:
            yield Problem(_path(index), "auto needs the memory; add cluster.gpu or gpu_memory_gb")
        elif measured & {workload.name, None}:
            yield Problem(_path(index), "a measured job cannot be auto; list its layouts")
        elif layouts := derive(campaign, workload, most):
            _lay_out(job, [stated(each) for each in layouts])
        else:
            text = f"no layout of {workload.gpus:,} GPUs fits this batch and the GPUs' memory"
            yield Problem(_path(index), f"{text}; change gpus or the batch, or add recompute: full")


def _lay_out(job: dict[str, object], layouts: Sequence[object]) -> None:
    job["parallel"], job["other_layouts"] = layouts[0], list(layouts[1:])


def _path(index: int) -> FieldPath:
    return "workloads", index, "parallel"
