"""The mean failure rates of a wiring's parts, where a quote states some of its own."""

from collections import defaultdict
from collections.abc import Mapping
from fractions import Fraction

from fabricsearch.campaign.ownership import failures_per_year
from fabricsearch.fabric.pricing.catalogue import Catalogue, PartKey

Counts = Mapping[PartKey, int | Fraction]


def failure_rates(parts: Counts, host_ends: Counts, catalogue: Catalogue) -> dict[str, float]:
    """As in `Result`. `host_ends` has the modules and the ends of cables that are in hosts.

    An optical cable's link fails as any does, and the rest of its rate is its transceivers'.
    """
    usual_link = Fraction(repr(catalogue.failures.link_per_year))
    numbers, totals = (defaultdict[str, Fraction](Fraction) for _ in range(2))

    def add(place: str, number: int | Fraction, rate: Fraction) -> None:
        numbers[place] += number
        totals[place] += number * rate

    for key, number in parts.items():
        (kind, name), in_hosts = key, host_ends.get(key, 0)
        rate = failures_per_year(catalogue.products[key], catalogue.failures)
        if kind in ("switch", "nic"):
            add(kind, number, rate)
        elif kind == "cable" and name in catalogue.copper:
            add("copper_link", number, rate)
        elif kind in ("cable", "fibre"):
            add("optical_link", number, link := min(rate, usual_link))
            number, rate = 2 * number, (rate - link) / 2
        if kind == "module" or (kind == "cable" and name not in catalogue.copper):
            add("host_optic", in_hosts, rate)
            add("switch_optic", number - in_hosts, rate)
    numbers["nic"] = Fraction(catalogue.in_cluster["gpu"])
    return {place: float(totals[place] / n) for place, n in sorted(numbers.items()) if n > 0}
