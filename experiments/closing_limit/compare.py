"""Replace very dear proposals near the end of a search, and compare that with screening them.

python -m experiments.closing_limit.compare CAMPAIGN [--evaluations 3000] [--seed 1]

It lost, since a wiring that nothing beats may be the design that the front misses.
"""

import argparse
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks import evaluator as benchmark
from fabricsearch.campaign.load import load_campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.simulate.evaluator import Evaluator

SHARE, S_A_SCREEN, LEAST_S = 0.2, 0.005, 2.0
"""In that last share of the budget, a proposal may promise so much for each screen that is left."""


class Closing(Explorer):
    def ask(self, fine=True):
        task, left = super().ask(fine), self.budget - self.spent
        if task and task.rivals and task.source == "search" and left < SHARE * self.budget:
            return replace(task, allowance_s=max(LEAST_S, S_A_SCREEN * left))
        return task

    def unbuildable(self, task, limit, *_):
        super().unbuildable(task, "slow" if limit == "effort" and task.rivals else limit)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--evaluations", type=int, default=3000)
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    campaign = benchmark.seeded(load_campaign(options.campaign), options.seed)
    for explorer in Explorer, Closing:
        with patch.object(benchmark, "Explorer", explorer):
            tried = [one for one, _ in benchmark.search(Evaluator(campaign), options.evaluations)]
        times_s, outcomes = [one.cpu_s for one in tried], [one.outcome for one in tried]
        last_s = times_s[-int(SHARE * len(times_s)) :]
        print(
            f"{explorer.__name__}: the last fifth took {sum(last_s):.1f} s, and its dearest result"
            f" {max(last_s):.1f} s; {outcomes.count('effort')} were handed back or replaced"
        )


if __name__ == "__main__":
    main()
