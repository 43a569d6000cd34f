"""Run methods on campaigns, and save each run to a file.

python -m benchmarks.search.run 256 1k --methods production random --seeds 1 2 --out DIR --jobs 8
"""

import argparse
import json
import math
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from itertools import islice, product
from pathlib import Path

from benchmarks.search.methods import METHODS, Setting
from benchmarks.search.record import SAMPLE_EVERY, Run
from benchmarks.search.scorer import Scorer
from benchmarks.search.suite import SUITE
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.tuning import Tuning
from fabricsearch.simulate.digest import PROOF
from fabricsearch.simulate.result import SCREENS


def run_one(options: argparse.Namespace, job: tuple[str, str, int]) -> None:
    """One method, on one campaign, with one seed."""
    name, method, seed = job
    started = time.monotonic()
    campaign = SUITE[name].load()
    space = Space(campaign, SUITE[name].scope)
    run = Run(name, method + options.label, seed, PROOF)
    with closing(Scorer(campaign, options.cores, options.slow_s)) as scorer:
        tuning, deadline = Tuning(**options.tuning), started + options.most_s
        setting = Setting(
            campaign, space, scorer, options.budget, seed, tuning, deadline, [], options.fine
        )
        is_whole = options.fine or method in ("enumeration", "textbook")
        most = None if is_whole else options.first or options.budget
        results = islice(METHODS[method](setting), most)
        log = []
        for each in results:
            log.append(each)
            if not len(log) % SAMPLE_EVERY:
                run.work_s.append(scorer.cpu_s.total())
            if time.monotonic() > deadline or scorer.spent_s() > options.work_s:
                break
        if options.fine:
            rechecks = Run(f"{name}-fine", run.method, seed, PROOF)
            rechecks.follow(each for each in log if each[0].stage == "fine")
            rechecks.save(options.out)
            log = [each for each in log if each[0].stage in SCREENS]
        run.follow(log)
        if setting.explorers:
            run.verdict = setting.explorers[-1].trust().verdict
        run.refused_s = {limit: s for limit, s in scorer.cpu_s.items() if limit}
        run.save(options.out)
        if options.logs:
            run.save_log(options.out, log)
    print(
        f"{name} {run.method} seed {seed}: {run.evaluations:,} evaluations, "
        f"{run.cpu_s:.0f} core-seconds of scoring, "
        f"{sum(run.refused_s.values()):.0f} of refusals, {time.monotonic() - started:.0f} s",
        flush=True,
    )


def main() -> None:
    """Run every combination asked for."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", nargs="+", choices=SUITE)
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=["production"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--budget", type=int, default=100_000)
    parser.add_argument("--first", type=int, help="run only so much of the budget")
    parser.add_argument("--most-s", type=float, default=math.inf, help="cut a run short")
    parser.add_argument(
        "--work-s", type=float, default=math.inf, help="the same, by core-seconds, with its own"
    )
    parser.add_argument("--slow-s", type=float, default=math.inf, help="cut a screen short")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--cores", type=int, default=1, help="scoring processes for each run")
    parser.add_argument("--tuning", type=json.loads, default={}, help="settings to vary, as JSON")
    parser.add_argument("--label", default="", help="added to the method's name")
    parser.add_argument("--fine", action="store_true", help="re-check too, if `served`")
    parser.add_argument("--logs", action="store_true", help="also keep every result")
    options = parser.parse_args()
    jobs = product(options.campaigns, options.methods, options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        list(pool.map(partial(run_one, options), jobs))


if __name__ == "__main__":
    main()
