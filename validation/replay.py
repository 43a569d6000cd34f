"""Replay this checkout's choice of re-checks on the screens and bounds of whole runs.

    python -m validation.replay FOLDER [CAMPAIGN ...] [--seeds N ...] [--wider N] [--confirm N]

Each campaign is run and logged in FOLDER with each seed, unless it has been, by any commit with the
same model. Scores that a log lacks are made, and kept there. The real planner and queues run by a
simulated clock, on which a score takes its counted work and a plan its processor time.
Both the logged front and the replayed one are judged against what that log could match: both sets
of re-checks, and a wider one. `validation.judging` has the method. It exits with 1 if a replayed
front misses the aim.
"""

import heapq
import sys
import time
from collections import Counter
from itertools import count
from typing import NamedTuple, cast

from msgspec.structs import replace

from fabricsearch.search.explorer import Explorer
from fabricsearch.search.recheck import Rechecks
from fabricsearch.search.task import Task
from fabricsearch.service.server.breeder.briefs import Advice, Briefing
from fabricsearch.service.server.breeder.planner import Planner
from fabricsearch.simulate.result import SCREENS, Result
from validation import judging
from validation.fronts import wider_recheck
from validation.pooled import Pooled, each_campaign, parser_of

LEAST_OF_ITS_LOG = 0.995
_TICK_S = 0.025
"""A breeder reads its log so often."""


class Cluster(NamedTuple):
    """How long things take."""

    search_s: float = 40
    cores: int = 1000
    """Those that are free for re-checks."""
    trip_s: float = 0.2
    """From a lease to its result in the log, beside the work."""
    screen_s: float = 0.1
    order_s: float = 1
    pace: float = 1
    """Seconds for each second of counted work."""
    final_cores: int = 8
    """So many share a final score's pieces."""

    def seconds(self, result: Result) -> float:
        """How long a worker takes over that re-check."""
        if result.stage in ("screen", "order"):
            return self.screen_s if result.stage == "screen" else self.order_s
        cores = self.final_cores if result.stage == "final" else 1
        return self.pace * (result.work_s or 0) / cores


class Replayed(NamedTuple):
    log: list[Result]
    ending_s: float
    """From the last screen to `done`."""
    plans_s: list[float]
    """The processor time of each plan that asked for something in that time."""


class _Search:
    """Stands in for an explorer, whose screens have been logged."""

    def __init__(self, budget: int) -> None:
        self.spent, self.budget, self.rechecks = 0, budget, Rechecks()
        self.want, self.recheck = self.rechecks.request, self.rechecks.request_screened

    def rechecks_by_offer(self) -> dict[str, Rechecks]:
        return {"": self.rechecks}

    def review(self) -> None:
        self.rechecks.review(self.budget - self.spent)


def replayed(pooled: Pooled, log: list[Result], cluster: Cluster = Cluster()) -> Replayed:  # noqa: B008
    """Tell the search's own results at an even pace, and score whatever is asked for."""
    found = [each for each in log if each.stage in SCREENS and not each.after_bound]
    search, planner = _Search(len(found)), Planner(pooled.campaign)
    briefing, told, plans_s = Briefing(cast(Explorer, search)), list[Result](), list[float]()
    free_at, running, numbers = [0.0] * cluster.cores, list[tuple[float, int, Result]](), count()
    heard, advice, advised_at = 0, cast(Advice | None, None), 0.0
    for now in count(step=_TICK_S):
        news = found[search.spent : int(len(found) * now / cluster.search_s)]
        search.spent += len(news)
        while running and running[0][0] <= now:
            news.append(heapq.heappop(running)[-1])
        for result in news:
            search.rechecks.tell(result)
        told += news
        briefing.hear(bool(news), [], advice if now >= advised_at else None)
        advice = None if now >= advised_at else advice
        for result in _scores(pooled, list(iter(search.rechecks.take, None))):
            ends_at = max(now, free_at[0]) + cluster.seconds(result)
            heapq.heapreplace(free_at, ends_at)
            heapq.heappush(running, (ends_at + cluster.trip_s, next(numbers), result))
        if brief := briefing.brief():
            began_s = time.thread_time()
            for result in told[heard:]:
                planner.tell(result)
            heard, advice = len(told), planner.advise(brief)
            advised_at = now + time.thread_time() - began_s
            if search.spent == search.budget and _asks(advice):
                plans_s.append(advised_at - now)
        if search.rechecks.complete and briefing.is_settled:
            break
    return Replayed(told, now - cluster.search_s, plans_s)


def _asks(advice: Advice) -> bool:
    rounds = advice.rounds.values()
    return bool(advice.challengers or advice.finalists or any(r.keys or r.slow for r in rounds))


def _scores(pooled: Pooled, tasks: list[Task]) -> list[Result]:
    stages = dict.fromkeys(task.stage for task in tasks)
    keys = {stage: [task.key or "" for task in tasks if task.stage == stage] for stage in stages}
    scored = (each.result for stage in stages for each in pooled.scores(stage, keys[stage]))
    return [replace(each, after_bound=each.stage == "screen") for each in scored]


def _counts(log: list[Result]) -> list[str]:
    stages = Counter(each.stage for each in log)
    late = stages["screen"] + stages["bound"] - len({each.key for each in log})
    work_s = sum(each.work_s or 0 for each in log if each.stage == "fine")
    return [f"{late:,}", f"{stages['fine']:,}", f"{work_s:,.0f}", f"{stages['final']}"]


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--wider", type=int, default=5000, help="further re-checks")
    parser.add_argument("--confirm", type=int, default=10, help="misses of each kind to try again")
    options, met = parser.parse_args(), []
    counts = "Bounds screened", "Re-checks", "Their counted work, s", "Finalists"
    judging.print_headings("Campaign", "Seed", "Policy", *counts, *judging.HEADINGS[1:-1])
    for file, pooled in each_campaign(options):
        for seed, log in pooled.logs.items():
            again = replayed(pooled, log)
            both = [each for each in log + again.log if each.stage == "fine"]
            reference = both + wider_recheck(pooled, log, options.wider)
            name = f"replayed: an ending of {again.ending_s:.1f} s, in {len(again.plans_s)} rounds"
            for policy, own in ("logged", log), (name, again.log):
                fine = [each for each in own if each.stage == "fine"]
                judgement = judging.judged(pooled, fine, reference, options.confirm)
                judging.print_row(file.stem, seed, policy, *_counts(own), *judgement.cells()[:-1])
            met.append(judgement.confirmed.share >= LEAST_OF_ITS_LOG)
    sys.exit(not all(met))


if __name__ == "__main__":
    main()
