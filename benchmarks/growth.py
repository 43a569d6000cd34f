"""Time the same wirings' screens without phases and with two, the first of half the racks.

    python -m benchmarks.growth CAMPAIGN... [--search 600] [--every 4]

The wirings are those of a short search. A screen includes building, pricing and keying its wiring.
"""

import argparse
from pathlib import Path

from benchmarks.evaluator import attempt, searched
from fabricsearch.campaign.growth import Phase
from fabricsearch.campaign.load import load_campaign
from fabricsearch.simulate.evaluator import Evaluator


def with_phases(campaign, *sizes):
    phases = tuple(Phase(gpus=gpus, months=12 * year) for year, gpus in enumerate(sizes))
    cluster = campaign.cluster.model_copy(update={"phases": phases})
    return campaign.model_copy(update={"cluster": cluster})


def measure(path, evaluations, every):
    campaign, *_ = load_campaign(path).by_offer().values()
    cluster = campaign.cluster
    rack = cluster.gpus_per_server * cluster.servers_per_rack
    halves = cluster.gpus // rack // 2 * rack, cluster.gpus
    evaluators = [Evaluator(with_phases(campaign, *sizes)) for sizes in ((), halves)]
    saved = [*searched(evaluators[0], evaluations)][::every]
    pairs = []
    for design in [each.design for each in saved]:
        tries = [attempt(each, design, None, lambda _: False)[0] for each in evaluators * 2]
        if all(each.outcome == "screen" for each in tries):
            pairs.append([min(each.cpu_s for each in tries[own::2]) for own in (0, 1)])
    plain_ms, phased_ms = (1000 * sum(each) / len(each) for each in zip(*pairs, strict=True))
    print(
        f"{path.stem}: {plain_ms:.1f} ms, and {phased_ms:.1f} with phases: "
        f"{phased_ms / plain_ms:.2f} times, on {len(pairs)} of {len(saved)} wirings"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", nargs="+", type=Path)
    parser.add_argument("--search", type=int, default=600)
    parser.add_argument("--every", type=int, default=4)
    arguments = parser.parse_args()
    for path in arguments.campaigns:
        measure(path, arguments.search, arguments.every)


if __name__ == "__main__":
    main()
