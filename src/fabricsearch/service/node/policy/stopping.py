"""Whether the other nodes would keep serving if one stopped."""

from collections.abc import Iterable
from itertools import combinations, permutations

from fabricsearch.service.node.policy.report import Report, Roster


def why_needed(name: str, roster: Roster, healthy: Iterable[Report]) -> str:
    """Why a node must keep running, or nothing. `healthy` nodes' servers all pass their check."""
    others = [voter.name for voter in roster.voters if voter.name != name]
    fit = {report.name: report for report in healthy if report.name in others and _is_fit(report)}
    if len(fit) < roster.majority:
        lacking = ", ".join(other for other in others if other not in fit)
        counts = f"a quorum is {roster.majority}, and without {name} there would be {len(fit)}"
        return counts + (f" (not ready: {lacking})" if lacking else "")
    if not any(map(_reach_each_other, combinations(fit.values(), roster.majority))):
        return f"no {roster.majority} of {', '.join(fit)} all reach each other"
    return ""


def _is_fit(report: Report) -> bool:
    is_hindered = report.short_of_disk or report.wants_defragmenting or report.defragmenting
    return report.serving and not is_hindered


def _reach_each_other(reports: Iterable[Report]) -> bool:
    pairs = permutations(reports, 2)
    return all(other.run in one.sees and other.address in one.links for one, other in pairs)
