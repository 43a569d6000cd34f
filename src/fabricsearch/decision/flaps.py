"""What links that flap cost a job, as NCCL's queue pairs retry.

A link that goes down raises no error in NCCL. What was lost on it is sent again only when the
retry timer next runs out, and a synchronous job waits meanwhile. Once the retries are used up the
port counts as dead, and it stays so. Switches route round a link that has a stand-in, so there only
the packets in flight wait, for one retry. journal/flaps.md has the sources.
"""

from math import ceil
from typing import NamedTuple

from fabricsearch.campaign.failures import Failures


class Flapping(NamedTuple):
    """So many links of one kind."""

    links: int
    fatal: float
    """Those whose death stops the job."""
    slower: float
    """The share by which the death of another lengthens a step."""
    is_rerouted: bool


def flap_losses(rates: Failures, kind: Flapping) -> tuple[float, float, float]:
    """A year's flaps that stop a job, those that only hold it up, and the minutes that all lose."""
    flaps, lost_share = rates.flaps, kind.slower / (1 + kind.slower)
    stall_s = flaps.retry_s * ceil(flaps.seconds / flaps.retry_s)
    is_dead = flaps.seconds > flaps.timeout_s
    if kind.is_rerouted:
        other_s = flaps.retry_s + lost_share * flaps.seconds
    elif is_dead:
        other_s = flaps.timeout_s + lost_share * max(60 * rates.repair_minutes, flaps.seconds)
    else:
        other_s = stall_s
    fatal, others = kind.fatal * flaps.per_year, (kind.links - kind.fatal) * flaps.per_year
    restart = rates.restart_minutes
    minutes = fatal * (restart if is_dead else min(restart, stall_s / 60))
    return (
        fatal * is_dead,
        others + fatal * (not is_dead),
        minutes + others * min(restart, other_s / 60),
    )
