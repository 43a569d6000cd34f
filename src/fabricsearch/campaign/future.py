"""Read a future: a whole campaign for the same cluster, or only the fields that change."""

from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field
from pathlib import Path, PurePath
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.configs import Length, expand_configs
from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import FieldPath, InputError, Problem
from fabricsearch.campaign.hardware import PART_LISTS, Cluster
from fabricsearch.campaign.hub_config import window_like
from fabricsearch.campaign.layouts import Derive, expand_layouts
from fabricsearch.campaign.load import Check, campaign_in
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.presets import GPUS
from fabricsearch.campaign.stated import (
    Values,
    as_stated,
    chunked_jobs,
    fitted_fields,
    least_stated,
    with_chunks,
    with_fitted,
)
from fabricsearch.campaign.workload import Workload

_NAME_LENGTH = 80
_NAMED_LISTS = "workloads", "offers", *PART_LISTS
_RATES = "gpu_tflops", "attention_tflops"
_OF_A_GPU = "gpu_tflops", "gpu_memory_gb", "scale_up_gbps", "host_gbps"
"""A new GPU replaces these. The servers and the floor that were stated stay."""
_NEVER_CHANGED = "search", "calibration", "derived"


@dataclass
class _Changes(Document):
    """A file's values laid over a campaign's. Messages number list items as the file does."""

    places: dict[FieldPath, str | int] = field(default_factory=dict)
    """For each item of a merged list, its place in the file's list, or else its name."""

    def laid_over(self, old: Any, new: Any, path: FieldPath = ()) -> Any:
        """Sections merge field by field, and lists of named items merge item by item.

        A blank field is one that is left out, and a section changes every layout of a list.
        """
        name = path[-1] if path else ""
        if name == "parallel" and isinstance(old, list) and isinstance(new, dict):
            return [self.laid_over(each, new, path) for each in old]
        if isinstance(old, list) and isinstance(new, list) and name in _NAMED_LISTS:
            is_replaced = name == "workloads" and all(_is_whole(item, new, old) for item in new)
            return new if is_replaced and new else self._merged_list(old, new, path)
        if not (isinstance(old, dict) and isinstance(new, dict)) or name == "ports":
            return new
        preset = str(new.get("preset") or old.get("preset")).lower()
        if name == "model" and (new.get("config") or preset != str(old.get("preset")).lower()):
            return new
        gpu = str(new.get("gpu")).lower()
        if name == "cluster" and gpu in GPUS and gpu != old["gpu"]:
            old = old | dict.fromkeys(_OF_A_GPU)
        merged = {key: self.laid_over(old.get(key), own, (*path, key)) for key, own in new.items()}
        return old | merged

    def _merged_list(self, old: list[Any], new: list[Any], path: FieldPath) -> list[Any]:
        merged, unchanged = list(old), {each["name"]: index for index, each in enumerate(old)}
        self.places |= {(*path, index): name for name, index in unchanged.items()}
        for place, item in enumerate(new):
            name = (item.get("name") or item.get("sku")) if isinstance(item, dict) else None
            index = unchanged.pop(name, len(merged)) if isinstance(name, str) else len(merged)
            if index == len(merged):
                merged.append(item)
            else:
                merged[index] = self.laid_over(old[index], item, (*path, index))
            self.places[*path, index] = place
        return merged

    def _as_written(self, path: FieldPath) -> FieldPath:
        renumbered = (self.places.get(path[: n + 1], part) for n, part in enumerate(path))
        return super()._as_written(tuple(renumbered))


