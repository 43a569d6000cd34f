"""A worker's reports of wirings that were put off, until they are stored. It has no clock."""

from collections.abc import Iterator

from fabricsearch.service.wire.protocol import Recorded, Report, Routes
from fabricsearch.service.worker.flow import Receipts


class Unrecorded:
    """Each is sent again to whoever is its campaign's breeder, until that acknowledges it."""

    def __init__(self, receipts: Receipts) -> None:
        self._receipts = receipts
        self._reports: dict[tuple[str, str], tuple[Report, str, float]] = {}
        """With the server to which each was last sent, and when."""

    def __len__(self) -> int:
        return len(self._reports)

    def add(self, report: Report, url: str, now: float) -> None:
        self._reports[report.campaign, report.lease] = report, url, now

    def acknowledge(self, recorded: Recorded) -> None:
        for lease in recorded.leases:
            self._reports.pop((recorded.campaign, lease), None)

    def overdue(self, routes: Routes, now: float) -> Iterator[tuple[str, Report]]:
        """With their breeders' URLs. A campaign that has stopped takes none, like results."""
        for name, (report, url, sent_at) in list(self._reports.items()):
            if not (active := routes.campaigns.get(report.campaign)):
                del self._reports[name]
            elif active.breeder.url != url or self._receipts.may_repeat(url, sent_at, now):
                self.add(report, active.breeder.url, now)
                yield active.breeder.url, report
