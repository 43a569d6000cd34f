"""What offers claim of their own fabrics, and an offer's campaign with one claim changed."""

from collections.abc import Iterator
from typing import Any, NamedTuple, TypeVar

from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.model import Campaign, Offer
from fabricsearch.campaign.ownership import failures_per_year

Value = float | bool | str
Own = TypeVar("Own", Offer, Campaign)
_MORE_IS_BETTER = "link_efficiency", "timeout_s"
_PARTS = "switches", "nics", "cables", "modules"


class Stated(NamedTuple):
    """One field that an offer states. The `path` leads to it in that offer's own campaign."""

    offer: str
    path: tuple[str, ...]
    value: Value

    @property
    def name(self) -> str:
        """As its user would look for it in the file."""
        if self.path[0] == "hardware":
            return f"failures_per_year of {self.path[2]}"
        return ".".join(self.path).removeprefix("cluster.")

    @property
    def changes_steps(self) -> bool:
        """Otherwise it changes only the time lost to failures, and what replacements cost."""
        return self.path[0] == "cluster"

    def is_better(self, value: Value, other: Value) -> bool:
        """Whether a fabric gains by the first of two values."""
        if isinstance(value, str) or isinstance(other, str):
            return value != other and value == "best"
        is_more_better = isinstance(value, bool) or self.path[-1] in _MORE_IS_BETTER
        return value > other if is_more_better else value < other

    def without_it(self, own: Campaign, other: Campaign) -> Value:
        """The `other` offer's value. A part has the usual rate of its kind there."""
        if self.path[0] == "hardware":
            [part] = (p for p in getattr(own.hardware, self.path[1]) if p.name == self.path[2])
            return float(
                failures_per_year(part.with_derived(failures_per_year=None), other.failures)
            )
        value: Any = other
        for name in self.path:
            value = getattr(value, name, 0)
        return value  # type: ignore[no-any-return]

    def changed(self, own: Own, value: Value) -> Own:
        """The offer or its own campaign, if it claimed that instead."""
        edit: Any = value
        if self.path[0] == "hardware":
            _, kind, part = self.path
            parts = getattr(own.hardware, kind)
            edit = [p.varied(failures_per_year=value) if p.name == part else p for p in parts]
        for name in reversed(self.path[: 2 if self.path[0] == "hardware" else None]):
            edit = {name: edit}
        return own.varied(**edit.get("cluster", edit) if isinstance(own, Offer) else edit)


def stated_claims(campaign: Campaign) -> list[Stated]:
    """Those of every offer. The parts that all offers share are nobody's claim."""
    return [Stated(offer.name, *each) for offer in campaign.offers for each in _claims(offer)]


def _claims(offer: Offer) -> Iterator[tuple[tuple[str, ...], Value]]:
    yield from _leaves(("cluster",), offer.of_the_cluster)
    yield from _leaves(("failures",), offer.of_failures)
    for kind in _PARTS:
        for part in getattr(offer.hardware, kind):
            if part.failures_per_year is not None:
                yield ("hardware", kind, part.name), part.failures_per_year


def _leaves(path: tuple[str, ...], value: Any) -> Iterator[tuple[tuple[str, ...], Value]]:
    if not isinstance(value, dict):
        yield path, value
    for name, inner in value.items() if isinstance(value, dict) else ():
        yield from _leaves((*path, name), inner)


def bounds_of(claim: Stated, own: Campaign) -> tuple[float, float]:
    """The least and the most that a number may be."""
    section: Section = own.failures if claim.path[0] == "hardware" else own
    *outer, name = ("switch_per_year",) if claim.path[0] == "hardware" else claim.path
    for each in outer:
        section = getattr(section, each)
    limits = type(section).model_fields[name].metadata
    least = max(getattr(each, "ge", 0) for each in limits) or 1e-9 * any(
        hasattr(each, "gt") for each in limits
    )
    return least, min(each.le for each in limits if hasattr(each, "le"))


def in_words(value: Value) -> str:
    """A value as a file has it."""
    return str(value).lower() if isinstance(value, bool | str) else f"{value:g}"


def claim_lines(campaign: Campaign) -> Iterator[str]:
    """A sentence for each offer that claims anything."""
    claims = stated_claims(campaign)
    for offer in dict.fromkeys(claim.offer for claim in claims):
        own = (f"{each.name}: {in_words(each.value)}" for each in claims if each.offer == offer)
        yield f"Offer {offer} claims {', '.join(own)}."
