"""Find numbers such as `20.000`, which are thousands in much of the world."""

import json
from collections.abc import Iterator

from pydantic import BaseModel, TypeAdapter, ValidationError

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.fields import THOUSANDS


def doubtful_points(section: BaseModel, document: Document, data: bytes) -> Iterator[Problem]:
    """Each field of the section that would take its number either way. `data` is the file."""
    try:
        json.loads(data)
        is_json = True
    except ValueError:
        is_json = False
    for path, text in _both_ways(section, document.values, ()):
        # A program writes 1.234, but never 1.200 or "1.234".
        if not is_json or text.endswith("0") or path in document.quoted:
            yield Problem(path, two_readings(text))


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
