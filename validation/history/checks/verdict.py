"""Run every check on a record, and prove that the checks can fail."""

from validation.history.checks import (
    backups,
    cursors,
    futures,
    lies,
    orders,
    picks,
    quotes,
    results,
    service,
    shares,
    states,
)
from validation.history.checks.history import History

LIES = [*lies.LIES, *futures.LIES]
OF_A_CAMPAIGN = (
    results.log,
    results.streams,
    results.fronts,
    results.pages,
    results.lookups,
    results.marked,
    results.all_scored,
    states.counts,
    states.states,
    states.endings,
    states.progress,
    shares.shares,
    states.removals,
    states.inputs,
    quotes.quotes,
    backups.restored,
    cursors.names,
    cursors.offers,
    cursors.restored,
    cursors.closings,
    picks.picks,
    picks.standings,
    picks.own_question,
    picks.while_running,
    picks.verdicts,
    picks.bills,
    orders.orders,
)
OF_THE_SERVICE = (
    quotes.scores,
    quotes.bounds,
    service.submissions,
    service.lists,
    service.tokens,
    service.answers,
    service.minorities,
    service.recoveries,
    service.members,
    service.commands,
    *futures.CHECKS,
)


def judge(lines):
    history = History(lines)
    history.gather()
    for campaign in history.campaigns.values():
        for check in OF_A_CAMPAIGN:
            check(history, campaign)
    for check in OF_THE_SERVICE:
        check(history)
    return history


def missed_lies(clean):
    """Plant one lie at a time in a clean record. Yields each that its promise does not catch."""
    for promise, what, plant in LIES:
        lines = list(clean)
        plant(lines)
        if promise not in judge(lines).broken:
            yield f"{promise}: {what}"