def parse_future(
    data: bytes,
    source: str,
    today: Campaign,
    check: Check,
    derive: Derive,
    folder: Path | None = None,
) -> Campaign:
    """The checked campaign of a future's file. The arguments are as in `parse_campaign`.

    Its name is the file's own, unless the file states one that is not today's. For a file of
    changes, its `calibration` has the sentences that say what was assumed.
    """
    document, changes = _Changes.parse(data, source), None
    if isinstance(values := document.values, dict) and not _is_a_whole_campaign(values):
        if values.get("measured"):
            text = "only a whole campaign can be fitted to measurements; state the fitted values"
            raise InputError(document.message(Problem(("measured",), text)))
        changes = (
            values | dict.fromkeys(_NEVER_CHANGED) | {"name": values.get("name") or today.name}
        )
        document.values = _changed(as_stated(today), deepcopy(changes), document, today)
    if problems := list(_other_cluster(today, document.values)):
        raise InputError(*map(document.message, problems))
    future = campaign_in(document, data, check, folder, derive)
    if changes and not today.derived:
        other = _changed(least_stated(today), deepcopy(changes), document, today)
        expand_configs(other, folder)
        expand_layouts(other, derive)
        if problems := [*_in_doubt(today, future, other)]:
            raise InputError(*map(document.message, problems))
        future = future.with_derived(derived=None)
    if changes:
        future = with_chunks(_with_notes(today, future), chunked_jobs(today))
    name = PurePath(source).stem if future.name == today.name else future.name
    name = "".join(filter(str.isprintable, name)).strip()[:_NAME_LENGTH]
    return future.with_derived(name=name or "future")


def _changed(stated: Values, changes: Values, document: _Changes, today: Campaign) -> Any:
    """Fitted rates keep their proportion to the cluster's, and chunks keep their size."""
    fitted, cluster = fitted_fields(today), today.cluster
    with suppress(ValidationError):  # The future is refused for that mistake later.
        values = document.laid_over(stated["cluster"], changes.get("cluster") or {}, ("cluster",))
        cluster = Cluster.model_validate(values)
    for job in stated["workloads"]:
        for name in set(fitted.get(job["name"], ())).intersection(_RATES):
            if job.get(name):
                job[name] = _in_proportion(job[name], today.cluster, cluster)
    for name, size in chunked_jobs(today).items():
        [model] = (job["model"] for job in stated["workloads"] if job["name"] == name)
        with suppress(ValidationError):
            model["window"] = window_like(size, _seq_len(name, model, changes))
    return document.laid_over(stated, changes)


def _seq_len(name: str, model: Values, changes: Values) -> int:
    """That of the named job once it is changed. Raises ValidationError."""
    listed = changes.get("workloads")
    for job in listed if isinstance(listed, list) else ():
        if isinstance(job, dict) and job.get("name") == name and isinstance(job.get("model"), dict):
            model = model | job["model"]
    return Length.model_validate({"seq_len": model["seq_len"]}).seq_len


def _in_proportion(tflops: float, old: Cluster, new: Cluster) -> float:
    ratio = new.gpu_tflops / old.gpu_tflops
    return tflops if ratio == 1 else float(f"{tflops * ratio:.4g}")


def _with_notes(today: Campaign, future: Campaign) -> Campaign:
    """They tell what its file may not show: which jobs are gone, and at what rates the rest run."""
    fitted, followed = fitted_fields(today), dict[str, list[str]]()
    scaled, kept, lost, sparse = list[str](), list[str](), list[str](), list[str]()
    for old, new in _same_jobs(today, future):
        own = fitted.get(old.name, [])
        followed[old.name] = [n for n in own if getattr(old, n, 0) == getattr(new, n, 0)]
        was, model = old.model, new.model
        if was.layers != model.layers and was.moe_layers == model.moe_layers > 0:
            sparse.append(f"{old.name}, at {model.moe_layers} of {model.layers}")
        for name in _RATES:
            before, now = getattr(old, name), getattr(new, name)
            if before and name in own and not now:
                lost.append(f"{name} of {old.name}")
            elif before and today.cluster.gpu_tflops != future.cluster.gpu_tflops:
                if name in own and now == _in_proportion(before, today.cluster, future.cluster):
                    followed[old.name].append(name)
                    scaled.append(f"{name} of {old.name}, from {before:g} to {now:g}")
                elif now == before:
                    kept.append(f"{name} of {old.name}, at {now:g}")
    names = {job.name for job in future.workloads}
    gone = [job.name for job in today.workloads if job.name not in names]
    notes = {
        "Its workloads replace today's, so it lacks": gone,
        "Its workloads replace today's, so they lack the fitted": lost,
        "Each fitted rate follows the GPU's in proportion:": scaled,
        "A rate that a job states does not follow the GPU's:": kept,
        "A stated moe_layers, or a config's, does not follow the layers:": sparse,
    }
    said = tuple(f"{opening} {'; '.join(own)}." for opening, own in notes.items() if own)
    return with_fitted(future.varied(calibration=said), followed)


