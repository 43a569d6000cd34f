"""Read a future: a whole campaign for the same cluster, or only the fields that change."""

import copy
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path, PurePath
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import FieldPath, InputError, Problem
from fabricsearch.campaign.hardware import PART_LISTS
from fabricsearch.campaign.layouts import Derive, problems_in_each
from fabricsearch.campaign.load import Check, campaign_in
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.presets import GPUS
from fabricsearch.campaign.software import unstated_software

_NAME_LENGTH = 80
_NAMED_LISTS = "workloads", "offers", *PART_LISTS
_OF_A_JOB = (
    *((name,) for name in ("gpus", "pp_overlap", "dispatcher", "ep_overlap")),
    *(("model", name) for name in ("ffn_hidden", "expert_hidden", "attention_hidden")),
    *(("model", name) for name in ("top_groups", "moe_layers")),
    ("parallel", "dp"),
)
"""The fields whose defaults follow from others, or that must be stated once others change."""


@dataclass
class _Changes(Document):
    """A file's values laid over a campaign's. Messages number list items as the file does."""

    places: dict[FieldPath, str | int] = field(default_factory=dict)
    """For each item of a merged list, its place in the file's list, or else its name."""

    def laid_over(self, old: Any, new: Any, path: FieldPath = ()) -> Any:
        """Sections merge field by field, and lists of named items merge item by item."""
        name = path[-1] if path else ""
        if new is None:
            return old
        if isinstance(old, list) and isinstance(new, list) and name in _NAMED_LISTS:
            is_replaced = name == "workloads" and all(_is_whole(item, new) for item in new)
            return new if is_replaced else self._merged_list(old, new, path)
        if not (isinstance(old, dict) and isinstance(new, dict)) or name == "ports":
            return new
        if name == "model" and (new.get("preset") or new.get("config")):
            return new
        if name == "cluster" and isinstance(gpu := new.get("gpu"), str):
            replaced = "gpu_memory_gb", *GPUS.get(gpu.lower(), ())
            old = {key: own for key, own in old.items() if key not in replaced}
        if new.get("parallel") and old.get("other_layouts"):
            old = old | {"other_layouts": []}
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

    Its name is the file's own, unless the file states one that is not today's.
    """
    document = _Changes.parse(data, source)
    if isinstance(values := document.values, dict) and not _is_a_whole_campaign(values):
        if values.get("measured"):
            text = "only a whole campaign can be fitted to measurements; state the fitted values"
            raise InputError(document.message(Problem(("measured",), text)))
        document.values = document.laid_over(as_stated(today), values | {"search": None})
    if problems := list(_other_cluster(today, document.values)):
        raise InputError(*map(document.message, problems))
    future = campaign_in(document, data, check, folder, derive)
    name = PurePath(source).stem if future.name == today.name else future.name
    name = "".join(filter(str.isprintable, name)).strip()[:_NAME_LENGTH]
    return future.with_derived(name=name or "future")


def as_stated(campaign: Campaign) -> dict[str, Any]:
    """A stored campaign's values, less the defaults that would follow a change to the others."""
    values = campaign.model_dump(mode="json", exclude={"search"})
    paths: list[FieldPath] = [("cluster", "drained_share")]
    for index, job in enumerate(values["workloads"]):
        others = (("other_layouts", n, "dp") for n in range(len(job.get("other_layouts", ()))))
        paths += (("workloads", index, *own) for own in (*_OF_A_JOB, *others))
    campaign = Campaign.model_validate(values)
    for *sections, name in paths:
        section: Any = (fewer := copy.deepcopy(values))
        for part in sections:
            section = section.get(part, {}) if isinstance(section, dict) else section[part]
        if section.pop(name, None) is not None and _means(fewer, campaign):
            values = fewer
    return values


def _means(values: dict[str, Any], campaign: Campaign) -> bool:
    try:
        other = Campaign.model_validate(values)
    except ValidationError:
        return False
    return not differences(campaign, other) and not problems_in_each(other, unstated_software)


def _is_a_whole_campaign(values: dict[str, Any]) -> bool:
    cluster, quote = values.get("cluster"), values.get("hardware") or values.get("offers")
    is_sized = isinstance(cluster, dict) and cluster.get("gpus")
    return bool(is_sized and quote and values.get("workloads") and values.get("name"))


def _is_whole(item: object, workloads: list[object]) -> bool:
    """Whether one of some workloads needs none of today's. A mix needs its members."""
    if not isinstance(item, dict):
        return False
    if isinstance(members := item.get("together"), list):
        names = [each.get("name") for each in workloads if isinstance(each, dict)]
        return all(name in names for name in members)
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
