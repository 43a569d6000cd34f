"""A buyer's question: a GPU price, and the filters that keep the wirings they could accept."""

import math
import re
import shlex
from collections.abc import Callable, Iterator
from contextlib import suppress
from decimal import Decimal
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.decision.point import Point, points
from fabricsearch.decision.records import Front
from fabricsearch.prose import text

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign

MOST_GPU_PRICE = 10**9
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

    digits = typed = ""


def figure(typed: str, small: bool = False) -> Figure:
    """A number such as `60M`, `$60,000,000`, `6e7` or `900 kW`. filters.js reads the same.

    A `small` one, a step time or a resilience, is never in thousands or millions.
    """
    from fabricsearch.campaign.fields import THOUSANDS
    from fabricsearch.campaign.thousands import two_readings

    plain, doubtful = typed.strip().lower(), _DOUBTFUL_IF_SMALL if small else _DOUBTFUL
    with suppress(ArithmeticError):
        if (match := _FIGURE.fullmatch(plain)) and not doubtful.search(plain):
            digits = match[1].replace(",", "")
            if not (small or match[2] or plain.endswith("s")) and THOUSANDS.fullmatch(digits):
                raise InputError(two_readings(digits))
            number = Figure(Decimal(digits) * Decimal(_MULTIPLES[match[2]]))
            number.digits, number.typed = digits, plain
            return number
    examples = "0.9 or 1.25, with a decimal point" if small else "1.5M or 60,000,000"
    raise InputError(f"{typed[:100]!r} is not a number such as {examples}.")


class Bound(NamedTuple):
    """A limit on one of a point's fields: the most, or with a sign of -1 the least."""

    field: str
    limit: float
    show: Callable[[float], str]
    sign: int = 1

    def keeps(self, value: float | None) -> bool:
        if value is None:
            return False
        if self.sign * value <= self.sign * self.limit:
            return True
        return self.is_shown_as_typed(value)

    def is_shown_as_typed(self, value: float) -> bool:
        if not (isinstance(self.limit, Figure) and math.isfinite(value)):
            return False
        shown = figure(self.show(value), self.field == "resilience")
        return shown == self.limit and shown.digits == self.limit.digits


class Filters(msgspec.Struct, frozen=True):
    """Inclusive bounds. None is no bound. A `Figure` also admits what is shown as that figure."""

    max_cost: float | None = None
    max_step_time_s: float | None = None
    min_resilience: float | None = None
    max_watts: float | None = None
    max_order: float | None = None

    def admits(self, point: Point) -> bool:
        if self == UNFILTERED:
            return True
        return all(bound.keeps(getattr(point, bound.field)) for bound in self.bounds())

    def bounds(self) -> Iterator[Bound]:
        """The filters that are set."""
        if self.max_cost is not None:
            yield Bound("cost", self.max_cost, text.money)
        if self.max_step_time_s is not None:
            yield Bound("step_time_s", self.max_step_time_s, text.seconds)
        if self.min_resilience is not None:
            yield Bound("resilience", self.min_resilience, text.resilience, sign=-1)
        if self.max_watts is not None:
            yield Bound("watts", self.max_watts, text.power)
        if self.max_order is not None:
            yield Bound("order_cost", self.max_order, text.money)

    def apply(self, front: Front) -> Front:
        """The front without the members that break a bound, in the same order."""
        kept = {point.key for point in points(front.members) if self.admits(point)}
        members = [member for member in front.members if member.key in kept]
        return msgspec.structs.replace(front, members=members)


UNFILTERED = Filters()


class Question(msgspec.Struct, frozen=True):
    """What decides a pick. With no price, the campaign's own holds."""

    gpu_price: float | None = None
    filters: Filters = UNFILTERED

    @classmethod
    def read(cls, gpu_price: float | str | None = None, **bounds: float | str | None) -> "Question":
        """Parse a question from typed figures or numbers, which have the names of `Filters`."""
        small = "max_step_time_s", "min_resilience"
        given = {name: _typed(value) for name, value in bounds.items() if value is not None}
        filters = Filters(**{name: figure(typed, name in small) for name, typed in given.items()})
        return cls(None if gpu_price is None else price(_typed(gpu_price)), filters)

    def typed(self) -> dict[str, str]:
        """What `read` turns back into it."""
        values = {"gpu_price": self.gpu_price} | msgspec.structs.asdict(self.filters)
        typed = {name: _typed(value) for name, value in values.items() if value is not None}
        is_whole = self.gpu_price is not None and self.gpu_price % 1 == 0
        return typed | ({"gpu_price": f"{self.gpu_price:.0f}"} if is_whole else {})

    def meaning(self) -> object:
        """It is equal for two ways to type one question, such as `250k` and `0.25M`."""
        bounds = self.filters.bounds()
        return self.gpu_price, [(b.field, b.limit, b.is_shown_as_typed(b.limit)) for b in bounds]

    def options(self) -> str:
        """The question as command-line options, each after a space."""
        return "".join(
            f" --{name.removesuffix('_s').replace('_', '-')} {shlex.quote(typed)}"
            for name, typed in self.typed().items()
        )

    def campaign_of(self, campaign: "Campaign") -> "Campaign":
        """The campaign with this question's GPU price, if it has one."""
        if self.gpu_price is None:
            return campaign
        return campaign.varied(cluster={"gpu_price": min(self.gpu_price, MOST_GPU_PRICE)})


def price(typed: str) -> float:
    """A GPU's price."""
    if not 0 <= (amount := float(figure(typed))) <= MOST_GPU_PRICE:
        raise InputError(f"{typed!r} is not from 0 to {MOST_GPU_PRICE:,}.")
    return amount


def _typed(value: float | str) -> str:
    """A fraction gets an exponent, so that it is taken neither as shown nor for thousands."""
    if isinstance(value, str):
        return value
    if isinstance(value, Figure):
        return value.typed
    return str(int(value)) if value >= 1000 and value % 1 == 0 else f"{Decimal(str(value)):e}"