def _same_jobs(today: Campaign, future: Campaign) -> Iterator[tuple[Workload, Workload]]:
    named = {job.name: job for job in future.workloads}
    for old in today.workloads:
        if isinstance(old, Workload) and isinstance(new := named.get(old.name), Workload):
            yield old, new


def _in_doubt(today: Campaign, future: Campaign, other: Values) -> Iterator[Problem]:
    """Where the future of a campaign with no record depends on what its user had stated.

    `other` has its values if the user had stated as little as possible.
    """
    fields = list[str]()
    with suppress(ValidationError):  # Then the user cannot have left those fields out.
        fields += differences(future, Campaign.model_validate(other))
    if today.calibration and today.cluster.gpu_tflops != future.cluster.gpu_tflops:
        fields += (
            f"workloads[{future.workloads.index(new)}].{name}"
            for old, new in _same_jobs(today, future)
            for name in _RATES
            if getattr(old, name) and getattr(old, name) == getattr(new, name)
        )
    for name in fields:
        text = (
            "an earlier release stored this campaign without noting which values were stated, so "
            f"{name} may or may not follow these changes; state it here"
        )
        yield Problem((), text)


def _is_a_whole_campaign(values: dict[str, Any]) -> bool:
    cluster, quote = values.get("cluster"), values.get("hardware") or values.get("offers")
    is_sized = isinstance(cluster, dict) and cluster.get("gpus")
    return bool(is_sized and quote and values.get("workloads") and values.get("name"))


def _is_whole(item: object, workloads: list[object], todays: list[Values]) -> bool:
    """Whether one of some workloads needs none of today's.

    A mix needs its members, and a job that states no layout needs any that it has today.
    """
    if not isinstance(item, dict):
        return False
    if isinstance(members := item.get("together"), list):
        names = [each.get("name") for each in workloads if isinstance(each, dict)]
        return all(name in names for name in members)
    is_laid_out = any(job["name"] == item.get("name") and job.get("parallel") for job in todays)
    if is_laid_out and "parallel" not in item and not item.get("traffic"):
        return False
    model = item.get("model")
    is_sized = not isinstance(model, dict) or any(map(model.get, ("preset", "config", "hidden")))
    return bool(item.get("traffic") or (model and is_sized and item.get("global_batch")))


def _other_cluster(today: Campaign, values: object) -> Iterator[Problem]:
    """A wiring joins a cluster's servers in its phases, so it would not be the same in another."""
    try:
        ours = today.cluster
        theirs = ours.model_validate(values.get("cluster") if isinstance(values, dict) else None)
    except ValidationError:
        return
    sizes = [[phase.gpus for phase in each.phases] for each in (ours, theirs)]
    for name, (old, new) in {
        "gpus": (ours.gpus, theirs.gpus),
        "gpus_per_server": (ours.gpus_per_server, theirs.gpus_per_server),
        "phases": sizes,
    }.items():
        if old != new:
            text = f"is {new or 'empty'}, but a future is for the same cluster, which has"
            yield Problem(("cluster", name), f"{text} {old or 'none'}")
