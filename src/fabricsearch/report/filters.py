"""Keep the wirings that a buyer could accept."""

import re
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.report import text
from fabricsearch.report.point import Point, points
from fabricsearch.report.records import Front

_FIGURE = re.compile(
    r"[$€£¥]?(-?(?:[1-9]\d{0,2}(?:,\d{3})+|\d*)(?:\.\d*)?(?:e[+-]?\d+)?) ?(ms|[kmb]?)[ws]?",
    re.ASCII,
)
_DOUBTFUL = re.compile(r"^[^,.]*,\d+ ?[mb]")
"""The comma in `1,650M` may be a decimal one."""
_DOUBTFUL_IF_SMALL = re.compile(r"[,kb]|m(?!s)")
_MULTIPLES = {"": "1", "k": "1e3", "m": "1e6", "b": "1e9", "ms": "1e-3"}


class Figure(float):
    """A number as somebody typed it. Its `digits` tell `60M` from `60.00M`."""

    digits = ""


def figure(typed: str, small: bool = False) -> Figure:
    """A number such as `60M`, `$60,000,000`, `6e7` or `900 kW`. filters.js reads the same.

    A `small` one, a step time or a resilience, is never in thousands or millions.
    """
    plain, doubtful = typed.strip().lower(), _DOUBTFUL_IF_SMALL if small else _DOUBTFUL
    with suppress(ArithmeticError):
        if (match := _FIGURE.fullmatch(plain)) and not doubtful.search(plain):
            digits = match[1].replace(",", "")
            number = Figure(Decimal(digits) * Decimal(_MULTIPLES[match[2]]))
            number.digits = digits
            return number
    examples = "0.9 or 1.25, with a decimal point" if small else "1.5M or 60,000,000"
    raise InputError(f"{typed[:100]!r} is not a number such as {examples}.")


class Filters(msgspec.Struct, frozen=True):
    """Inclusive bounds. None is no bound. A `Figure` also admits what is shown as that figure."""

    max_cost: float | None = None
    max_step_time_s: float | None = None
    min_resilience: float | None = None
    max_watts: float | None = None

    def admits(self, point: Point) -> bool:
        return (
            _keeps(self.max_cost, point.cost, text.money)
            and _keeps(self.max_step_time_s, point.step_time_s, text.seconds)
            and _keeps(self.min_resilience, point.resilience, text.resilience, sign=-1)
            and _keeps(self.max_watts, point.watts, text.power)
        )

    def apply(self, front: Front) -> Front:
        """The front without the members that break a bound, in the same order."""
        kept = {point.key for point in points(front.members) if self.admits(point)}
        members = [member for member in front.members if member.key in kept]
        return msgspec.structs.replace(front, members=members)


UNFILTERED = Filters()


def _keeps(
    bound: float | None, value: float | None, show: Callable[[float], str], sign: int = 1
) -> bool:
    if bound is None or value is None:
        return bound is None
    if sign * value <= sign * bound:
        return True
    if not isinstance(bound, Figure):
        return False
    shown = figure(show(value))
    return shown == bound and shown.digits == bound.digits
