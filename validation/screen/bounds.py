"""Score random bounds of a search exactly, and check that each is sound and dominated.

    python -m validation.screen.bounds [CAMPAIGN...] [--bounds 2000] [--search EVALUATIONS]

The proposals are those of the campaign's frozen sample, in random order, or of a search that runs
here. Those that are given up or put off are scored too, against their best cases, unless they
promise more than --most-s. The search's screens must equal those that a user gets.
"""

import argparse
import math
import random
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from unittest.mock import patch

import msgspec

from benchmarks.evaluator import TEAMS, replayed, sample_of, search
from fabricsearch.campaign.load import load_campaign
from fabricsearch.simulate import screening
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.proof import proof_digest
from fabricsearch.simulate.result import PutOff, Rivals, is_sound
from fabricsearch.simulate.screening import Screening


def noting_best_cases(found):
    """A context in which each best case that a screen works out is added to a list."""
    best_case = Screening.best_case

    def noted(own):
        found.append(best_case(own))
        return found[-1]

    return patch.object(Screening, "best_case", noted)


def scores_of(result):
    return result.cost, result.step_time_s, result.resilience


def is_dominated(scores, rivals):
    cost, step_s, resilience = scores
    others = (each for each in rivals.scores if each != scores)
    return any(c <= cost and s <= step_s and r >= resilience for c, s, r in others)


def is_at_most(bound, exact):
    """Whether each of a workload's times is optimistic, as a new quote's weights need."""
    times = zip(*(msgspec.structs.astuple(each)[:4] for each in (bound, exact)), strict=True)
    return all((a or 0) <= (b or 0) * (1 + 1e-9) for a, b in times)


def healthy_steps(result, but=()):
    return [(w.packed_s, w.scattered_s) for name, w in result.workloads.items() if name not in but]


def long_loops(evaluator):
    """The workloads whose healthy steps a bound may give too low."""
    jobs = evaluator.placed.packed
    return {job.workload.name for job in jobs if job.events > screening.MANY_EVENTS}


def is_right(result, best_cases, rivals, exact, rough=()):
    """Whether all that a search's screen held of a wiring is true. `result` may be None.

    A bound's healthy steps must be exact, but for those of the `rough` workloads.
    """
    if not all(is_sound((exact.cost, *best), scores_of(exact)) for best in best_cases):
        return False
    if result and result.stage == "bound":
        pairs = zip(result.workloads.values(), exact.workloads.values(), strict=True)
        return (
            all(is_at_most(a, b) for a, b in pairs)
            and healthy_steps(result, rough) == healthy_steps(exact, rough)
            and (result.gpus_cut_off, result.needs) == (exact.gpus_cut_off, exact.needs)
            and is_sound(scores_of(result), scores_of(exact))
            and is_dominated(scores_of(result), rivals)
        )
    return result in (None, exact)


def check(options, path):
    """By outcome, how many were checked."""
    evaluator, counts, found = Evaluator(load_campaign(path)), Counter(), []
    rough = long_loops(evaluator)
    if options.search:
        proposals = search(evaluator, options.search)
    else:
        sample = sample_of(path)
        proposals = replayed(evaluator, random.Random(0).sample(sample, len(sample)))
    with noting_best_cases(found):
        for proposal, result in proposals:
            if best_cases := found.copy():
                terms = None if result else Rivals(most_s=options.most_s)
                with suppress(PutOff):
                    exact = evaluator.score(evaluator.prepare(proposal.design), "screen", terms)
                    counts[proposal.outcome] += 1
                    if not is_right(result, best_cases, proposal.rivals, exact, rough):
                        counts["wrong"] += 1
                        print("wrong:", path.stem, msgspec.json.encode(proposal.design).decode())
            found.clear()
            if counts["bound"] == options.bounds or time.process_time() > options.seconds:
                break
    print(path.stem, dict(counts), flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="*", default=TEAMS)
    parser.add_argument("--bounds", type=int, default=2000, help="of each campaign")
    parser.add_argument("--search", type=int, metavar="EVALUATIONS")
    parser.add_argument("--seconds", type=float, default=math.inf, help="for each campaign")
    parser.add_argument("--most-s", type=float, default=0.5)
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    proof_digest()
    with Pool(options.cores, maxtasksperchild=1) as pool:
        counts = sum(pool.map(partial(check, options), options.campaigns, 1), Counter())
    print(f"{counts['bound']:,} bounds: {counts['wrong']} wrong")
    raise SystemExit(counts["wrong"] > 0)


if __name__ == "__main__":
    main()
