"""The HTML that report.html and the service's pages share."""

from functools import cache
from importlib.resources import files
from pathlib import Path

from jinja2 import Environment, PackageLoader, StrictUndefined
from msgspec import Struct

from fabricsearch.report import progress, text
from fabricsearch.report.overview import Overview, benchmark_sections, question_section
from fabricsearch.report.point import COLUMNS, RESOLUTION, Point, points
from fabricsearch.report.shortlist import shortlist, tie_note

STATIC = Path(__file__).with_name("static")
_ASSETS = (
    *("base.css", "explorer.css", "design.css"),
    *("dom.js", "plot.js", "table.js", "designs.js", "explorer.js"),
)


class Mark(Struct, frozen=True):
    """A wiring as the page's scripts see it."""

    key: str
    cost: float
    step_time_s: float
    resilience: float
    watts: float
    failure: float
    """Sorts by the worst failure: the slowdown, or a higher figure if GPUs are cut off."""
    error: float
    """The standard error of its step time, as a share."""
    cells: list[str]
    on_front: bool
    own: bool
    known_as: str | None
    roles: list[str]


class FrontPage(Struct, frozen=True):
    """The data of a campaign's page, and its parts as HTML, by the id of their places."""

    stage: str
    resolution: float
    running: bool
    columns: list[str]
    marks: list[Mark]
    parts: dict[str, str]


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
    environment.globals.update(text=text, progress=progress)
    return environment


def asset_paths() -> dict[str, Path]:
    """The style sheets and scripts, in order. The plotting library comes from its own package."""
    plotly = Path(str(files("plotly"))) / "package_data" / "plotly.min.js"
    return {plotly.name: plotly} | {name: STATIC / name for name in _ASSETS}


def front_page(overview: Overview) -> FrontPage:
    """What a campaign's page shows, apart from single designs."""
    front = {point.key: point for point in points(overview.front.members)}
    finalists = {finalist.result.key: finalist for finalist in shortlist(overview.front.members)}
    marks = []
    for key, point in (front | {point.key: point for point in points(overview.marked)}).items():
        marks.append(_mark(point, key in front, finalists[key].roles if key in finalists else []))
    cards = [
        (front[key], f.roles, tie_note(front[key], [front[tie] for tie in f.ties]))
        for key, f in finalists.items()
    ]
    parts = {
        "heading": render("heading.html", overview=overview),
        "shortlist": render("shortlist.html", cards=cards),
        "benchmarks": render("sections.html", sections=benchmark_sections(overview)),
        "evidence": render(
            "sections.html",
            sections=[progress.trust_section(overview.status), question_section(overview.campaign)],
        ),
    }
    stage = overview.front.stage
    running = overview.status.state in ("queued", "running")
    return FrontPage(stage, RESOLUTION[stage], running, COLUMNS, marks, parts)


def _mark(point: Point, on_front: bool, roles: list[str]) -> Mark:
    result = point.result
    return Mark(
        key=point.key,
        cost=point.cost,
        step_time_s=point.step_time_s,
        resilience=point.resilience,
        watts=point.watts,
        failure=result.failure_slowdown or 1e9 + (result.gpus_cut_off or 0),
        error=point.error,
        cells=point.cells(),
        on_front=on_front,
        own=result.source == "user",
        known_as=result.known_as,
        roles=roles,
    )


def render(name: str, /, **context: object) -> str:
    """Fill in a template."""
    return templates().get_template(name).render(context)
