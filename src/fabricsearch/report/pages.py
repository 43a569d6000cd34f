"""The HTML that report.html and the service's pages share."""

import dataclasses
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from jinja2 import Environment, PackageLoader, StrictUndefined
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.decision.filters import Filters
from fabricsearch.decision.finalists import pick_order
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import COLUMNS, RESOLUTION, Point, network_notes, points
from fabricsearch.decision.question import failed_keys
from fabricsearch.decision.ranking import USABLE_SLOWDOWN, Ranking
from fabricsearch.decision.records import Status
from fabricsearch.decision.shortlist import ALIKE_COST, Finalist, shortlist, tie_note, value_column
from fabricsearch.prose import text
from fabricsearch.report import findings, progress
from fabricsearch.report.claims import has_claims
from fabricsearch.report.overview import Overview, benchmark_sections, question_section
from fabricsearch.report.pick import (
    buying_advice,
    cautions,
    order_with_screened,
    pick_rows,
    pick_section,
    risk,
    screened_note,
)
from fabricsearch.report.provisional import is_settled, provisional_note
from fabricsearch.report.rivals import family_bests
from fabricsearch.search.match import MATCH
from fabricsearch.simulate.result import Result

STATIC = Path(__file__).with_name("static")
ASSETS = [
    STATIC / name
    for name in (
        *("base.css", "explorer.css", "plot.css", "design.css", "dom.js", "scale.js", "labels.js"),
        *("panel.js", "plot.js", "table.js", "designs.js", "filters.js", "pick.js"),
        "explorer.js",
    )
]
"""The style sheets and scripts of a campaign's page."""


class Mark(Struct, frozen=True):
    """A wiring as the page's scripts see it."""

    key: str
    cost: float
    step_time_s: float
    resilience: float
    watts: float | None
    order_cost: float
    order_shown: str
    failure: float
    """Sorts by the worst failure: the slowdown, or a higher figure if GPUs are cut off."""
    error: float
    """The standard error of its step time, as a share."""
    resilience_error: float
    """That of its resilience, as an amount."""
    useful_step_s: float
    fragility: float
    """These two and the cost are its `Counts`."""
    training_cost: float | None
    risk: str
    warnings: list[str]
    name: str
    """What a verdict calls it. Its cells name every proposal that gave it."""
    cells: list[str]
    on_front: bool
    own: bool
    known_as: str | None
    label: str | None
    """What the plot writes beside it."""
    roles: list[str]
    ruled_out: bool = False
    """It has failed a later stage, or its counts are not checked, so it is never the pick."""
    place: int = 0
    """Its place in the order by the page's own stage, which final scores do not change."""


class Screened(Struct, frozen=True):
    """A proposal with no fine scores. It would be the pick if it passed and none `ahead` did."""

    mark: Mark
    ahead: list[int]
    """Places among the page's marks."""
    note: str


class FrontPage(Struct, frozen=True):
    """The data of a campaign's page, and its parts as HTML, by the id of their places."""

    campaign: str
    stage: str
    resolution: float
    alike_cost: float
    alike_resilience: float
    usable_slowdown: float
    cautions: list[str]
    """For a pick that the page makes by itself."""
    settled: bool
    """Whether the pick without filters is."""
    provisional: str
    """The warning for any other pick. OPTIONS stands for its filters on the command line."""
    how_to_price: str
    """What to do about a GPU price that is typed beside screen scores."""
    running: bool
    done: bool
    archived: bool
    budget: int
    columns: list[str]
    marks: list[Mark]
    """In `pick_order`, so that a filter's provisional pick is its first."""
    finals: list[Mark]
    """The finalists by their final scores, best first."""
    screened: list[Screened]
    """Best first."""
    parts: dict[str, str]
    offers: list[str]
    has_orders_apart: bool
    """Whether an order can differ from its wiring's cost."""
    has_claims: bool


