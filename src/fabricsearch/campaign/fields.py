"""The kinds of value in a campaign file, and how people may spell them."""

import re
from collections.abc import Mapping
from enum import Enum, auto
from typing import Annotated, Any, ClassVar, Literal, Self

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, model_validator

from fabricsearch.campaign.presets import Presets

MAX_COUNT, MAX_GBPS = 10_000_000, 1_000_000
THOUSANDS = re.compile(r"\+?[1-9][0-9]{0,2}\.[0-9]{3}")
"""A number whose point may part thousands."""

_EXPONENT = re.compile(r"[-+]?[0-9]++\.?[0-9]*+[eE][-+]?[0-9]+")
_SPEED = re.compile(r"([0-9]+(?:\.[0-9]+)?)\s*([GT])(?:bps|b/s|bit/s|bE|E|b)?", re.IGNORECASE)
_BYTES = re.compile(r"([0-9]+(?:\.[0-9]+)?)\s*([GTgt])i?(?:B(?:ps|/[sS]|/sec)?|[Bb]ytes?/s)")


class Section(BaseModel):
    """A part of the campaign file. The docstring under a field is its help text.

    `model_fields_set` has the fields that were stated, by name or by a preset, and no default.
    """

    model_config = ConfigDict(
        frozen=True,
        extra="forbid",
        allow_inf_nan=False,
        validate_default=True,
        use_attribute_docstrings=True,
    )

    preset_field: ClassVar[str | None] = None
    """The field that may name one of `presets`."""
    presets: ClassVar[Presets] = {}

    def varied(self, **edits: object) -> Self:
        """As if these fields had been stated so, with every default worked out again.

        A dict edits the fields of a section, and None leaves a field out. The `derived()` fields
        are filled in once the section is in a campaign. Raises ValidationError.
        """
        stated = {name: getattr(self, name) for name in self.model_fields_set}
        for name, edit in edits.items():
            if isinstance(edit, dict) and isinstance(own := getattr(self, name), Section):
                edit = own.varied(**edit)
            stated[name] = edit
        return self.model_validate(stated, by_name=True)

    def with_defaults(self, **defaults: object) -> Self:
        """With these values in those of the fields that are not stated."""
        stated = self.model_fields_set
        return self.with_derived(**{n: value for n, value in defaults.items() if n not in stated})

    def with_derived(self, **values: object) -> Self:
        """With values that follow from what is stated, and so do not count as stated themselves."""
        copy = self.model_copy(update=values)
        copy.model_fields_set.intersection_update(self.model_fields_set)
        return copy

    @model_validator(mode="before")
    @classmethod
    def _as_people_type(cls, given: object) -> object:
        """A blank field is one left out, a preset fills those, and a count may be written `1e5`."""
        if not isinstance(given, dict):
            return given
        values = dict(given)
        for name, field in cls.model_fields.items():
            value = values.get(name)
            if field.alias in values and values[field.alias] is None:
                del values[field.alias]
            if value is None:
                values.pop(name, None)
            elif field.annotation not in (str, Name | None) and isinstance(value, str):
                values[name] = float(value) if _EXPONENT.fullmatch(value) else value
        if cls.preset_field in values:
            preset = cls.presets.get(str(_lower_case(values[cls.preset_field])), {})
            return {**cls.filled_in(preset, values), **values}
        return values

    @classmethod
    def filled_in(cls, preset: Mapping[str, Any], stated: dict[str, Any]) -> Mapping[str, Any]:
        """Return what a preset supplies beside the stated fields."""
        return preset


class Effect(Enum):
    """In a field's annotation: what a change to it does to a wiring's step times.

    A field that declares none changes them, so that a new one is safe by default.
    """

    NONE = auto()
    """They hold, so a new quote reuses them. Cost and limits are worked out again."""
    WEIGHT = auto()
    """Each workload's hold, and only their mean changes."""


def derived() -> Any:
    """The default of a field that a `Campaign` works out from other sections."""
    return Field(default_factory=int, validate_default=False)


def speed_in_gbps(value: object) -> object:
    """Turn `400G`, `400 Gbps` or `1.6T` into a number of Gbps. Other values pass unchanged."""
    if not isinstance(value, str) or _BYTES.fullmatch(value.strip()):
        return value
    return _gigas(match) if (match := _SPEED.fullmatch(value.strip())) else value


def bits_of_bytes(value: object) -> float | None:
    """The Gbps of a speed that is written in bytes, such as `450 GB/s`."""
    match = _BYTES.fullmatch(value.strip()) if isinstance(value, str) else None
    return 8 * _gigas(match) if match else None


def _gigas(match: re.Match[str]) -> float:
    return float(match[1] + ("e3" if match[2] in "Tt" else ""))


def _lower_case(value: object) -> object:
    return value.strip().lower() if isinstance(value, str) else value


AnyCase = BeforeValidator(_lower_case)
Name = Annotated[str, Field(min_length=1, max_length=200, pattern=r"^[^\x00-\x1f\x7f-\x9f]*$")]
Count = Annotated[int, Field(ge=1, le=MAX_COUNT)]
Gbps = Annotated[int, Field(ge=1, le=MAX_GBPS), BeforeValidator(speed_in_gbps)]
Price = Annotated[float, Field(ge=0, le=1e9)]
Tflops = Annotated[float, Field(ge=0.001, le=1e6)]
Watts = Annotated[float, Field(ge=0, le=1e6)]
Metres = Annotated[float, Field(ge=0, le=100_000)]
Routing = Literal["ecmp", "spray"]
Share = Annotated[float, Field(ge=0, le=1)]
