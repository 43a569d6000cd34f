"""Compare names by how they are formed, and never by what their words mean."""

import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

T = TypeVar("T")

_NUMBER = re.compile(r"([0-9]{1,18})")
_COUNTER = re.compile(r"[0-9]+|(?<![^\W\d_])[a-z](?![^\W\d_])")
_HEX = re.compile(r"[0-9a-f]+", re.I)
_DOMAIN = re.compile(r"(\.[a-z0-9-]+)*\.[a-z]{2,}\.?$")


def groups(items: Iterable[T], key: Callable[[T], Hashable]) -> list[list[T]]:
    """Group the items by key, the largest group first."""
    found = defaultdict(list)
    for item in items:
        found[key(item)].append(item)
    return sorted(found.values(), key=len, reverse=True)


def shape(name: str) -> str:
    """The pattern that matches a name whatever its numbers: `leaf*` for `leaf07`."""
    return _NUMBER.sub("*", name)


def family(name: str) -> str:
    """What a device's peers share: its shape, where a lone letter counts as a number."""
    return _COUNTER.sub("*", name[:200])


def split(name: str) -> list[str]:
    """A name's text and its numbers in turn, with text at both ends."""
    return _NUMBER.split(name)


def natural(name: str) -> list[int | str]:
    """The key by which `n2` comes before `n10`."""
    return [int(part) if at % 2 else part for at, part in enumerate(split(name))]


def in_order(names: list[str]) -> list[str]:
    """Sort names by their numbers, which may be hexadecimal, as in `cn09`, `cn0a` and `cn10`."""
    counters = ("".join(each) for each in zip(*names, strict=False) if len(set(each)) > 1)
    if len(set(map(len, names))) == 1 and all(map(_HEX.fullmatch, counters)):
        return sorted(names, key=str.lower)
    return sorted(names, key=natural)


def varying(names: list[str]) -> list[int] | None:
    """Where names differ that differ only in their numbers; None for any others."""
    if len(set(map(shape, names))) > 1:
        return None
    columns = zip(*map(natural, names), strict=False)
    return [at for at, column in enumerate(columns) if len(set(column)) > 1]


def parts_of(text: str) -> tuple[str, ...]:
    """A text's words and numbers, without case, punctuation and leading zeros."""
    parts = re.findall(r"\d+|[a-z]+|[^\W\d_a-z]+", text.casefold())
    return tuple(part.lstrip("0") or "0" for part in parts)


def without_domain(name: str) -> str:
    """`spine01` for spine01.hall2.example.net."""
    return _DOMAIN.sub("", name) if "." in name and len(name) < 256 else name
