"""Hold the lists of results that a source keeps beside its log against that log."""

from collections.abc import Iterator
from typing import NamedTuple

from fabricsearch.cli.client.files import Files
from fabricsearch.cli.client.source import Source
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.own import as_own
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.simulate.result import ALL_STAGES, SCORED_STAGES, Result


class Copies(NamedTuple):
    """Picks and reports are made from these, and not only from the log."""

    marked: list[Result]
    verdicts: list[Result]
    contenders: list[Result] | None
    """None for files, which work them out from the log."""

    @classmethod
    def of(cls, source: Source) -> "Copies":
        marked = [result for stage in ALL_STAGES for result in source.marked(stage)]
        if isinstance(source, Files):
            return cls(marked, source.verdicts(), None)
        contenders = [result for stage in SCORED_STAGES for result in source.contenders(stage)]
        return cls(marked, source.verdicts(), contenders)

    def problems(
        self, source: Source, log: list[Result], upto: int
    ) -> Iterator[tuple[str, list[str]]]:
        """Each kind with its keys. They were read after position `upto`, and before the log."""
        saved = {(result.stage, result.key): result for result in log}
        prefix = [result for result in log if result.position <= upto]
        lists = {
            "Marked results": (self.marked, [r for r in prefix if r.known_as or r.is_own]),
            "Verdicts": (self.verdicts, [r for r in prefix if r.is_verdict]),
        }
        orders = Orders(log)
        if self.contenders is not None:
            later = [result for result in self.contenders if result.position > upto]
            due = _contenders(source, orders.payable(prefix + later))
            is_known = all(o.position <= upto or o.is_as_priced for o in orders.by_key.values())
            lists["Contenders"] = self.contenders, due if is_known else []
        for name, (listed, due) in lists.items():
            altered = [
                r.key for r in listed if not _is_copy(r, saved.get((r.stage, r.key)), orders)
            ]
            yield f"{name} that differ from the saved results", altered
            has = {(result.stage, result.key) for result in listed}
            yield f"{name} that are missing", [r.key for r in due if (r.stage, r.key) not in has]


def _is_copy(listed: Result, saved: Result | None, orders: Orders) -> bool:
    return saved is not None and listed in (saved, as_own(saved), orders.priced(saved))


def _contenders(source: Source, results: list[Result]) -> list[Result]:
    campaign = source.input()
    stages = ([result for result in results if result.stage == stage] for stage in SCORED_STAGES)
    return [p.result for own in stages for p in Ranking(campaign, points(own)).contenders()]
