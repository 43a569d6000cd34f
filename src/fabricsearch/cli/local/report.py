"""Write report.html, on several cores."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.destination import output_path
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note
from fabricsearch.report.offline import write_report
from fabricsearch.report.overview import Overview
from fabricsearch.report.provisional import provisional_notes
from fabricsearch.report.unpriced import own_keys, unpriced_html, wirings_to_quote
from fabricsearch.service.system.lifetime import map_in_parallel


def write_report_file(
    overview: Overview,
    path: Path,
    cores: int,
    source: Source | None = None,
    meanwhile: Callable[[], object] = lambda: None,
) -> None:
    """Replace the file in one step. This process is free while others study the designs."""
    spread = partial(map_in_parallel, cores, meanwhile=meanwhile)
    what_if, claims = source.last_whatif() if source else None, []
    with suppress(InputError, Failure):  # A finished run must not lose its report by them.
        claims = source.claims_in(overview) if source else []
    with output_path(path) as unfinished:
        write_report(overview, unfinished, cores, spread, what_if, claims)


def write_unpriced_report(source: Source, overview: Overview, offer: str, path: Path) -> None:
    """The report for a vendor."""
    own = own_keys([*overview.marked, *overview.other_marked, *overview.verdicts])
    firsts = source.first_results(own) if own else []
    html = unpriced_html(overview, wirings_to_quote(overview, offer, firsts=firsts))
    for warning in provisional_notes(overview):
        note(warning)
    with output_path(path) as unfinished:
        unfinished.write_text(html, encoding="utf-8")
