"""Search without the textbook designs, and go through the front as a network architect would.

    python -m validation.attack.fronts benchmarks/teams/07-thrifty-forwarding.yaml DIR --gpus 1024

With no campaign it goes through the `front.json` and `campaign.json` that are already in DIR.
"""

import argparse
import subprocess
import sys
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.client import Saved
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.installation import install
from fabricsearch.report.anatomy import dissect
from fabricsearch.report.describe import describe
from fabricsearch.simulate.evaluator import Evaluator
from tests.search.world import matches
from validation.attack.campaigns import write_unseeded
from validation.attack.first_principles import check_installation, least_step_s
from validation.fine.failures import overstated_resilience


class Findings(NamedTuple):
    """Of one member. Above 0, the first three mean that its scores flatter it."""

    hidden_failure: float
    """Resilience lost to a switch that the fine stage did not fail."""
    lucky_shuffle: float
    """Step time gained, as a share, by the scored shuffle over the mean of three others."""
    beats_its_ports: float
    """The share by which it is faster than its ports allow."""
    lossless_classes: int
    relays: bool
    longest_route: int
    longest_cable_m: float


def examine(evaluator, member, most_switches):
    campaign, candidate = evaluator.campaign, evaluator.prepare(member.design)
    installation, graph = install(candidate, campaign), candidate.wiring.graph
    check_installation(installation, campaign)
    scored_s, *others_s = filter(None, evaluator.stress(candidate).scattered_s)
    needs = evaluator.explain(candidate).routing
    return Findings(
        hidden_failure(evaluator, member, graph, most_switches),
        (np.mean(others_s) / scored_s) ** campaign.cluster.scattered_share - 1,
        max(
            least_step_s(workload, campaign.cluster, graph) / score.packed_s - 1
            for workload, score in zip(campaign.workloads, member.workloads.values(), strict=True)
        ),
        needs.lossless_classes,
        needs.scale_up_hops,
        needs.longest_route,
        max(cable.length_m for cable in installation.cables),
    )


def hidden_failure(evaluator, member, graph, most_switches):
    """Fail every switch in the final stage, or a random few if there are more."""
    if member.gpus_cut_off:
        return 0.0
    nodes = Random(0).sample(range(graph.switches), min(graph.switches, most_switches))
    return overstated_resilience(evaluator, member.design, nodes)


def print_gains(evaluator, front):
    """For each textbook build that no cheaper one matches, the cheapest member that does."""
    best = []
    for build in sorted(baselines(evaluator.campaign), key=lambda each: each.candidate.bill.cost):
        screened = evaluator.score(build.candidate, "screen")
        if best and matches(best, screened):
            continue
        best.append(screened)
        textbook = evaluator.score(build.candidate, "fine")
        if member := next((each for each in front if matches([each], textbook)), None):
            needs = evaluator.explain(evaluator.prepare(member.design)).routing
            saving = f"{1 - member.cost / textbook.cost:.1%}"
            print(
                f"{build.name}: {member.key[:8]} saves {saving}", "*" * (needs.lossless_classes - 1)
            )
        else:
            print(f"{build.name}: unmatched")


def search(options):
    options.folder.mkdir(parents=True, exist_ok=True)
    file = options.folder / "unseeded.json"
    write_unseeded(options.campaign, options.gpus, options.evaluations, file)
    run = "run", file, "--out", options.folder, "--workers", options.workers
    subprocess.run([sys.executable, "-m", "fabricsearch", *map(str, run)], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gpus", type=int, default=1024)
    parser.add_argument("--evaluations", type=int, default=3000)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--members", type=int, default=25, help="to examine, from cheap to dear")
    parser.add_argument("--switches", type=int, default=48, help="the most to fail in each")
    parser.add_argument("--gains", action="store_true", help="compare with the textbook designs")
    options = parser.parse_args()
    if options.campaign:
        search(options)
    campaign = load_campaign(options.folder / "campaign.json")
    evaluator = Evaluator(campaign)
    front = sorted(Saved(options.folder).front().members, key=lambda member: member.cost)
    rows = []
    for place in np.unique(np.linspace(0, len(front) - 1, options.members).astype(int)):
        member = front[place]
        rows.append(examine(evaluator, member, options.switches))
        graph = evaluator.prepare(member.design).wiring.graph
        print(f"{member.key[:8]} {member.cost:,} {member.step_time_s:.3f} s", end=" ")
        print(f"{member.resilience:.3f}", *np.round(rows[-1], 3))
        print(" ", *describe(dissect(graph, campaign.cluster.gpus_per_server)), flush=True)
    print(f"{len(rows)} of {len(front)} members: mean and most")
    for name, values in zip(Findings._fields, np.array(rows).T, strict=True):
        print(f"{name:16} {values.mean():8.4f} {values.max():8.4f}")
    if options.gains:
        print("Against the textbook (* needs a second lossless class)")
        print_gains(evaluator, front)


if __name__ == "__main__":
    main()