class PageAnswer(Struct, frozen=True):
    """What a page shows in place of its own pick and shortlist, at a price and within filters."""

    key: str | None
    pick: str
    shortlist: str
    marks: list[Mark]
    """Of the wirings that those name."""
    finals: list[Mark]
    """The finalists by their final scores, if those give this pick."""
    is_scorable: bool
    """Whether it lacks scores that the service could work out now."""
    capped_copy: str | None
    """The campaign that has these wirings' parts, if it is not the page's own."""


@cache
def templates() -> Environment:
    """The templates. They escape everything that they are given."""
    environment = Environment(
        loader=PackageLoader("fabricsearch.report"),
        autoescape=True,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        finalize=lambda value: text.printable(value) if type(value) is str else value,
    )
    environment.globals.update(text=text, findings=findings, progress=progress)
    environment.globals.update(outdated_notes=outdated_notes)
    return environment


def front_page(overview: Overview) -> FrontPage:
    """What a campaign's page shows, apart from single designs."""
    ranking = overview.ranking
    front = {member.key for member in overview.front.members}
    finalists = shortlist(overview.ranking_for())
    roles = {finalist.result.key: finalist.roles for finalist in finalists}
    marked = overview.points(overview.marked)
    labelled = {point.key for point in family_bests(marked) + points(overview.own_wirings())}
    shown = front | labelled | overview.possible_picks() | {point.key for point in marked}
    plotted = [point for point in _plotted(overview) if point.key in shown or point.key in roles]
    by_finals = [point.name for point in plotted if point.result.stage != overview.front.stage]
    marks = [
        _plot_mark(p, overview, p.key in front, p.key in labelled, roles.get(p.key, []))
        for p in plotted
    ]
    places = {point.key: place for place, point in enumerate(ranking.order)}
    marks = [replace(mark, place=places.get(mark.key, len(places))) for mark in marks]
    failed = failed_keys(overview.verdicts)
    for point in overview.points(r for r in overview.front.members if r.key in failed):
        marks.append(replace(_mark(point, ranking, True, False, []), ruled_out=True))
    for point in (p for p in overview.unchecked() if p.is_barred and p.key not in failed & front):
        mark = _mark(point, ranking, point.key in front, point.key in labelled, [])
        marks.append(replace(mark, ruled_out=True))
    parts = {
        "heading": render("heading.html", overview=overview, by_finals=by_finals),
        "pick": render("section.html", section=pick_section(overview)),
        "shortlist": _cards(overview.ranking_for(), finalists),
        "benchmarks": render("sections.html", sections=benchmark_sections(overview)),
        "evidence": render(
            "sections.html",
            sections=[
                progress.trust_section(overview.status),
                *progress.unscored_sections(overview.status),
                question_section(overview.campaign),
            ],
        ),
    }
    stage, status, campaign = overview.front.stage, overview.status, overview.campaign
    return FrontPage(
        status.id,
        stage,
        RESOLUTION[stage],
        ALIKE_COST,
        MATCH.resilience,
        USABLE_SLOWDOWN,
        [buying_advice(overview, is_settled=False), *cautions(overview)],
        is_settled(overview),
        provisional_note(dataclasses.replace(overview, standing=None), " OPTIONS"),
        _how_to_price(status),
        status.active,
        status.state == "done",
        status.archived,
        status.budget,
        COLUMNS,
        marks,
        _finals(overview.finals),
        list(_screened(overview, marks)),
        parts,
        [offer.name for offer in overview.campaign.offers],
        bool(campaign.price_per_watt or campaign.ownership or campaign.cluster.phases),
        has_claims(campaign),
    )


def page_answer(overview: Overview, filters: Filters) -> PageAnswer:
    """For an overview that has the question's standing."""
    ranking, rows = overview.ranking_for(filters), pick_rows(overview, filters)
    finalists, standing = shortlist(ranking, filters), overview.standing
    named = {row.point.key for row in rows} | {finalist.result.key for finalist in finalists}
    front = {member.key for member in overview.front.members}
    plotted = (point for point in _plotted(overview) if point.key in named)
    return PageAnswer(
        rows[0].point.key if rows else None,
        render("section.html", section=pick_section(overview, filters)),
        _cards(ranking, finalists),
        [_plot_mark(point, overview, point.key in front, False, []) for point in plotted],
        _finals(ranking),
        is_scorable=bool(standing and standing.left and not standing.problem),
        capped_copy=overview.holder if overview.is_capped_copy else None,
    )


