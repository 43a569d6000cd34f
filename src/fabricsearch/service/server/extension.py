"""What a user's extension does to a campaign's budget and limits."""

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log.records import Control


def check_budget(budget: int, most: int = MAX_EVALUATIONS) -> None:
    if budget > most:
        raise InputError(f"a campaign's budget is at most {MAX_EVALUATIONS:,} evaluations")


def extended(campaign: str, control: Control, asked: int, spent: int, now: float) -> Control:
    """Run on to the budget asked for, or to the largest that is allowed.

    The limits grow in the proportion by which that passes every earlier budget, so neither the
    search's own extensions nor a budget that is lowered and raised again add to them.
    """
    budget, largest = min(asked, MAX_EVALUATIONS), max(control.budget, control.earlier_budget)
    if budget < control.budget and control.state in ("running", "done"):
        raise Conflict(f"campaign {campaign} already has a budget of {control.budget:,}")
    if budget < min(control.budget, spent):
        raise Conflict(f"campaign {campaign} has already spent {spent:,} evaluations")
    was_stopped = control.state == "cancelled" and asked <= spent
    stays_capped = control.is_capped and asked == control.budget
    return Control(
        version=control.version + 1,
        state="running",
        budget=budget,
        granted=control.limits_budget * max(1, asked / largest),
        earlier_budget=largest,
        is_capped=was_stopped or asked < control.budget or stays_capped,
        idle_s=control.idle_s + max(0, now - (control.finished_at or now)),
        summary=control.summary,
        resumed=control.resumed if control.state == "running" else control.version + 1,
    )
