"""Everything that is shown of one design. Servers may import this: it loads no kernel."""

from msgspec import Struct

from fabricsearch.report.diagram import Diagram
from fabricsearch.report.document import Section
from fabricsearch.simulate.result import Result


class Dossier(Struct, frozen=True, kw_only=True):
    """`study` makes one."""

    key: str
    description: Section
    diagram: Diagram
    findings: list[Section]
    """What simulating it showed. Empty if it was only built."""
    bill: Section
    bom_csv: str
    result: Result | None
