"""Hold what a finished campaign's report says against its saved fine results.

python -m validation.claims FOLDER

It reads the sentences and tables that users see, and works each figure out again from the results
alone. Of the report's code it takes only the time lost to failures, which is tested by hand.
"""

import argparse
import dataclasses
import math
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product

from fabricsearch.client import Saved
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import Filters
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.report.overview import benchmark_sections
from fabricsearch.report.pick import pick_section
from fabricsearch.simulate.result import Result

FIRSTS = "recommended", "knee", "likely best value"


@dataclass(frozen=True)
class Wiring:
    result: Result
    useful_s: float
    survives: bool
    """Whether a job carries on without any one switch."""

    def __getattr__(self, field):
        return getattr(self.result, field)

    @property
    def counts(self):
        return self.cost, self.useful_s, -self.resilience * self.survives

    @property
    def scores(self):
        return self.cost, self.step_time_s, -self.resilience


def better(ours, theirs):
    return ours != theirs and all(a <= b for a, b in zip(ours, theirs, strict=True))


def unbeaten(wirings, measure):
    kept = []
    for wiring in sorted(wirings, key=measure):
        if not any(better(measure(other), measure(wiring)) for other in kept):
            kept.append(wiring)
    return kept


def tie(ours, theirs):
    errors = ((w.step_time_error_s or 0) / w.step_time_s for w in (ours, theirs))
    noise = max(2 * math.hypot(*errors), 0.001)
    return math.isclose(ours.step_time_s, theirs.step_time_s, rel_tol=noise)


def surely_more_resilient(ours, theirs):
    noise = 0
    if min(ours.resilience, theirs.resilience) >= 0:
        errors = (
            w.resilience * (w.failure_error or (w.step_time_error_s or 0) / w.step_time_s)
            for w in (ours, theirs)
        )
        noise = max(2 * math.hypot(*errors), 0.001 * ours.resilience)
    return ours.resilience - theirs.resilience > noise


def shows(words, value):
    """Whether a figure such as `1.234M`, `-3.2%` or `same` is that value, rounded."""
    if words == "same":
        return value == 0
    digits, unit = re.fullmatch(r"([+-]?[\d,.]+)(M|%|)", words).groups()
    scale, places = {"M": 1e6, "%": 0.01, "": 1}[unit], len(digits.partition(".")[2])
    return abs(float(digits.replace(",", "")) - value / scale) <= 0.501 * 10**-places


def wirings_of(results, campaign):
    cluster = campaign.cluster
    relays = cluster.nic_failover == "server" and cluster.gpus_per_server > 1
    fails_over = relays or campaign.failures.port_failover
    return [
        Wiring(r, r.step_time_s * (1 + downtime(r, campaign).lost), fails_over and r.resilience > 0)
        for r in results
        if r.outcome == "scored"
    ]


