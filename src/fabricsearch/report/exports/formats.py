"""Export a design in a named format."""

import io
import zipfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import network_notes
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.networks import networks
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS
from fabricsearch.prose.text import printable
from fabricsearch.report.exports import graphs, netbox, order, phases, simai, site, workbook
from fabricsearch.report.exports.options import ExportFormat, ExportOptions
from fabricsearch.report.exports.plan import ExportPlan
from fabricsearch.report.ordered import installed
from fabricsearch.simulate.result import Result

_WRITERS: dict[ExportFormat, Callable[[ExportPlan], Mapping[str, str | bytes]]] = {
    "bom": order.bom,
    "order": workbook.workbook,
    "cables": order.cables,
    "moves": phases.moves,
    "racks": site.racks,
    "routes": site.routes,
    "graphml": graphs.graphml,
    "dot": graphs.dot,
    "netbox": netbox.netbox,
    "simai": simai.simai,
}
_DEFAULTS = ExportOptions()


class Export(NamedTuple):
    """Files by name, and what their user must know."""

    format: ExportFormat
    files: dict[str, bytes]
    notes: list[str]
    cost: float = 0
    """Of the whole order, at present value."""
    paid: tuple[float, ...] = ()
    """When each phase starts, if the cluster has any."""

    def __repr__(self) -> str:
        sizes = (f"{name} ({len(data):,} bytes)" for name, data in self.files.items())
        return "\n".join([f"Export of {', '.join(sizes)}", *map(printable, self.notes)])

    def packed(self) -> tuple[str, bytes]:
        """A name and the contents of one file: the only one, or a zip of them all."""
        if len(self.files) == 1:
            return next(iter(self.files.items()))
        return f"{self.format}.zip", self._zipped()

    def _zipped(self) -> bytes:
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w") as archive:
            for name, data in self.files.items():
                archive.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_DEFLATED, 1)
        return buffer.getvalue()

    def at(self, out: Path) -> dict[Path, bytes]:
        """What to write for `--out`. Several files make it a folder, if it can be one."""
        if out.suffix.lower() == ".zip":
            return {out: self._zipped()}
        if len(self.files) == 1 or (out.exists() and not out.is_dir()):
            return {out: self.packed()[1]}
        netbox.check_folder(files := {out / name: data for name, data in self.files.items()})
        return files


def export(
    campaign: Campaign,
    design: Design | Candidate,
    format: ExportFormat,
    options: ExportOptions = _DEFAULTS,
    saved: Result | None = None,
) -> Export:
    """`saved` is as `installed` takes it. Raises Unbuildable if the design cannot be built."""
    candidate = design if isinstance(design, Candidate) else assemble(design, campaign)
    campaign = campaign.for_offer(candidate.wiring.offer)
    whole = installed(candidate, campaign, saved, is_to_buy=True)
    plan = ExportPlan(campaign, candidate, whole, options)
    plan = plan if format == "moves" else phases.in_phase(plan)
    written = _WRITERS[format](plan).items()
    files = {name: data.encode() if isinstance(data, str) else data for name, data in written}
    apart = network_notes(networks(candidate.wiring.compact, campaign.limits.gpu_forwarding))
    paid = tuple(each / MONEY_UNITS for each in whole.totals.paid if whole.orders)
    totals = whole.totals.cost / MONEY_UNITS, paid
    return Export(format, files, list(dict.fromkeys([*plan.notes, *apart, *whole.notes])), *totals)
