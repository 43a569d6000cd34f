"""Say in the user's terms why a value was refused, and how to mend it."""

import re
from typing import Any

from pydantic import ValidationError
from pydantic_core import ErrorDetails

from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.fields import bits_of_bytes
from fabricsearch.campaign.hints import advice_on
from fabricsearch.campaign.traffic import WORKLOAD_KINDS

_WANTED = {
    "int": "a whole number",
    "float": "a plain number",
    "finite": "a finite number",
    "bool": "true or false",
    "string": "text on one line",
    "tuple": "a list",
    "dict": "speeds and their port counts, such as {400: 32}",
    "model": "a section of `key: value` lines",
}
_BOUNDS = {"ge": "at least", "gt": "more than", "le": "at most", "lt": "less than"}
_COMMAS = "write numbers without commas, and with a point for decimals"


def problems_in(error: ValidationError, values: object) -> list[Problem]:
    """One problem for each of a file's `values` that was refused."""
    details = error.errors()
    unnamed = {detail["loc"][:-1] for detail in details if detail["loc"][-1:] == ("preset",)}
    return [
        Problem(_in_file(detail["loc"], values)[0], _explain(detail, values))
        for detail in details
        if not _follows_from_another(detail, unnamed)
    ]


def _in_file(location: FieldPath, values: Any) -> tuple[FieldPath, Any]:
    """The path as the file has it, and its value. A lone section may stand for a list of one."""
    path: FieldPath = ()
    for part in location:
        is_dict = isinstance(values, dict)
        if isinstance(values, list) and isinstance(part, int):
            values = values[part] if part < len(values) else None
        elif is_dict and part in values:
            values = values[part]
        elif part in ("[key]", *WORKLOAD_KINDS) or (is_dict and part == 0):
            continue
        path += (part,)
    return path, values


def _follows_from_another(detail: ErrorDetails, unknown_presets: set[FieldPath]) -> bool:
    """A list whose every item was refused is also too short, and a wrong preset fills nothing."""
    kind = detail["type"]
    return (
        kind == "default_factory_not_called"
        or (kind == "too_short" and len(detail["input"]) >= detail["ctx"]["min_length"])
        or (kind == "missing" and detail["loc"][:-1] in unknown_presets)
    )


def _explain(detail: ErrorDetails, values: object) -> str:
    kind, context, given = detail["type"], detail.get("ctx", {}), detail["input"]
    if kind == "missing":
        return "is missing; add it"
    if kind == "extra_forbidden":
        return _unknown_key(detail["loc"], values)
    if kind == "too_short" and given:
        return f"needs at least {context['min_length']} entries; add one"
    if kind in ("too_short", "string_too_short"):
        return "is empty; fill it in"
    if kind in ("too_long", "string_too_long"):
        unit = "entries" if kind == "too_long" else "characters"
        return f"has {len(given):,} {unit}, and the limit is {context['max_length']:,}"
    if gbps := bits_of_bytes(given):
        return (
            f"{_shown(given)} is in bytes, and speeds are in bits, each direction; that is "
            f"{gbps:g}G, or half of it if the figure counts both directions"
        )
    advice = f"; {_COMMAS}" if isinstance(given, str) and re.search(r"\d,\d", given) else ""
    return f"must be {_wanted(detail)}, not {_shown(given)}{advice}"


def _wanted(detail: ErrorDetails) -> str:
    context = detail.get("ctx", {})
    for bound, words in _BOUNDS.items():
        if bound in context:
            return f"{words} {context[bound]:,.15g}"
    return str(context.get("expected") or _WANTED.get(detail["type"].split("_")[0], detail["msg"]))


def _shown(given: object) -> str:
    if isinstance(given, dict):
        return "a section"
    if isinstance(given, list):
        return "a list"
    return "blank" if given is None else repr(str(given)[:60])


def _unknown_key(path: FieldPath, values: Any) -> str:
    key = str(path[-1])
    if key[:1].isdigit():
        return f"unknown key; inside {{ }} a comma ends a value, so {_COMMAS}"
    if "\xa0" in key:
        return "unknown key; replace the non-breaking spaces on this line with ordinary ones"
    return f"unknown key; {advice_on(path, _in_file(path[:-1], values)[1])}"
