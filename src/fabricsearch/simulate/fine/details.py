"""How closely a replay follows the flows: by the first of some details that is within its work.

These are all the short cuts of pacing and the replay, and when each is taken:

- Pacing heeds only the resources that it has found to bind: For brief moments, once a fixed amount
  of checking against the others is spent, and past 384 of them.
- Resources that pacing loads to less than 30%, or 60% in `fine`, are left out: Always. It rises to
  90%, and then to those that bind, as work requires. The few that carry the most bytes stay in.
- Flows that end within 2% of a step of each other end together: Always. It rises to 10%.
- A ring's steps are replayed in bunches, each for 30% of the time to the nearest start or end of a
  task: Always. In `fine` it is 80%.
- Equally loaded resources are pooled: those whose flows also go alike, or failing that all: As work
  requires. The closest of such replays keep those of each transfer's slowest flow apart.
- An all-to-all is replayed with 8 or more receivers a sender, and each spot's true load: From
  32,768 messages.
- The replay has fewer micro-batches, down to one a stage: As work requires, and sooner for a
  scattered run.
- Flows are not followed: each hot spot serves its own loads: As work requires, and in `fine`
  soonest for a scattered run with no all-to-all. At last only the hottest spots are kept.
  In `fine`, this and the last give way to a final's work where they would take much off pacing.
- The step is run at two lengths, and extended in a straight line: From about 80,000 tasks and 16
  micro-batches a stage.
- m flows stand in for n, and the rest is sprayed, which keeps the mean, variance and skew of every
  link's load: From 131,072 flows in one transfer and 32 for each link out of its senders' leaves,
  where that is cheaper. The transfer is then up to about 0.3% slower than with every flow hashed.

Where the final stage's replays are coarse, a few seeds of each job are replayed again over as
many spots as one piece of work can follow. Those *checks* correct the job's mean. A job whose
pacing is close to a lower bound, for its weight, has none.
"""

from typing import NamedTuple

from fabricsearch.simulate.fine.lengths import Lengths
from fabricsearch.simulate.fine.replay.steps import BUNCHING
from fabricsearch.simulate.fine.routes.loads import Transfers

EACH, POOLS, LOADS, BUSIEST = range(4)
"""Flows are followed over each hot resource, or over pools of those that every transfer loads
alike, or not at all: each pool then serves its loads on its own. The last does that for only as
many of the hottest pools as its work allows, so it always fits."""


class Detail(NamedTuple):
    """One way to replay."""

    follows: int
    least_peak: float
    """The load under pacing that makes a resource a hot spot."""
    window: float
    """Classes that end within this share of a step of each other end together."""
    most_work: float
    """Uses of spots, counted for every step and for each transfer under way beside it."""
    doubt: float = 1.0
    """Its error, as a share of that of a coarse replay."""
    stragglers: bool = False
    """Are pools kept from hiding each transfer's slowest flow?"""
    bunching: float = BUNCHING
    """Of a ring's steps: see `idle_tasks`."""


LIGHT, FULL = 0.14, 1.0
"""The efforts of the fine and of the final stage. They scale the work of pacing and of replays."""
_LIGHT_BUNCHING = 0.8
CLOSELY = (
    Detail(EACH, 0.3, 0.02, 1e6, 0.1, stragglers=True),
    Detail(POOLS, 0.3, 0.05, 3e6, 0.3, stragglers=True),
    Detail(POOLS, 0.6, 0.05, 1e7),
    Detail(POOLS, 0.9, 0.05, 1e7),
    Detail(POOLS, 0.999, 0.05, 5e7),
)
"""These come first at full effort. A scattered all-to-all seldom fits them, and tries only one."""
CHECK = Detail(POOLS, 0.3, 0.02, 5e8, 0.3, stragglers=True)
"""The closest that a check is. It leaves out as many of the cooler spots as its reads require,
and its doubt grows with the load of those."""
CHECK_READS, UNFOLLOWED_READS = 8e7, 5e8
"""Of a check at full effort, which then takes under a second, and of one that is the first to
follow any flows. That one cannot be made smaller, so it is made only where it matters."""
FOLLOWED = (
    Detail(EACH, 0.6, 0.02, 1e6, 0.0),
    Detail(POOLS, 0.6, 0.05, 1e6),
    Detail(POOLS, 0.9, 0.1, 3e6),
    Detail(POOLS, 0.999, 0.05, 1e8),
)
"""The last is also tried on fewer micro-batches, as is that of the next list."""
UNCOUPLED = Detail(LOADS, 0.9, 0.1, 2e7), Detail(LOADS, 0.999, 0.1, 1e7)
LAST_RESORT = Detail(BUSIEST, 0.9, 0.1, 2.5e8)
SCATTERED_SHARE = 0.25
"""Of the work of `FOLLOWED`, what a scattered job gets."""


class Choice(NamedTuple):
    """A detail, and a place in the halvings."""

    detail: Detail
    length: int


def choices(lengths: Lengths, job: Transfers, effort: float = FULL) -> list[Choice]:
    """In the order in which they are tried. `effort` scales their work.

    A scattered job's flows on one spot go on to many different others, so it loses little if they
    are not followed. With no all-to-all to couple them, that is better than a coarser detail.
    """
    followed = FOLLOWED[
        bool(effort == FULL) : 2 if job.scattered and not job.has_all_to_all else None
    ]
    closely = CLOSELY[: 1 if job.scattered and job.has_all_to_all else None] * (effort == FULL)
    bunching = BUNCHING if effort == FULL else _LIGHT_BUNCHING
    places, found = range(len(lengths.halvings)), [Choice(detail, 0) for detail in closely]
    for details, share in ((followed, SCATTERED_SHARE if job.scattered else 1), (UNCOUPLED, 1)):
        for detail in details:
            scaled = detail._replace(most_work=effort * share * detail.most_work, bunching=bunching)
            is_last = detail in (FOLLOWED[-1], UNCOUPLED[-1])
            found += [Choice(scaled, place) for place in places[: None if is_last else 1]]
    last = LAST_RESORT._replace(most_work=effort * LAST_RESORT.most_work, bunching=bunching)
    return [*found, Choice(last, places[-1])]


def followed_at_length(job: Transfers) -> Choice:
    """For a light run: the coarsest that follows flows in the whole step, with a final's work."""
    most_work = (SCATTERED_SHARE if job.scattered else 1) * FOLLOWED[-1].most_work
    return Choice(FOLLOWED[-1]._replace(most_work=most_work, bunching=_LIGHT_BUNCHING), 0)


def checks(lengths: Lengths, least_peak: float) -> list[Choice]:
    """A check from some load on, at each place in the halvings."""
    detail = CHECK
    if least_peak > CHECK.least_peak:
        detail = CHECK._replace(least_peak=least_peak, window=CLOSELY[-1].window, doubt=least_peak)
    return [Choice(detail, place) for place in range(len(lengths.halvings))]
