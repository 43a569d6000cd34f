"""A report to send to a vendor: the shortlist's wirings and their parts, with no price.

It is built only from what may be shown, and not by taking prices out of the full report. So it
has no data for scripts, no roles and no order that would tell which wiring costs less.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.decision.capping import name_for_vendors
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.point import COLUMNS, KEY_DIGITS, points
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report import pages
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.overview import Overview
from fabricsearch.report.sketch import sketch
from fabricsearch.simulate.result import Result

_SHOWN = ["Family", "Step time", "Resilience", "Worst switch down", "Power"]


def wirings_to_quote(
    overview: Overview,
    offer: str = "",
    filters: Filters = UNFILTERED,
    firsts: Iterable[Result] = (),
) -> list[Result]:
    """One offer's shortlist, but for users' own wirings, which may be another vendor's.

    One that the search has found too is shown as the search built it, with none of a list's names.
    `firsts` are the bounds and screens of the `own_keys`. Raises InputError if there is none.
    """
    if not offer and len(offers := overview.campaign.offers) > 1:
        names = text.listed([repr(each.name) for each in offers])
        raise InputError(f"A vendor may see only its own offer. Choose among {names} (--offer).")
    ranking = overview.ranking_for(filters).of_offer(offer)
    searched, wirings = {r.key: r.design for r in firsts if _is_the_search_s(r)}, []
    for result in (finalists := [each.result for each in shortlist(ranking, filters)]):
        if _is_the_search_s(result):
            wirings.append(result)
        elif genome := searched.get(result.key) or _noted_genome(overview, result):
            wirings.append(replace(result, design=genome))
    if not wirings:
        why = "has only your own, which may be another vendor's" if finalists else "is empty"
        raise InputError(f"There is no wiring to quote, since the shortlist {why}.")
    return wirings


def _is_the_search_s(result: Result) -> bool:
    return isinstance(result.design, Genome) and not result.is_own


def _noted_genome(overview: Overview, result: Result) -> Genome | None:
    """A note may come from an earlier quote, under which the genome was another wiring."""
    for genome in (each.genome for each in overview.proposals if each.key == result.key):
        with suppress(Unbuildable):
            genome = genome and replace(genome, offer=result.design.offer)
            if genome and assemble(genome, overview.campaign).wiring.key == result.key:
                return genome
    return None


def own_keys(marked: Sequence[Result]) -> set[str]:
    """The keys of those that a user has had scored, though the search may have found them."""
    return {result.key for result in marked if result.is_own}


def unpriced_html(overview: Overview, results: Sequence[Result]) -> str:
    """One file that needs no server."""
    campaign, wirings = overview.campaign, sorted(points(results), key=lambda point: point.key)
    ordered = [overview.as_ordered(point.result) for point in wirings]
    rows = [
        [point.key[:KEY_DIGITS], *(point.cells()[COLUMNS.index(column)] for column in _SHOWN)]
        for point in wirings
    ]
    cluster = campaign.cluster
    name = name_for_vendors(campaign)  # Release 0.8.0 put a future's label after a colon.
    summary = Section(
        "Wirings to quote",
        [f"{text.count(cluster.gpus, 'GPU')} in servers of {cluster.gpus_per_server}."],
        Table(["Wiring", *_SHOWN], rows, words=(0, 1)),
    )
    return pages.render(
        "unpriced.html",
        name=name.partition(": ")[0] if overview.status.is_a_future else name,
        sections=[summary],
        dossiers=[sketch(*as_saved(campaign, each), prices=False, saved=each) for each in ordered],
        styles=[path.read_text(encoding="utf-8") for path in pages.ASSETS if path.suffix == ".css"],
    )
