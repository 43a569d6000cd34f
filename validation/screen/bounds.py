"""Hold every bound that can give a wiring up against exact scores, on a search's own candidates.

    python -m validation.screen.bounds CAMPAIGN... [--evaluations 1000] [--searches 1] [--cores 4]

Each wiring is screened against a rival that beats nothing, with no patience. So every telling load
gets a glance, and the best case is worked out before every load and round. A wiring that promises
more than --most-s of work is left out. Only a campaign's first search starts from the textbook.
"""

import argparse
import math
import time
from collections import ChainMap, Counter
from itertools import product
from multiprocessing import Pool
from pathlib import Path
from unittest.mock import patch

import msgspec

from benchmarks.evaluator import searched
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate import giving_up
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.proof import proof_digest
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.screen import stage

TOLERANCE = 1e-9
_HARMLESS = ((0.0, float("inf"), 1.0),)


def best_cases(evaluator, candidate, most_s=None):
    """Its result, and each least step time and greatest resilience on the way."""
    found, best_case = [], giving_up.Race.best_case

    def noted(race):
        found.append(best_case(race))
        return found[-1]

    with (
        patch.object(giving_up.Race, "best_case", noted),
        patch.object(giving_up, "NEWS_S", -1.0),
        patch.object(giving_up, "PATIENCE_S", -1.0),
        patch.object(giving_up, "LEAST_PATIENCE_S", -1.0),
        patch.object(giving_up, "GLANCE_S", -1.0),
        patch.object(stage, "FIRST_S", 0.0),
    ):
        return Evaluator.score(evaluator, candidate, "screen", Rivals.of(_HARMLESS, most_s)), found


def excess(result, found):
    """How far the worst bound is on the wrong side of the result."""
    return max(max(s / result.step_time_s - 1, result.resilience - r) for s, r in found)


class Checking(Evaluator):
    """Keeps, by key, the number of a wiring's bounds and their excess."""

    def __init__(self, campaign, most_s):
        super().__init__(campaign)
        self.checked, self._most_s = {}, most_s

    def score(self, candidate, stage, rivals=None):
        try:
            result, found = best_cases(self, candidate, self._most_s)
        except Unbuildable:
            raise Unbuildable("slow", "the check does not wait for it") from None
        assert result == super().score(candidate, stage), "giving up changed a score"
        self.checked[result.key] = len(found), excess(result, found)
        if excess(result, found) > TOLERANCE:
            design = msgspec.json.encode(result.design).decode()
            print(f"wrong by {excess(result, found):.1e} in {self.campaign.name}: {design}")
        return result


def check(path, seed, options):
    campaign = load_campaign(path)
    search = {"seed": options.seed + seed, "start_from_known": seed == 0}
    campaign = campaign.model_copy(update={"search": campaign.search.model_copy(update=search)})
    evaluator, began = Checking(campaign, options.most_s), time.monotonic()
    for _ in searched(evaluator, options.evaluations):
        if time.monotonic() > began + options.limit_s:
            break
    return {(path, key): found for key, found in evaluator.checked.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="+")
    parser.add_argument("--evaluations", type=int, default=1000, help="in each search")
    parser.add_argument("--limit-s", type=float, default=math.inf, help="for each search")
    parser.add_argument("--searches", type=int, default=1, help="of each campaign")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--most-s", type=float, default=5)
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    proof_digest()
    with Pool(options.cores) as pool:
        work = product(options.campaigns, range(options.searches), [options])
        checked = dict(ChainMap(*pool.starmap(check, work, chunksize=1)))
    print(dict(Counter(path.stem for path, _ in checked)))
    bounds, excesses = zip(*checked.values(), strict=True)
    wrong = sum(each > TOLERANCE for each in excesses)
    print(f"{sum(bounds)} bounds on {len(checked)} wirings: {wrong} wrong, by {max(excesses):.1e}")
    raise SystemExit(wrong > 0)


if __name__ == "__main__":
    main()
