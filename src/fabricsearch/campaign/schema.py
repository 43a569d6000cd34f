"""The JSON Schema of a campaign file as people may write it."""

from typing import Any

from fabricsearch.campaign.model import Campaign

Schema = dict[str, Any]

_NUMBER = r"\+?[0-9][0-9_]*(\.[0-9]*)?([eE][-+]?[0-9]+)?"
_UNIT = r"(\s*[GTgt]([bB][a-zA-Z/]*|[eE])?)?"
_LABELS = ("title", "description", "default")


def schema_for_editors() -> Schema:
    """The model's, widened to blanks, any letter case, speeds with units and numbers as text."""
    schema = Campaign.model_json_schema()
    for section in (schema, *schema["$defs"].values()):
        fields = section.get("properties", {})
        for name, field in fields.items():
            labels = {key: field.pop(key) for key in _LABELS if key in field}
            blank = [] if name in section.get("required", ()) else [{"type": "null"}]
            fields[name] = labels | {"anyOf": [*_spellings(field, name), *blank]}
    return schema | {"anyOf": [{"required": ["hardware"]}, {"required": ["offers"]}]}


def _spellings(field: Schema, name: str) -> list[Schema]:
    if "anyOf" in field:
        return [each for choice in field["anyOf"] for each in _spellings(choice, name)]
    if "prefixItems" in field:
        items = [{"anyOf": _spellings(item, name)} for item in field["prefixItems"]]
        return [field | {"prefixItems": items}]
    if isinstance(item := field.get("additionalProperties"), dict):
        return [field | {"additionalProperties": {"anyOf": _spellings(item, name)}}]
    if "enum" in field:
        return [field, _text("|".join(map(_in_any_case, field["enum"])))]
    if field.get("type") in ("integer", "number"):
        return [field, _text(_NUMBER + _UNIT * name.endswith("gbps"))]
    # A name is kept as typed, though an editor takes `12.80` for a number.
    return [field, {"type": ["number", "boolean"]}] if field.get("type") == "string" else [field]


def _in_any_case(word: str) -> str:
    return "".join(f"[{each}{each.upper()}]" if each.isalpha() else each for each in word)


def _text(pattern: str) -> Schema:
    return {"type": "string", "pattern": rf"^\s*({pattern})\s*$"}
