"""Jobs that list several layouts. Each wiring runs the one that is fastest on it."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import product
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.campaign.workload import MAX_LAYOUTS, Parallel, Workload

MOST_DERIVED = 4
Derive = Callable[[Campaign, Workload, int], list[Parallel]]
"""Gives up to so many good layouts that fit a job's GPUs."""
Stated = dict[str, int | str | list[str]]
"""A layout as a file would state it."""


def in_each_layout(workload: AnyWorkload) -> list[AnyWorkload]:
    """The workload once for each of its layouts, with no others."""
    if not (isinstance(workload, Workload) and workload.other_layouts):
        return [workload]
    alone = (workload.varied(parallel=each, other_layouts=None) for each in workload.layouts)
    return [each.with_derived(gpus=workload.gpus, model=workload.model) for each in alone]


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
    """What a check finds with every workload in its first layout, then in its second, and so on."""
    jobs, found = [*map(in_each_layout, campaign.workloads)], dict[Problem, Problem]()
    for place in range(max(map(len, jobs))):
        own = campaign.with_derived(
            workloads=tuple(each[min(place, len(each) - 1)] for each in jobs)
        )
        for problem in check(own if count_choices(campaign.workloads) > 1 else campaign):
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


def expand_layouts(values: object, derive: Derive | None) -> list[Problem]:
    """In place, a `parallel` that is a list or `auto` becomes one layout and `other_layouts`."""
    listed = values.get("workloads") if isinstance(values, dict) else None
    jobs = dict(enumerate(listed)) if isinstance(listed, list) else {}
    jobs = {index: job for index, job in jobs.items() if isinstance(job, dict)}
    automatic = [n for n, job in jobs.items() if str(job.get("parallel")).lower() == "auto"]
    problems = []
    for index, job in jobs.items():
        if index in automatic:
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
            yield Problem(_path(index), "a measured job needs a list, with its run's layout first")
        elif layouts := derive(campaign, workload, most):
            _lay_out(job, [stated(each) for each in layouts])
        else:
            text = f"no layout of {workload.gpus:,} GPUs fits this batch and the GPUs' memory"
            yield Problem(_path(index), f"{text}; change gpus or the batch, or add recompute: full")


def _lay_out(job: dict[str, object], layouts: Sequence[object]) -> None:
    job["parallel"], job["other_layouts"] = layouts[0], list(layouts[1:])


def _path(index: int) -> FieldPath:
    return "workloads", index, "parallel"
