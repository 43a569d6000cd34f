"""Where two campaigns differ."""

from collections.abc import Iterator

from fabricsearch.campaign.fields import Effect, Section
from fabricsearch.campaign.model import Campaign


def differences(old: Campaign, new: Campaign) -> dict[str, Effect | None]:
    """The fields that differ, such as `hardware.switches[1].price`, or a list of another length.

    Each has the effect that it declares, or that a section around it does.
    """
    return {path.removeprefix("."): effect for path, effect in _differences(old, new, "", None)}


def _differences(
    old: object, new: object, path: str, effect: Effect | None
) -> Iterator[tuple[str, Effect | None]]:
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
