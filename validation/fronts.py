"""Do the fronts that `run` returns meet the search's aims, and does its verdict say so?

    python -m validation.fronts FOLDER [CAMPAIGN ...] [--seeds N ...] [--wider N] [--confirm N]
    python -m validation.fronts FOLDER benchmarks/teams/*.yaml --keep   # refresh benchmarks/fronts

Each campaign is run in FOLDER with each seed, unless it has been, so a changed model needs a new
folder. A seed's reference pools the other seeds' results, the best wirings known, and a wider
re-check. `validation.judging` has the method. It exits with 1 if a fine front misses the aims.
"""

import sys
from random import Random

import moocore
import numpy as np

from fabricsearch.search.front import point_of, points_of
from fabricsearch.simulate.result import Result
from validation import judging
from validation.pooled import Pooled, each_campaign, finished, parser_of


def wider_recheck(pooled: Pooled, saved: list[Result], count: int) -> list[Result]:
    """Fine scores for so many of those wirings that no run re-checked, by their Pareto rank.

    A bound counts at its own scores until it is screened, which happens to as many as are wanted.
    """

    def best(wirings: list[Result]) -> list[Result]:
        wirings = [each for each in {r.key: r for r in wirings}.values() if point_of(each)]
        Random(0).shuffle(wirings)
        order = np.argsort(moocore.pareto_rank(points_of(wirings)), kind="stable")
        return [wirings[index] for index in order if wirings[index].key not in done][:count]

    done, screens = {r.key for r in pooled.saved("fine")}, [r for r in saved if r.stage == "screen"]
    bounds = [each for each in saved if each.stage == "bound"]
    return pooled.results("fine", best(screens + pooled.results("screen", best(bounds + screens))))


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--wider", type=int, default=5000, help="further re-checks")
    parser.add_argument("--confirm", type=int, default=10, help="misses of each kind to try again")
    parser.add_argument("--keep", action="store_true", help="rewrite benchmarks/fronts")
    options, met = parser.parse_args(), []
    judging.print_headings("Campaign", "Seed", *judging.HEADINGS, "Verdict")
    for file, pooled in each_campaign(options):
        known = judging.best_known(pooled, file)
        wider = wider_recheck(pooled, list(pooled.screens.values()), options.wider)
        wider += pooled.results("fine", known)
        if options.keep:
            judging.keep(file, pooled, pooled.saved("screen") + known, pooled.saved("fine") + wider)
        for seed, log in pooled.logs.items():
            screens, own = ([r for r in log if r.stage == stage] for stage in ("screen", "fine"))
            screen = judging.Comparison(screens, pooled.saved("screen", seed) + known or screens)
            others = pooled.saved("fine", without=seed) + wider
            if len(pooled.logs) == 1:
                others += own
            fine = judging.judged(pooled, own, others, options.confirm)
            trust = finished(options, file, seed).status().search
            met.append(fine.confirmed.is_good)
            said = judging.said(trust)
            judging.print_row(file.stem, seed, screen.figures(), *fine.cells(), said)
    sys.exit(not all(met))


if __name__ == "__main__":
    main()
