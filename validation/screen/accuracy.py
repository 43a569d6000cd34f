"""Hold the screen's step against fresh fine and final scores, near each campaign's fastest.

python -m validation.screen.accuracy FOLDER [CAMPAIGN...]

A short search breeds towards whatever the screen overrates, and wirings are drawn at random from
its front within 10% of the fastest step. By default it takes the ten benchmark teams and the four
campaigns beside this file, on which nothing was tuned. Wirings and scores are kept in the folder.
"""

import argparse
import math
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.evaluator import searched
from benchmarks.search.suite import SUITE, TEAMS
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import Design
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.scores import over_workloads, placement_shares, steps_by_placement
from validation.pooled import Pooled, scoring_pool

NEAR, MOST_ERROR = 1.1, 0.02
CAMPAIGNS = [
    *(Path(SUITE[name].file) for name in TEAMS),
    *sorted(Path(__file__).with_name("campaigns").glob("*.yaml")),
]


def near_designs(file, evaluations):
    """A search's front near its fastest, in random order."""
    results = searched(Evaluator(load_campaign(file)), evaluations)
    front = front_of([each for each in results if each.stage == "screen"])
    most_s = NEAR * min(each.step_time_s for each in front)
    near = [each.design for each in front if each.step_time_s <= most_s]
    return random.Random(0).sample(near, len(near))


def root_mean_square(errors):
    return math.sqrt(np.mean(np.square(errors)))


def errors_of(screens, references, step_s=lambda result: result.step_time_s):
    pairs = zip(screens, references, strict=False)
    return [step_s(own) / step_s(other) - 1 for own, other in pairs if other.step_time_s]


def measure(options, pool, file):
    """A row of the table, and the greater of its two errors."""
    campaign, kept = load_campaign(file), options.folder / f"{file.stem}.designs.jsonl"
    if not kept.exists():
        designs = pool.submit(near_designs, file, options.evaluations).result()
        kept.write_bytes(msgspec.json.Encoder().encode_lines(designs))
    designs = msgspec.json.Decoder(Design).decode_lines(kept.read_bytes())[: options.fine]
    pooled = Pooled(campaign, {}, options.folder / f"{file.stem}.scores.jsonl", pool)
    screens = pooled.screened(designs)
    fine = pooled.results("fresh fine", screens)
    levels = [errors_of(screens, fine)]
    if options.final:
        levels.append(errors_of(screens, pooled.results("fresh", screens[: options.final])))

    def placed_s(kind, result):
        steps_s = (steps_by_placement(score)[kind] for score in result.workloads.values())
        return over_workloads(campaign, steps_s)

    cells = [f"{100 * root_mean_square(own):.2f} ({100 * np.mean(own):+.1f})" for own in levels]
    cells += [
        f"{100 * root_mean_square(errors_of(screens, fine, partial(placed_s, kind))):.1f} {kind}"
        for kind in placement_shares(campaign.cluster)
    ]
    row = f"| {file.stem} ({len(screens)}) | {' | '.join(cells)} |"
    return row, max(map(root_mean_square, levels))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("campaigns", type=Path, nargs="*", default=CAMPAIGNS)
    parser.add_argument("--evaluations", type=int, default=5000, help="of each search")
    parser.add_argument("--fine", type=int, default=30, help="wirings that get a fine score")
    parser.add_argument("--final", type=int, default=4, help="of those, how many get a final one")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    print("Root mean square (mean) error in %: against fine, final, and fine by placement")
    worst = 0.0
    with scoring_pool() as pool, ThreadPoolExecutor(len(options.campaigns)) as threads:
        for row, error in threads.map(partial(measure, options, pool), options.campaigns):
            print(row, flush=True)
            worst = max(worst, error)
    raise SystemExit(worst > MOST_ERROR)


if __name__ == "__main__":
    main()
