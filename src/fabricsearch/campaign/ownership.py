"""What a fabric costs to run: its power, and the parts that are replaced."""

from fractions import Fraction
from typing import Annotated

from pydantic import Field

from fabricsearch.campaign.failures import Failures
from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.parts import Cable, Fibre, Module, Product, Switch

_HOURS_A_YEAR = 365 * 24


class Ownership(Section):
    """A wiring's cost then includes so many years of running it."""

    years: Annotated[float, Field(gt=0, le=50)]
    """For how long each part runs, from the phase that installs it."""
    price_per_kwh: Annotated[float, Field(ge=0, le=1e6)]
    """Of electricity."""
    pue: Annotated[float, Field(ge=1, le=5)] = 1
    """The site's whole power over that of its equipment."""

    @property
    def price_per_watt(self) -> float:
        """That of one watt for all those years."""
        return self.years * _HOURS_A_YEAR * self.price_per_kwh * self.pue / 1000

    def replacements(self, part: Product, usual: Failures) -> Fraction:
        """How often one installed part is bought again."""
        return Fraction(repr(self.years)) * failures_per_year(part, usual)


def failures_per_year(part: Product, usual: Failures) -> Fraction:
    """The part's own rate, or else that of its kind. A cable's includes its transceivers'."""
    rates: list[float] = []
    if (own := getattr(part, "failures_per_year", None)) is not None:
        rates = [own]
    elif isinstance(part, Switch):
        rates = [usual.switch_per_year]
    elif isinstance(part, Module):
        rates = [usual.optic_per_year]
    elif isinstance(part, Fibre):
        rates = [usual.link_per_year]
    elif isinstance(part, Cable):
        rates = [usual.link_per_year, *[usual.optic_per_year] * (0 if part.is_copper else 2)]
    return sum(map(Fraction, map(repr, rates)), Fraction(0))
