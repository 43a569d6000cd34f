"""A report to send to a vendor: the shortlist's wirings and their parts, with no price.

It is built only from what may be shown, and not by taking prices out of the full report. So it
has no data for scripts, no roles and no order that would tell which wiring costs less.
"""

from collections.abc import Collection, Sequence

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Genome
from fabricsearch.report import pages, text
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.document import Section, Table
from fabricsearch.report.filters import UNFILTERED, Filters
from fabricsearch.report.overview import Overview
from fabricsearch.report.point import COLUMNS, KEY_DIGITS, points
from fabricsearch.report.shortlist import shortlist
from fabricsearch.report.sketch import sketch
from fabricsearch.simulate.result import Result

_SHOWN = ["Family", "Step time", "Resilience", "Worst switch down", "Power"]


def wirings_to_quote(
    overview: Overview,
    offer: str = "",
    filters: Filters = UNFILTERED,
    searched: Collection[str] = (),
) -> list[Result]:
    """One offer's shortlist, but for users' own wirings, which may be another vendor's.

    `searched` are those of `own_genomes` whose bound or screen is the search's.
    """
    if not offer and len(offers := overview.campaign.offers) > 1:
        names = text.listed([repr(each.name) for each in offers])
        raise InputError(f"A vendor may see only its own offer. Choose among {names} (--offer).")
    ranking = overview.ranking_for(filters).of_offer(offer)
    results = (finalist.result for finalist in shortlist(ranking, filters))
    genomes = (result for result in results if isinstance(result.design, Genome))
    return [result for result in genomes if not result.is_own or result.key in searched]


def own_genomes(marked: Sequence[Result]) -> set[str]:
    """The keys of those that a user has had scored, though the search may have found them."""
    return {result.key for result in marked if result.is_own and isinstance(result.design, Genome)}


def unpriced_html(campaign: Campaign, results: Sequence[Result]) -> str:
    """One file that needs no server."""
    wirings = sorted(points(results), key=lambda point: point.key)
    rows = [
        [point.key[:KEY_DIGITS], *(point.cells()[COLUMNS.index(column)] for column in _SHOWN)]
        for point in wirings
    ]
    cluster = campaign.cluster
    summary = Section(
        "Wirings to quote",
        [f"{text.count(cluster.gpus, 'GPU')} in servers of {cluster.gpus_per_server}."],
        Table(["Wiring", *_SHOWN], rows, words=(0, 1)),
    )
    return pages.render(
        "unpriced.html",
        name=campaign.name,
        sections=[summary],
        dossiers=[sketch(*as_saved(campaign, point.result), prices=False) for point in wirings],
        styles=[path.read_text(encoding="utf-8") for path in pages.ASSETS if path.suffix == ".css"],
    )
