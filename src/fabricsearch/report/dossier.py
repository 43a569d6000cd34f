"""Everything that is shown of one design. Servers may import this: it loads no kernel."""

from fabricsearch.prose.document import Section
from fabricsearch.prose.shown import Shown
from fabricsearch.report.diagram import Diagram
from fabricsearch.report.floor_plan import FloorPlan
from fabricsearch.simulate.explanation import Explanation, Outage, Stress, WorstPairs
from fabricsearch.simulate.result import Result


class Dossier(Shown, frozen=True, kw_only=True):
    """The fields with defaults are empty if the design was built but not simulated."""

    key: str
    description: Section
    diagram: Diagram
    bill: Section
    bom_csv: str
    """It is empty if the wiring has no order."""
    floor: FloorPlan | None = None
    """If the campaign has a site, whether or not the design was simulated."""
    phases: int = 0
    """How many its cluster lists."""
    result: Result | None = None
    """Its screen scores."""
    explanation: Explanation | None = None
    stress: Stress | None = None
    outage: Outage | None = None
    """If one was asked about."""
    worst_pairs: WorstPairs | None = None
    routing: Section | None = None
    findings: list[Section] = []
    """The explanation and the stress tests in words. The breakdown of the step comes first."""

    def sections(self) -> list[Section]:
        return [self.description, *self.findings[:1]]
