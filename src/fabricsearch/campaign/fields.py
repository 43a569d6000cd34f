"""The kinds of value in a campaign file, and how people may spell them."""

import re
from decimal import Decimal
from typing import Annotated, Any

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field

_SPEED = re.compile(r"([0-9]+(?:\.[0-9]+)?)\s*([GT])(?:bps|b/s|bit/s|bE|E|b)?", re.IGNORECASE)


class Section(BaseModel):
    """A part of the campaign file. The docstring under a field is its help text."""

    model_config = ConfigDict(
        frozen=True, extra="forbid", allow_inf_nan=False, use_attribute_docstrings=True
    )


def derived() -> Any:
    """The default of a field that `parse_campaign` works out from other sections."""
    return Field(default_factory=int)


def speed_in_gbps(value: object) -> object:
    """Turn `400G`, `400 Gbps` or `1.6T` into a number of Gbps. Other values pass unchanged."""
    if isinstance(value, str) and (match := _SPEED.fullmatch(value.strip())):
        return Decimal(match[1]) * (1000 if match[2] in "Tt" else 1)
    return value


def _lower_case(value: object) -> object:
    return value.strip().lower() if isinstance(value, str) else value


AnyCase = BeforeValidator(_lower_case)
Name = Annotated[str, Field(min_length=1, max_length=200)]
Count = Annotated[int, Field(ge=1, le=10_000_000)]
Gbps = Annotated[int, Field(ge=1, le=1_000_000), BeforeValidator(speed_in_gbps)]
Price = Annotated[float, Field(ge=0, le=1e9)]
Watts = Annotated[float, Field(ge=0, le=1e6)]
Metres = Annotated[float, Field(ge=0, le=100_000)]
Share = Annotated[float, Field(ge=0, le=1)]
