"""CPU time of ask and tell for each saved result, by tenth of a campaign, and of a rebuild.

python -m benchmarks.search.breeding 16k --cores 8
"""

import argparse
import time
from contextlib import closing

from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from benchmarks.search.suite import SUITE
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result


class TimedExplorer(Explorer):
    """Adds up the CPU time of `ask` and `tell`."""

    cpu_s = 0.0

    def ask(self, fine: bool = True) -> Task | None:
        started = time.thread_time()
        task = super().ask(fine)
        self.cpu_s += time.thread_time() - started
        return task

    def tell(self, result: Result) -> None:
        started = time.thread_time()
        super().tell(result)
        self.cpu_s += time.thread_time() - started


def main() -> None:
    """Run one campaign and print the times."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=SUITE)
    parser.add_argument("--budget", type=int, default=100_000)
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    campaign, tenth = SUITE[options.campaign].load(), options.budget // 10
    explorer, log = TimedExplorer(campaign, options.budget), []
    with closing(Scorer(campaign, options.cores)) as scorer:
        cluster = Cluster(scorer, workers=1000)
        for result, _ in cluster.run(explorer):
            log.append(result)
            if len(log) % tenth == 0:
                print(
                    f"to {len(log):,}: {explorer.cpu_s / tenth * 1e6:.0f} µs a result", flush=True
                )
                explorer.cpu_s = 0
    print(f"{explorer.duplicates:,} duplicates and {cluster.unbuildable:,} unbuildable")
    successor = TimedExplorer(campaign, 2 * options.budget)
    for result in log:
        successor.tell(result)
    successor.ask(fine=False)
    print(f"rebuilt from {len(log):,} results in {successor.cpu_s:.2f} s")


if __name__ == "__main__":
    main()
