"""Tell what a campaign's user stated from what was derived, after it has been stored.

A stored campaign has every value written out, so that it keeps its meaning when a default changes.
Its `derived` record names the fields that a future must work out again.
"""

from collections.abc import Iterator
from copy import deepcopy
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.errors import FieldPath
from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.hub_config import window_like
from fabricsearch.campaign.layouts import in_words, stated
from fabricsearch.campaign.model import Campaign, Derived
from fabricsearch.campaign.parts import Product
from fabricsearch.campaign.software import crosses_the_fabric, planned_phases
from fabricsearch.campaign.workload import Workload

Values = dict[str, Any]
_NO_QUESTION = {"search", "derived"}
_FOLLOW_OTHER_SECTIONS = "routing", "cages", "timeout_s"


def with_defaults_noted(campaign: Campaign, file: object) -> Campaign:
    """Note what the file left out. The campaign was just read from those values."""
    left_out = ((path, [*_unstated(own, file, path)]) for path, own in _sections(campaign))
    defaults = tuple(_entry(_dotted(path), names) for path, names in left_out if names)
    return campaign.with_derived(derived=Derived(defaults=defaults))


def with_automatic(campaign: Campaign, places: list[int]) -> Campaign:
    """Note that the workloads at these places said `parallel: auto`."""
    if not (places and (record := campaign.derived)):
        return campaign
    jobs = (campaign.workloads[index] for index in places)
    listed = (_as_listed(job) for job in jobs if isinstance(job, Workload))
    return campaign.with_derived(derived=record.varied(auto=(*record.auto, *listed)))


def with_chunks(campaign: Campaign, sizes: dict[str, int]) -> Campaign:
    """Note that each named job's window stands for chunks of that size."""
    if not (sizes and (record := campaign.derived)):
        return campaign
    every = sizes | dict(record.chunks)
    return campaign.with_derived(derived=record.varied(chunks=tuple(every.items())))


def chunked_jobs(campaign: Campaign) -> dict[str, int]:
    """By name, the size of the chunks for which a job's window still stands."""
    sizes = dict(campaign.derived.chunks if campaign.derived else ())
    return {
        job.name: size
        for job in campaign.workloads
        if isinstance(job, Workload) and (size := sizes.get(job.name))
        if job.model.window == window_like(size, job.model.seq_len)
    }


def with_fitted(campaign: Campaign, fields: dict[str, list[str]]) -> Campaign:
    """Note that these fields of each named job were fitted, and are no longer defaults."""
    if not (record := campaign.derived):
        return campaign
    every = fitted_fields(campaign) | fields
    fitted = tuple(_entry(name, own) for name, own in every.items() if own)
    return campaign.with_derived(derived=record.varied(fitted=fitted))


def fitted_fields(campaign: Campaign) -> dict[str, list[str]]:
    """By the name of each job that has some."""
    return _entries(campaign.derived.fitted if campaign.derived else ())


def as_stated(campaign: Campaign) -> Values:
    """The values of a file that gives this campaign, with each `parallel` as a file has it.

    Without a record, every value counts as stated unless it cannot have mattered.
    """
    return _as_a_file(_without(campaign, _defaults(campaign)), campaign)


def least_stated(campaign: Campaign) -> Values:
    """The other reading of one that has no record: whatever equals its default was left out."""
    paths: list[FieldPath] = [
        (*path, name)
        for path, section in _sections(campaign)
        for name, field in type(section).model_fields.items()
        if name in _FOLLOW_OTHER_SECTIONS or (field.default_factory and name != "first_layout")
    ]
    return _as_a_file(_without(campaign, paths + _defaults(campaign)), campaign)


def restated(campaign: Campaign) -> Campaign:
    """The same campaign, in which `varied` works the defaults out again. Its layouts stay."""
    own = Campaign.model_validate(_without(campaign, _defaults(campaign)))
    return own.varied(search=campaign.search).with_derived(derived=campaign.derived)


