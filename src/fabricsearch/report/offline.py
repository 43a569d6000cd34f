"""report.html: one file that needs no server and no network."""

import base64
import hashlib
import json
import shlex
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.point import points
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.prose.document import Section
from fabricsearch.report import pages
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.claims import claims_section
from fabricsearch.report.firmness import saved_firmness
from fabricsearch.report.overview import Overview
from fabricsearch.report.pick import pick_rows
from fabricsearch.report.rivals import family_bests
from fabricsearch.report.sketch import sketch
from fabricsearch.report.study import study
from fabricsearch.simulate.result import Result

MOST_DESIGNS = 400
STUDIED_LINKS_A_WORKER = 500_000
"""A sketch takes time in proportion to the links, and a simulation about as much again."""


class _Job(NamedTuple):
    campaign: Campaign
    result: Result
    simulated: bool
    in_full: bool = False
    """With the stress test, the final stage's failures, and an order that is not rough."""
    holder: str = "."
    """The commands that it advises call the campaign by this name."""


Spread = Callable[[Callable[[_Job], str], Iterable[_Job]], Iterable[str]]


def write_report(
    overview: Overview,
    path: Path,
    workers: int = 1,
    spread: Spread = map,
    what_if: WhatIf | None = None,
    claims: Sequence[Claim] = (),
) -> None:
    """`spread` is a `map` over that many processes, which study the report's designs."""
    jobs = _jobs(overview, workers)
    designs = dict(zip(jobs, spread(_design_html, jobs.values()), strict=True))
    html = report_html(
        overview, designs, saved_firmness(overview, what_if), claims_section(claims), what_if
    )
    path.write_text(html, encoding="utf-8")


def report_html(
    overview: Overview,
    designs: dict[str, str],
    firmness: Section | None = None,
    claims: Section | None = None,
    what_if: WhatIf | None = None,
) -> str:
    """The report, given the HTML of the designs that it holds, by key.

    The `firmness` is shown only under the filters of its `what_if`.
    """
    within = Question(None, Question.read(**what_if.question if what_if else {}).filters)
    paths = [*pages.ASSETS, pages.STATIC / "report.js"]
    styles, scripts = (
        [path.read_text(encoding="utf-8") for path in paths if path.suffix == suffix]
        for suffix in (".css", ".js")
    )
    digests = (hashlib.sha256(script.encode()).digest() for script in scripts)
    return pages.render(
        "report.html",
        name=overview.status.name,
        page=msgspec.to_builtins(pages.front_page(overview)),
        designs=designs,
        firmness=pages.render("firmness.html", section=firmness) if firmness else "",
        claims=pages.render("section.html", section=claims) if claims else "",
        filters=json.dumps(within.typed()),
        options=within.options() if what_if else None,
        holder=shlex.quote(overview.holder),
        styles=styles,
        scripts=scripts,
        script_hashes=[base64.b64encode(digest).decode() for digest in digests],
    )


def _jobs(overview: Overview, workers: int) -> dict[str, _Job]:
    """The pick, the finalists and the users' own wirings in full, and as many others as fit.

    Those that some filters would recommend come first, and are simulated too.
    """
    campaign, ranking = overview.campaign, overview.ranking
    whole = [row.point.result for row in pick_rows(overview)]
    whole += [finalist.result for finalist in shortlist(overview.ranking_for())]
    whole += [point.result for point in points(overview.own_wirings())]
    jobs = {result.key: _Job(campaign, result, simulated=True, in_full=True) for result in whole}
    marked, members = points(overview.marked), points(overview.front.members)
    contenders = overview.possible_picks()
    links_left = workers * STUDIED_LINKS_A_WORKER
    for point in [
        *family_bests(marked),
        *(point for point in (*ranking.order, *overview.finals.order) if point.key in contenders),
        *sorted(members, key=lambda point: not point.survives),
        *marked,
    ]:
        if point.key not in jobs and len(jobs) < MOST_DESIGNS and links_left > 0:
            jobs[point.key] = job = _Job(campaign, point.result, point.key in contenders)
            links_left -= (point.result.links or 0) * (1 + job.simulated)
    return {
        key: job._replace(result=overview.as_ordered(job.result), holder=overview.holder)
        for key, job in jobs.items()
    }


def _design_html(job: _Job) -> str:
    """One design's trouble is shown in its place. It must not cost a finished run its report."""
    campaign, result, simulated, in_full, holder = job
    try:
        campaign, design = as_saved(campaign, result)
        simulate = partial(study, stress=in_full, final=in_full, with_pairs=False)
        dossier = (simulate if simulated else sketch)(
            campaign, design, saved=result, is_rough=not in_full
        )
    except Exception as error:
        trouble = Section("This design could not be studied", [f"{type(error).__name__}: {error}"])
        return pages.render("sections.html", sections=[trouble])
    return pages.render("design.html", dossier=dossier, offline=True, holder=shlex.quote(holder))
