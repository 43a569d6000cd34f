"""Find numbers such as `20.000`, which are thousands in much of the world."""

import json
import re
from collections.abc import Iterator
from itertools import pairwise

from pydantic import BaseModel, TypeAdapter, ValidationError

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.fields import THOUSANDS
from fabricsearch.campaign.model import Campaign


def doubtful_points(campaign: Campaign, document: Document, data: bytes) -> Iterator[Problem]:
    """Each field that would take its number either way. `data` is the file."""
    try:
        json.loads(data)
        is_json = True
    except ValueError:
        is_json = False
    for path, text in _both_ways(campaign, document.values, ()):
        # A program writes 1.234, but never 1.200 or "1.234".
        if not is_json or text.endswith("0") or path in document.quoted:
            yield Problem(path, two_readings(text))
    for first, second in pairwise(() if is_json else campaign.cluster.site_starts):
        text, joined = f"{first},{second:03}", 1000 * first + second
        typed = re.search(rb"site_starts\W+(?:[0-9]+, *)*%b\b" % text.encode(), data, re.I)
        if typed and second < 1000 and joined < campaign.cluster.gpus:
            advice = f"write {joined}, or {first}, {second} with a space"
            yield Problem(("cluster", "site_starts"), f"{text!r} has two readings; {advice}")


def two_readings(text: str) -> str:
    """How to mend such a number."""
    small = f"{float(text):g}" if text.endswith("0") else f"{text}0"
    return f"{text!r} has two readings; write {text.replace('.', '')} or {small}"


def _both_ways(read: object, typed: object, path: FieldPath) -> Iterator[tuple[FieldPath, str]]:
    if isinstance(read, tuple) and isinstance(typed, list):
        for index, pair in enumerate(zip(read, typed, strict=False)):
            yield from _both_ways(*pair, (*path, index))
    elif isinstance(read, tuple) and len(read) == 1:  # One entry may stand for a list.
        yield from _both_ways(read[0], typed, path)
    elif isinstance(read, int) and THOUSANDS.fullmatch(str(typed)):  # An entry of a list.
        yield path, str(typed)
    elif isinstance(read, dict) and isinstance(typed, dict):
        texts = ((key, text) for key, value in typed.items() for text in (key, value))
        yield from (((*path, key), text) for key, text in texts if THOUSANDS.fullmatch(str(text)))
    elif isinstance(read, BaseModel) and isinstance(typed, dict):
        for name, field in type(read).model_fields.items():
            value, text = getattr(read, name), typed.get(key := field.alias or name)
            if not isinstance(value, int | float):
                yield from _both_ways(value, text, (*path, key))
            elif isinstance(text, str) and THOUSANDS.fullmatch(text):
                try:
                    TypeAdapter(field.rebuild_annotation()).validate_python(text.replace(".", ""))
                except ValidationError:
                    continue
                yield (*path, key), text
