"""What users' proposals mean for saved results, alike in every source."""

from collections.abc import Iterable

from msgspec.structs import replace

from fabricsearch.decision.records import Proposal
from fabricsearch.simulate.result import Result


def as_weighed(proposals: Iterable[Proposal]) -> set[tuple[str, bool]]:
    """A standing depends on neither their names nor their times."""
    return {(each.key, bool(each.counts_checked or each.searched)) for each in proposals}


def as_own(result: Result) -> Result:
    """How the marked results list a saved wiring that a user has since proposed."""
    return replace(result, source="user", challenger=False)


def marked_finals(verdicts: Iterable[Result], proposals: Iterable[Proposal]) -> list[Result]:
    """The final results of the textbook designs and of users' own."""
    proposed = {proposal.key for proposal in proposals}
    finals = (as_own(r) if r.key in proposed else r for r in verdicts if r.stage == "final")
    return [result for result in finals if result.known_as or result.is_own]