def marks_of(overview: Overview, results: list[Result]) -> list[Mark]:
    """Mark some results of the overview's stage, which its page need not plot."""
    front = {member.key for member in overview.front.members}
    return [_mark(p, overview.ranking, p.key in front, False, []) for p in overview.points(results)]


def _how_to_price(status: Status) -> str:
    if status.saved["fine"]:
        remedy = "Choose them at the top of the page."
    elif status.active:
        remedy = "The first will come with the campaign's re-checks."
    elif status.archived:
        remedy = "To get them, submit the campaign's file again."
    else:
        remedy = f"To get them, extend the campaign below, to a total of {max(1, status.spent):,}."
    return f"A GPU price needs fine scores. {remedy}"


def _plotted(overview: Overview) -> list[Point]:
    """In the picks' order, with the front's kind of scores where those are at hand.

    A running or archived campaign's overview lacks those of a finalist that is no contender.
    """
    own = {point.key: point for point in overview.ranking.wirings}
    return [own.get(point.key, point) for point in pick_order(overview.ranking, overview.finals)]


def _plot_mark(
    point: Point, overview: Overview, on_front: bool, labelled: bool, roles: list[str]
) -> Mark:
    mark = _mark(point, overview.ranking, on_front, labelled, roles)
    if point.result.stage == overview.front.stage:
        return mark
    name, *scores = mark.cells
    return replace(mark, cells=[f"{name}, by final scores", *scores])


def _finals(ranking: Ranking) -> list[Mark]:
    return [_mark(p, ranking, False, False, []) for p in ranking.order if p.result.stage == "final"]


def _cards(ranking: Ranking, finalists: list[Finalist]) -> str:
    by_key = {point.key: point for point in ranking.wirings}
    value_title, values = value_column(ranking, finalists)
    cards = [
        (point, f.roles, tie_note(point, [by_key[tie] for tie in f.ties]), value)
        for f, value in zip(finalists, values, strict=True)
        for point in [by_key[f.result.key]]
    ]
    return render("shortlist.html", cards=cards, value_title=value_title, has_wirings=bool(by_key))


def _screened(overview: Overview, marks: list[Mark]) -> Iterator[Screened]:
    places, ahead = {mark.key: place for place, mark in enumerate(marks)}, []
    for point in order_with_screened(overview):
        if point.key in places:
            ahead.append(places[point.key])
        elif point.result.stage == "screen":
            mark = _mark(point, overview.ranking, on_front=False, labelled=False, roles=[])
            yield Screened(mark, ahead.copy(), screened_note(overview, point))


def _mark(point: Point, ranking: Ranking, on_front: bool, labelled: bool, roles: list[str]) -> Mark:
    result, cut_off = point.result, point.result.gpus_cut_off or 0
    price = ranking.gpu_price
    name, point = point.name, replace(point, is_on_its_own=False)
    return Mark(
        key=point.key,
        cost=point.cost,
        step_time_s=point.step_time_s,
        resilience=point.resilience,
        watts=point.watts,
        order_cost=point.order_cost,
        order_shown=text.money(point.order_cost),
        failure=(0 if point.survives else 1e9) + 1e3 * cut_off + (result.failure_slowdown or 0),
        error=point.error,
        resilience_error=point.resilience_error,
        useful_step_s=ranking.useful_step_s(point),
        fragility=ranking.counts(point).fragility,
        risk=risk(ranking, point),
        warnings=network_notes(result.networks),
        training_cost=None if price is None else ranking.training_cost(point, price),
        name=name,
        cells=point.cells(),
        on_front=on_front,
        own=result.is_own,
        known_as=result.known_as,
        label=_label(point) if labelled else None,
        roles=roles,
    )


def _label(point: Point) -> str:
    return "; ".join(filter(None, [point.given_name or point.origin, point.counts_mark]))


def render(name: str, /, **context: object) -> str:
    """Fill in a template."""
    return templates().get_template(name).render(context)
