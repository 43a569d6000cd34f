"""Where two campaigns differ."""

from collections.abc import Iterator
from typing import Any

from fabricsearch.campaign.fields import Effect, Section
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.workload import Workload


def differences(old: Campaign, new: Campaign) -> dict[str, Effect | None]:
    """The fields that differ, such as `hardware.switches[1].price`, or a list of another length.

    Each has the effect that it declares, or that a section around it does.
    """
    found = _differences(old, new.with_derived(derived=old.derived), "", None)
    return {path.removeprefix("."): effect for path, effect in found}


def _differences(
    old: object, new: object, path: str, effect: Effect | None
) -> Iterator[tuple[str, Effect | None]]:
    if isinstance(old, Workload) and isinstance(new, Workload) and _is_reordered(old, new):
        new = new.with_layouts(old.layouts)
    if isinstance(old, Section) and type(old) is type(new):
        for name, field in type(old).model_fields.items():
            own = next((each for each in field.metadata if isinstance(each, Effect)), effect)
            where = f"{path}.{field.alias or name}"
            yield from _differences(getattr(old, name), getattr(new, name), where, own)
    elif isinstance(old, dict) and isinstance(new, dict) and old.keys() == new.keys():
        for name in old:
            yield from _differences(old[name], new[name], f"{path}.{name}", effect)
    elif isinstance(old, tuple) and isinstance(new, tuple) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new, strict=True)):
            yield from _differences(*pair, f"{path}[{index}]", effect)
    elif old != new:
        yield path, effect


def _is_reordered(old: Workload, new: Workload) -> bool:
    return {each.sort_key for each in old.layouts} == {each.sort_key for each in new.layouts}


def changed_values(old: Campaign, new: Campaign) -> Iterator[tuple[str, Any, Any]]:
    """Each field that differs, with both values. Items that have names are matched by those.

    None stands for one that a campaign lacks.
    """
    return _changed("", *(each.model_dump(mode="json", exclude={"derived"}) for each in (old, new)))


def _changed(path: str, old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    if isinstance(old, dict) and isinstance(new, dict):
        for name in old | new:
            yield from _changed(f"{path}.{name}".removeprefix("."), old.get(name), new.get(name))
    elif isinstance(old, list) and isinstance(new, list) and all(map(_is_named, old + new)):
        old, new = ({each["name"]: each for each in items} for items in (old, new))
        for name in old | new:
            yield from _changed(f"{path}[{name}]", old.get(name), new.get(name))
    elif old != new:
        yield path, old, new


def _is_named(item: object) -> bool:
    return isinstance(item, dict) and isinstance(item.get("name"), str)
