"""Views for the terminal. Each is a rich renderable in which users' text is only text."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

import rich.box
import rich.table
from msgspec.structs import replace
from rich.console import Console, ConsoleOptions, Group, RenderableType, RenderResult
from rich.text import Text

from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import COLUMNS, KEY_DIGITS, barred_notes, points
from fabricsearch.decision.proposed import given_names
from fabricsearch.decision.records import Front, Proposal, Status
from fabricsearch.prose.document import Section, Table
from fabricsearch.prose.text import printable
from fabricsearch.report.overview import Overview, benchmark_sections
from fabricsearch.report.progress import (
    progress_line,
    stage_note,
    trust_section,
    unfinished_notes,
    unscored_sections,
)
from fabricsearch.report.rivals import rivals_section
from fabricsearch.simulate.result import Result

if TYPE_CHECKING:
    from fabricsearch.report.dossier import Dossier

HIGHLIGHTS = 40
_LESSER_COLUMNS = ("Family", "Power", "Worst switch down", "Cost change", "Time change")


def front_view(
    front: Front, warnings: Iterable[str] = (), proposals: Iterable[Proposal] = ()
) -> RenderableType:
    """Every member, cheapest first."""
    members = points(front.members, given_names(proposals))
    table = Table(COLUMNS, [point.cells() for point in members], words=(0, 1))
    return sections_view([Section("Front", [stage_note(front), *warnings], table)])


def outcome_view(overview: Overview, *beside: Section | None) -> RenderableType:
    """The pick, and as much of the front as fits a screen."""
    from fabricsearch.decision.shortlist import highlights
    from fabricsearch.report.pick import pick_section  # It loads numpy.

    members, notes = {each.key for each in overview.front.members}, [stage_note(overview.front)]
    shown = [point for point in highlights(overview.ranking, HIGHLIGHTS) if point.key in members]
    if len(shown) < len(overview.front.members):
        notes.append(f"Here are {len(shown)}, with the finalists. `fabricsearch front` lists all.")
    front = Section("Front", notes, Table(COLUMNS, [p.cells() for p in shown], words=(0, 1)))
    return sections_view(filter(None, [pick_section(overview), *beside, front]))


def shortlist_view(
    overview: Overview, filters: Filters = UNFILTERED, *beside: Section | None
) -> RenderableType:
    """The pick and the finalists within the filters, and what beats the marked wirings."""
    from fabricsearch.decision.shortlist import shortlist_section
    from fabricsearch.report.pick import pick_section

    notes = [stage_note(overview.front), *unfinished_notes(overview.status, overview.front.stage)]
    if filters != UNFILTERED:
        kept = [*filter(filters.admits, overview.points(overview.front.members))]
        notes.append(f"{len(kept):,} of them are within the limits given.")
    heading, finalists = (
        Section(overview.status.name, notes),
        shortlist_section(overview.ranking_for(filters), filters),
    )
    opening = filter(None, [heading, pick_section(overview, filters), *beside, finalists])
    return sections_view([*opening, *benchmark_sections(overview)])


def rivals_view(result: Result, overview: Overview) -> RenderableType:
    """A scored wiring, and what beats it in an overview of the same stage."""
    contest, notes = overview.contest(), outdated_notes(result.simulator)
    if result.stage == "screen" and not (notes or overview.status.archived):
        notes = ["Before you decide, score it with --stage fine."]
    return sections_view(
        replace(section, sentences=[*section.sentences, stage_note(overview.front), *notes])
        for point in overview.points([result])
        for section in [rivals_section(point, contest)]
    )


def status_view(status: Status) -> RenderableType:
    """Progress, and whether to search longer."""
    heading = Section(f"{status.name} ({status.id})", [progress_line(status)])
    return sections_view([heading, trust_section(status), *unscored_sections(status)])


def statuses_view(statuses: Iterable[Status]) -> RenderableType:
    """Show a line for each campaign, with why it waits or has failed."""
    rows = [
        [s.id, s.name, s.team, progress_line(s) + f" ({s.message})" * bool(s.message)]
        for s in statuses
    ]
    return _Fitted(Table(["ID", "Name", "Team", "Progress"], rows, words=(0, 1, 2, 3)))


def dossier_view(dossier: "Dossier", proposals: Iterable[Proposal] = ()) -> RenderableType:
    """One design."""
    return sections_view([_scores([dossier], proposals), *_sections(dossier)])


def comparison_view(
    first: "Dossier", second: "Dossier", proposals: Iterable[Proposal] = ()
) -> RenderableType:
    """Two designs' scores and their difference, then each section side by side."""
    grid = rich.table.Table.grid(padding=(1, 4), expand=True)
    grid.add_column(ratio=1)
    grid.add_column(ratio=1)
    grid.add_row(*(Text(d.key[:KEY_DIGITS], style="bold underline") for d in (first, second)))
    for pair in zip(_sections(first), _sections(second), strict=True):
        grid.add_row(*(sections_view([section]) for section in pair))
    return Group(sections_view([_scores([first, second], proposals)]), "", grid)


def _sections(dossier: "Dossier") -> list[Section]:
    floor = dossier.floor.section if dossier.floor else None
    every = dossier.description, dossier.routing, *dossier.findings, floor, dossier.bill
    return list(filter(None, every))


def _scores(dossiers: "list[Dossier]", proposals: Iterable[Proposal]) -> Section:
    names = given_names(proposals)
    scored = [point for d in dossiers if d.result for point in points([d.result], names)]
    difference = scored[1].difference(scored[0]) if len(scored) == 2 else None
    table = Table(COLUMNS, [point.cells() for point in scored], (0, 1), difference)
    return Section("Screen scores", barred_notes(scored), table)


def sections_view(sections: Iterable[Section]) -> RenderableType:
    """Sections, one under another."""
    parts: list[RenderableType] = []
    for section in sections:
        parts.append(Text(printable(section.title), style="bold"))
        parts += [Text(printable(sentence)) for sentence in section.sentences]
        if section.table and section.table.rows:
            parts += ["", _Fitted(section.table)]
        parts.append("")
    return Group(*parts[:-1])


class _Fitted:
    """A table that leaves out its lesser columns where the terminal is too narrow for them."""

    def __init__(self, table: Table) -> None:
        self._table = table

    def __rich_console__(self, console: Console, options: ConsoleOptions) -> RenderResult:
        columns, unbounded = self._table.columns, options.update_width(10_000)
        kept = list(range(len(columns)))
        for title in _LESSER_COLUMNS:
            wanted = console.measure(self._with_columns(kept), options=unbounded).maximum
            if wanted > options.max_width and title in columns[1:]:
                kept.remove(columns.index(title, 1))
        yield self._with_columns(kept)

    def _with_columns(self, kept: list[int]) -> rich.table.Table:
        table = self._table
        view = rich.table.Table(
            box=rich.box.SIMPLE_HEAD, show_edge=False, pad_edge=False, collapse_padding=True
        )
        for index in kept:
            title = Text(printable(table.columns[index]))
            # Folding a long cell is ugly, but cutting it short would show a wrong number.
            view.add_column(
                title, justify="left" if index in table.words else "right", overflow="fold"
            )
        for row in filter(None, [*table.rows, table.total]):
            cells = (Text(printable(row[index])) for index in kept)
            view.add_row(*cells, style="bold" if row is table.total else None)
        return view