class Claims:
    """Those of one overview under one set of filters. Each method yields what is false."""

    def __init__(self, overview, wirings, filters):
        self.overview, self.filters, self.by_key = overview, filters, {w.key: w for w in wirings}
        limits = filters.max_cost, filters.max_step_time_s, filters.max_watts
        self.passing = [
            w
            for w in wirings
            if all(
                most is None or value <= most
                for value, most in zip((w.cost, w.step_time_s, w.watts), limits, strict=True)
            )
            and (filters.min_resilience is None or w.resilience >= filters.min_resilience)
        ]
        self.price = overview.campaign.cluster.gpu_price

    def training(self, wiring, price=None):
        price = self.price if price is None else price
        return (self.overview.campaign.cluster.gpus * price + wiring.cost) * wiring.useful_s

    def false_ones(self):
        section = pick_section(self.overview, self.filters)
        if bool(section.table) != bool(self.passing):
            yield f"{len(self.passing)} wirings pass, and it says: {section.title}"
        elif section.table:
            rows = zip(section.table.rows, section.table.keys, strict=True)
            offers = {row[0]: self.by_key[key] for row, key in rows}
            pick = offers["Recommended"]
            yield from self.of_the_pick(pick, " ".join(section.sentences))
            yield from self.of_the_offers(pick, offers, section.table)
            yield from self.of_the_shortlist(pick)

    def of_the_pick(self, pick, words):
        if self.price is not None and self.training(pick) > min(map(self.training, self.passing)):
            yield "the pick does not have the least training cost"
        if ("times a year" in words) == pick.survives:
            yield f"stops are stated only if the job can stop: {words}"
        if "filter for a resilience" in words and not any(w.survives for w in self.passing):
            yield "the filter that is advised leaves nothing on which a job survives"
        slower = pick.step_time_s / min(w.step_time_s for w in self.passing) - 1
        said = re.search(r"Its step is (\S+) longer than that of", words)
        if bool(said) != (slower > 0.25) or (said and not shows(said[1], slower)):
            yield f"the pick is {slower:.1%} slower than the fastest: {words}"
        if self.price is not None and re.search(r"would cost [\d,.M]+ less on", words):
            yield f"a textbook design trains for less: {words}"

    def of_the_offers(self, pick, offers, table):
        for (why, offer), cells in zip(offers.items(), table.rows, strict=True):
            row = dict(zip(table.columns, cells, strict=True))
            if offer not in self.passing:
                yield f"{why} breaks a filter"
            if "textbook" not in why and any(better(w.counts, offer.counts) for w in self.passing):
                yield f"a saved wiring is better on every count than {why}"
            figures = {"Cost": offer.cost, "Resilience": offer.resilience}
            if offer is not pick:
                figures["Cost change"] = offer.cost / pick.cost - 1
                if (row["Time change"] == "tie") != tie(offer, pick):
                    yield f"{why} has a time change of {row['Time change']}"
                elif not tie(offer, pick):
                    figures["Time change"] = offer.step_time_s / pick.step_time_s - 1
                if self.price is not None:
                    figures["Training cost"] = self.training(offer) / self.training(pick) - 1
            for column, value in figures.items():
                if not shows(row[column], value):
                    yield f"{why} shows {row[column]} under {column}, for {value}"
        if (less := offers.get("To spend less")) and less.cost >= 0.95 * pick.cost:
            yield "To spend less saves too little"
        if more := offers.get("To spend more"):
            is_safer = more.counts[2] < pick.counts[2] - 0.01
            if more.cost <= 1.05 * pick.cost or not (is_safer or more.useful_s < pick.useful_s):
                yield "To spend more buys nothing"

    def of_the_shortlist(self, pick):
        finalists = shortlist(self.overview.ranking, self.filters)
        listed = [self.by_key[finalist.result.key] for finalist in finalists]
        roles = {role: w for f, w in zip(finalists, listed, strict=True) for role in f.roles}
        survivors = [w.cost for w in listed if w.survives]
        survivor = roles.get("cheapest that survives any switch")
        truths = {
            "recommended": roles["recommended"] is pick,
            "cheapest": roles["cheapest"].cost == min(w.cost for w in listed),
            "fastest": roles["fastest"].step_time_s == min(w.step_time_s for w in self.passing),
            "most resilient": self.is_most_resilient(roles, listed),
            "cheapest that survives any switch": (
                survivor.survives and survivor.cost == min(survivors) if survivor else not survivors
            ),
            "as fast, for less": tie(
                roles.get("as fast, for less", roles["fastest"]), roles["fastest"]
            ),
        }
        yield from (f"the role {role} is false" for role, true in truths.items() if not true)
        for finalist, wiring in zip(finalists, listed, strict=True):
            if wiring not in self.passing:
                yield f"the finalist {wiring.key} breaks a filter"
            if finalist.gpu_prices:
                low, high = finalist.gpu_prices
                price = (low + high) / 2 if high else 2 * low + 1
                least = min(self.training(w, price) for w in listed)
                if not math.isclose(self.training(wiring, price), least):
                    yield f"{wiring.key} does not win at a GPU price of {price}"

    def is_most_resilient(self, roles, listed):
        """No finalist or rival surely outdoes it, as one does each cheaper one on the front."""
        firsts = [w for role, w in roles.items() if role in FIRSTS]
        most_s = max(1.25 * roles["fastest"].step_time_s, *(w.step_time_s for w in firsts))
        usable = [w for w in self.passing if w.step_time_s <= most_s]
        front = unbeaten(usable, lambda w: w.scores)
        worthwhile = unbeaten(self.passing, lambda w: w.counts)
        rivals = front + [w for w in worthwhile if w.step_time_s <= most_s]
        named = roles["most resilient"]
        cheaper = [w for w in front if w.cost < named.cost]
        return (
            named in front
            and not any(surely_more_resilient(w, named) for w in listed + rivals)
            and all(any(surely_more_resilient(rival, w) for rival in rivals) for w in cheaper)
        )

    def false_verdicts(self):
        """What is said to beat the textbook designs and the users' own."""
        wirings = list(self.by_key.values())
        for section in benchmark_sections(self.overview):
            if not section.table.keys:
                continue
            if section.key:
                cleared = [section.key] * section.sentences[0].startswith("Nothing")
            else:
                rows = zip(section.table.rows, section.table.keys, strict=True)
                cleared = [key for row, key in rows if row[-2] == "nothing"]
            for ours, rival in product(map(self.by_key.get, cleared), wirings):
                as_good = tie(rival, ours) and rival.resilience >= ours.resilience
                if better(rival.scores, ours.scores) or (as_good and rival.cost < ours.cost):
                    yield f"nothing is said to beat {ours.key}, and {rival.key} does"


def false_claims(source, gpu_prices=(0, 3_000, 35_000), stage="fine") -> Iterator[str]:
    """At the campaign's own price and at others, and under filters from one stage's own scores."""
    asked = dataclasses.replace(source.overview(stage), verdicts=())
    results = list(source.results(stage))
    wirings = wirings_of(results, asked.campaign)
    yield from Claims(asked, wirings, Filters()).false_verdicts()
    some = wirings[:: max(1, len(wirings) // 6)]
    filters = [Filters(), Filters(min_resilience=0), Filters(max_cost=0)]
    for each in some:
        filters += [Filters(each.cost), Filters(max_step_time_s=each.step_time_s)]
        filters += [Filters(max_watts=each.watts), Filters(each.cost, min_resilience=0)]
    for overview in asked, *map(asked.at_gpu_price, gpu_prices):
        for bounds in filters:
            for claim in Claims(overview, wirings, bounds).false_ones():
                yield f"At a GPU price of {overview.campaign.cluster.gpu_price}, {bounds}: {claim}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", help="A finished run's folder, or an archive.")
    source = Saved(parser.parse_args().folder)
    found = [claim for stage in ("fine", "final") for claim in false_claims(source, stage=stage)]
    print("\n".join(found) or "Every claim holds.")
    sys.exit(bool(found))
