"""The HTML that report.html and the service's pages share."""

from functools import cache
from importlib.resources import files

from jinja2 import Environment, PackageLoader, StrictUndefined
from msgspec import Struct

from fabricsearch.report import progress, text
from fabricsearch.report.overview import Overview, benchmark_sections, question_section
from fabricsearch.report.point import COLUMNS, Point, points
from fabricsearch.report.shortlist import shortlist, tie_note

SCRIPTS = ("dom.js", "plot.js", "table.js", "designs.js", "explorer.js")
STYLES = ("base.css", "explorer.css", "design.css")


class Mark(Struct, frozen=True):
    """A wiring as the page's scripts see it."""

    key: str
    cost: float
    step_time_s: float
    resilience: float
    watts: float
    failure: float
    """Sorts by the worst failure: the slowdown, or a higher figure if GPUs are cut off."""
    cells: list[str]
    on_front: bool
    own: bool
    known_as: str | None
    roles: list[str]
    ties: list[str]


class FrontPage(Struct, frozen=True):
    """The data of a campaign's page, and its parts as HTML, by the id of their places."""

    stage: str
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


def asset(name: str) -> str:
    """A script or a style sheet. The plotting library comes from its own package."""
    if name == "plotly.js":
        return (files("plotly") / "package_data" / "plotly.min.js").read_text(encoding="utf-8")
    return (files("fabricsearch.report") / "static" / name).read_text(encoding="utf-8")


def front_page(overview: Overview) -> FrontPage:
    """What a campaign's page shows, apart from single designs."""
    front = {point.key: point for point in points(overview.front.members)}
    finalists = {finalist.result.key: finalist for finalist in shortlist(overview.front.members)}
    marks = []
    for key, point in (front | {point.key: point for point in points(overview.marked)}).items():
        finalist = finalists.get(key)
        roles, ties = (finalist.roles, finalist.ties) if finalist else ([], [])
        marks.append(_mark(point, key in front, roles, ties))
    cards = [
        (front[key], f.roles, tie_note(front[key], [front[tie] for tie in f.ties]))
        for key, f in finalists.items()
    ]
    parts = {
        "heading": _render("heading.html", overview=overview),
        "shortlist": _render("shortlist.html", cards=cards),
        "benchmarks": _render("sections.html", sections=benchmark_sections(overview)),
        "evidence": _render(
            "sections.html",
            sections=[progress.trust_section(overview.status), question_section(overview.campaign)],
        ),
    }
    running = overview.status.state in ("queued", "running")
    return FrontPage(overview.front.stage, running, COLUMNS, marks, parts)


def _mark(point: Point, on_front: bool, roles: list[str], ties: list[str]) -> Mark:
    result = point.result
    return Mark(
        key=point.key,
        cost=point.cost,
        step_time_s=point.step_time_s,
        resilience=point.resilience,
        watts=point.watts,
        failure=result.failure_slowdown or 1e9 + (result.gpus_cut_off or 0),
        cells=point.cells(),
        on_front=on_front,
        own=result.source == "user",
        known_as=result.known_as,
        roles=roles,
        ties=ties,
    )


def _render(name: str, **context: object) -> str:
    return templates().get_template(name).render(context)