def _sections(section: Section, path: FieldPath = ()) -> Iterator[tuple[FieldPath, Section]]:
    """It and all within it, each before its own."""
    yield path, section
    for name, field in type(section).model_fields.items():
        value, own = getattr(section, name), (*path, field.alias or name)
        if isinstance(value, Section) and name not in _NO_QUESTION:
            yield from _sections(value, own)
        for index, item in enumerate(value if isinstance(value, tuple) else ()):
            yield from _sections(item, (*own, index)) if isinstance(item, Section) else ()


def _unstated(section: Section, file: object, path: FieldPath) -> Iterator[str]:
    """Those that a preset filled in are among them.

    The fixed defaults of parts are too many to be listed.
    """
    preset = section.presets.get(getattr(section, section.preset_field or "", None) or "", {})
    for name, field in type(section).model_fields.items():
        value = getattr(section, name)
        is_stated = name in section.model_fields_set
        if name in preset:
            typed = _holder(file, (*path, name))  # A model may be its preset's name alone.
            is_stated = isinstance(typed, dict) and typed.get(name) is not None
        is_fixed = isinstance(section, Product) and value == field.default
        if not (is_stated or is_fixed or isinstance(value, Section) or value in (None, ())):
            yield field.alias or name


def _defaults(campaign: Campaign) -> list[FieldPath]:
    if not campaign.derived:
        return [*_never_in_doubt(campaign)]
    names, fitted = _entries(campaign.derived.defaults), fitted_fields(campaign)
    return [
        (*path, name)
        for path, section in _sections(campaign)
        for name in names.get(_dotted(path), ())
        if not (isinstance(section, Workload) and name in fitted.get(section.name, ()))
    ]


def _never_in_doubt(campaign: Campaign) -> Iterator[FieldPath]:
    """`dp` has one possible value, and nobody is asked about experts that stay in a server."""
    phases = planned_phases(campaign)
    for index, job in enumerate(campaign.workloads):
        if isinstance(job, Workload):
            others = (("other_layouts", place, "dp") for place in range(len(job.other_layouts)))
            software = [("dispatcher",), ("ep_overlap",)] * (not crosses_the_fabric(job, phases))
            yield from (("workloads", index, *p) for p in (("parallel", "dp"), *others, *software))


def _without(campaign: Campaign, paths: list[FieldPath]) -> Values:
    """Its values, less those of the fields that come out the same if they are left out.

    A value can differ from its default if the stored campaign was edited and submitted again.
    """
    whole = campaign.model_dump(mode="json", exclude=_NO_QUESTION)
    while True:
        values = deepcopy(whole)
        for path in paths:
            _holder(values, path).pop(path[-1], None)
        try:
            again = Campaign.model_validate(values).model_dump(mode="json")
        except ValidationError:
            return whole
        firsts: dict[FieldPath, FieldPath] = {}
        for path in paths:
            differs = _holder(again, path).get(path[-1]) != _holder(whole, path).get(path[-1])
            # Later fields and inner sections may differ only because an earlier one does.
            if differs and not any(path[:length] in firsts for length in range(len(path))):
                firsts[path[:-1]] = path
        if not firsts:
            return values
        paths = [path for path in paths if firsts.get(path[:-1]) != path]


def _holder(values: Any, path: FieldPath) -> Any:
    for part in path[:-1]:
        values = values[part]
    return values


def _as_a_file(values: Values, campaign: Campaign) -> Values:
    automatic = campaign.derived.auto if campaign.derived else ()
    for job, own in zip(campaign.workloads, values["workloads"], strict=True):
        if others := own.pop("other_layouts", None):
            own["parallel"] = [own["parallel"], *others]
        if isinstance(job, Workload) and _as_listed(job) in automatic:
            own["parallel"] = "auto"
    return values


def _as_listed(job: Workload) -> str:
    """With its layouts, so that a list which was edited afterwards no longer counts as `auto`."""
    return f"{job.name}: {'; '.join(in_words(stated(each)) for each in job.layouts)}"


def _dotted(path: FieldPath) -> str:
    return ".".join(map(str, path)) or "campaign"


def _entry(owner: str, names: list[str]) -> str:
    return f"{owner}: {' '.join(names)}"


def _entries(entries: tuple[str, ...]) -> dict[str, list[str]]:
    parts = (entry.rpartition(": ") for entry in entries)
    return {owner: names.split() for owner, _, names in parts}
