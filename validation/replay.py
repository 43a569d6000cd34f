"""Replay this checkout's choice of re-checks on the screens and bounds of whole runs.

    python -m validation.replay FOLDER [CAMPAIGN ...] [--seeds N ...] [--wider N] [--confirm N]

Each campaign is run and logged in FOLDER with each seed, unless it has been, by any commit with the
same model. Scores that a log lacks are made, and kept there. Both the logged front and the replayed
one are judged against what that log could match: both sets of re-checks, and a wider one.
`validation.judging` has the method. It exits with 1 if a replayed front misses the aim.
"""

import sys
import time
from collections import Counter
from typing import NamedTuple

from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence
from fabricsearch.search.recheck import Rechecks
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS, Result
from validation import judging
from validation.fronts import wider_recheck
from validation.pooled import Pooled, each_campaign, parser_of

LEAST_OF_ITS_LOG = 0.995
_REVIEWS = 200


class Replayed(NamedTuple):
    log: list[Result]
    rounds: int
    """Those after the last screen. Each waits for the one before."""
    planning_s: float


def replayed(pooled: Pooled, log: list[Result]) -> Replayed:
    """Tell the search's own results in order, and score at once whatever is asked for."""
    found = [each for each in log if each.stage in SCREENS and not each.after_bound]
    rechecks, evidence, told = Rechecks(), Evidence(pooled.campaign), list[Result]()
    began_s, rounds = time.thread_time(), 0

    def tell(results: list[Result]) -> None:
        told.extend(results)
        for result in results:
            rechecks.tell(result)
            evidence.add(result)

    def score_a_round(to_come: int) -> bool:
        rechecks.review(to_come)
        tasks = list(iter(rechecks.take, None))
        for stage in SCORED_STAGES:
            keys = [task.key or "" for task in tasks if task.stage == stage]
            tell([each.result for each in pooled.scores(stage, keys)])
        return bool(tasks)

    step = 1 + len(found) // _REVIEWS
    for start in range(0, len(found), step):
        tell(found[start : start + step])
        if start + step < len(found):
            score_a_round(len(found) - start - step)
    while True:
        if not score_a_round(0):
            plan = evidence.plan(Question())
            if not plan.keys:
                return Replayed(told, rounds, time.thread_time() - began_s)
            tell([each.result for each in pooled.scores(plan.stage, plan.keys)])
        rounds += 1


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
            name = f"replayed: {again.rounds} last rounds, {again.planning_s:.0f} s of planning"
            for policy, own in ("logged", log), (name, again.log):
                fine = [each for each in own if each.stage == "fine"]
                judgement = judging.judged(pooled, fine, reference, options.confirm)
                judging.print_row(file.stem, seed, policy, *_counts(own), *judgement.cells()[:-1])
            met.append(judgement.confirmed.share >= LEAST_OF_ITS_LOG)
    sys.exit(not all(met))


if __name__ == "__main__":
    main()
