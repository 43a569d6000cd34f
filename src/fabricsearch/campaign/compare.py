"""Where two campaigns differ."""

from collections.abc import Iterator

from fabricsearch.campaign.model import Campaign


def differences(old: Campaign, new: Campaign) -> list[str]:
    """The fields that differ, such as `hardware.switches[1].price`, or a list of another length."""
    return [path.removeprefix(".") for path in _differences(old.model_dump(), new.model_dump(), "")]


def _differences(old: object, new: object, path: str) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict) and old.keys() == new.keys():
        for name in old:
            yield from _differences(old[name], new[name], f"{path}.{name}")
    elif isinstance(old, tuple) and isinstance(new, tuple) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new, strict=True)):
            yield from _differences(*pair, f"{path}[{index}]")
    elif old != new:
        yield path
