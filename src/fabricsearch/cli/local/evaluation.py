"""What `evaluate` works out about one design."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
from rich.console import RenderableType

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.orders import priced_by
from fabricsearch.decision.point import COLUMNS, points
from fabricsearch.decision.proposed import Given, given_names
from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.paths import PathLengths, path_lengths
from fabricsearch.fabric.pricing.needs import gpus_without_cable
from fabricsearch.importing.notes import counts_checked
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.findings import part_names
from fabricsearch.report.gaps import cost_notes, no_order
from fabricsearch.report.phases import phase_sections
from fabricsearch.report.placements import job_notes
from fabricsearch.report.terminal import sections_view
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.service.worker.pieces.local import on_cores
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.explanation import Explanation
from fabricsearch.simulate.result import Result, Stage


class Evaluation(NamedTuple):
    """A result, the screen's breakdown of it, and the wiring's path lengths."""

    result: Result
    breakdown: Explanation
    paths: PathLengths
    phases: list[Section]
    given: Given
    """What its proposals say, if it is a saved wiring."""
    notes: list[str]
    """What must be known of its cost."""
    order: Result | None

    def record(self) -> dict[str, Any]:
        """The result's fields, with the rest beside them."""
        extras = {"breakdown": self.breakdown, **self.paths._asdict(), **no_order(self.order)}
        extras["gpus_without_cable"] = gpus_without_cable(self.result.needs)
        if isinstance(self.result.design, CableList):
            extras["counts_checked"] = self.given.counts_checked or counts_checked(
                self.result.design
            )
        return msgspec.structs.asdict(self.result) | extras

    def view(self) -> RenderableType:
        """The evaluation as tables for the terminal."""
        named = points([self.result], {self.result.key: self.given})
        scores = Table(COLUMNS, [point.cells() for point in named], words=(0, 1))
        parts = [
            [name, *(f"{s:.3f}" for s in (each.step_s, *msgspec.structs.astuple(each.parts)))]
            for name, each in self.breakdown.workloads.items()
        ]
        columns = ["Workload", "Step, s", *part_names(self.breakdown)]
        breakdown = Table(columns, [row[: len(columns)] for row in parts])
        lengths = [text.MISSING if links is None else f"{links:.5f}" for links in self.paths]
        notes = job_notes(self.result) + self.notes
        return sections_view(
            [
                Section(f"{self.result.stage.capitalize()} scores", notes, scores),
                *self.phases,
                Section("Step time on packed servers, by the screen", [], breakdown),
                Section("Mean path lengths", [], Table([*self.paths._fields], [lengths], words=())),
            ]
        )


def evaluate_design(
    campaign: Campaign,
    design: Design,
    stage: Stage,
    proposals: Sequence[Proposal] = (),
    saved: Result | None = None,
) -> Evaluation:
    """Score a design on this machine. Raises Unbuildable, also if a draw has no route.

    It has the figures of its `saved` order, which may be a part of a result.
    """
    with on_cores(usable_cores(), campaign, design) as spread:
        evaluator = Evaluator(campaign.for_offer(design.offer), spread)
        candidate = evaluator.prepare(design)
        result = evaluator.score(candidate, stage)
        if result.reason:
            raise Unbuildable("connectivity", result.reason)
        breakdown = evaluator.explain(candidate, final=stage == "final")
    paths = path_lengths(candidate.wiring.graph, campaign.cluster.gpus_per_server)
    given = given_names(proposals).get(result.key, Given())
    result = priced_by(result, saved)
    notes = cost_notes(result, saved)
    return Evaluation(
        result, breakdown, paths, phase_sections(result, campaign), given, notes, saved
    )
