"""How much work campaigns and users' requests have left, for a pool of workers to scale on."""

import contextlib

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Control, Presence, Progress, decode
from fabricsearch.simulate.result import RECHECKS
from fabricsearch.store.base import Store, prefix

_EVALUATION_S, _RECHECK_S = 0.03, 1.0
_GUESS_WEIGHT = 10
"""Those guesses count as so many results, beside what a campaign's own have taken."""


async def backlog_core_seconds(store: Store) -> float:
    """Of the whole cluster. It is 0 only if no campaign is queued or running, and no user waits."""
    kinds = layout.CONTROLS, layout.PROGRESS, layout.SERVERS
    controls, notes, servers = (await store.read(*map(prefix, kinds))).spans
    notes_of, total_s = {layout.name_in(entry.key): entry for entry in notes}, 0.0
    for entry in controls:
        with contextlib.suppress(Damaged):
            if (control := decode(entry, Control)).state == "running":
                own = notes_of.get(layout.name_in(entry.key))
                progress = decode(own, Progress) if own else Progress()
                total_s += 0 if progress.damage else _left_s(control.budget, progress)
    for entry in servers:
        with contextlib.suppress(Damaged):
            total_s += _RECHECK_S * sum(decode(entry, Presence).users_backlog.values())
    return total_s


def _left_s(budget: int, progress: Progress) -> float:
    """The rest of the budget at the mean cost so far, re-checks included, and those that wait."""
    counts, used_s = progress.counts, progress.core_seconds
    spent = counts.spent if counts else 0
    rechecks = sum(counts.saved.get(stage, 0) for stage in RECHECKS) if counts else 0
    each_s = _mean_s(sum(used_s.values()), spent, _EVALUATION_S)
    recheck_s = _mean_s(sum(used_s.get(stage, 0) for stage in RECHECKS), rechecks, _RECHECK_S)
    return max(1, budget - spent) * each_s + progress.rechecks_pending * recheck_s


def _mean_s(total_s: float, count: int, guess_s: float) -> float:
    return (total_s + _GUESS_WEIGHT * guess_s) / (count + _GUESS_WEIGHT)
