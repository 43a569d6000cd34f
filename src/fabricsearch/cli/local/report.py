"""Write report.html, on several cores."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from fabricsearch.cli.client.source import Source
from fabricsearch.cli.destination import output_path
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.report.offline import write_report
from fabricsearch.report.overview import Overview
from fabricsearch.report.unpriced import own_keys, unpriced_html, wirings_to_quote
from fabricsearch.service.system.lifetime import map_in_parallel


def write_report_file(
    overview: Overview,
    path: Path,
    cores: int,
    what_if: WhatIf | None = None,
    meanwhile: Callable[[], object] = lambda: None,
) -> None:
    """Replace the file in one step. This process is free while others study the designs."""
    spread = partial(map_in_parallel, cores, meanwhile=meanwhile)
    with output_path(path) as unfinished:
        write_report(overview, unfinished, cores, spread, what_if)


def write_unpriced_report(source: Source, overview: Overview, offer: str, path: Path) -> None:
    """The report for a vendor."""
    own = own_keys([*overview.marked, *overview.other_marked, *overview.verdicts])
    firsts = source.first_results(own) if own else []
    html = unpriced_html(overview, wirings_to_quote(overview, offer, firsts=firsts))
    with output_path(path) as unfinished:
        unfinished.write_text(html, encoding="utf-8")
