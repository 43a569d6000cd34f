"""The re-checked wirings that beat each textbook family's best builds on all three objectives.

fabricsearch run examples/16k.yaml --out DIR
python -m benchmarks.search.past_paper examples/16k.yaml DIR/results.jsonl
"""

import argparse
import math
from itertools import starmap
from pathlib import Path
from statistics import geometric_mean, median

import msgspec
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached
from fabricsearch.fabric.reach import connectivity
from fabricsearch.search.front import front_of
from fabricsearch.simulate.damage import with_links_down
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.stress import StressTest

FAMILIES = ("zcube", "hpn", "rail-only", "rail-optimized")


def best_builds(fine: list[Result], family: str) -> dict[int, Result]:
    """The family's fastest build at each bandwidth a GPU."""
    builds: dict[int, Result] = {}
    for build in sorted(fine, key=lambda result: (result.step_time_s, result.cost)):
        if build.known_as == family:
            gbps = sum(t.gbps * t.copies for t in build.design.tiers if isinstance(t, Attached))
            builds.setdefault(gbps, build)
    return builds


class Comparer:
    """Compares two wirings under conditions that the search never saw."""

    def __init__(self, path: Path) -> None:
        campaign = load_campaign(path)
        other = "spray" if campaign.routing == "ecmp" else "ecmp"
        self._evaluator = Evaluator(campaign)
        self._rerouted = Evaluator(campaign.model_copy(update={"routing": other}))

    def stressed_s(self, result: Result) -> tuple[float, float]:
        """The screened step under fresh scattered placements alone, and with most links down."""
        evaluator, candidate = self._evaluator, self._evaluator.prepare(result.design)
        wiring, campaign = candidate.wiring, evaluator.campaign
        random, test = np.random.default_rng(int(wiring.key, 16)), StressTest(evaluator.placed)
        # Each GPU keeps a link, or at this size every draw would stop the job.
        spare_last = campaign.cluster.nic_failover == "port"
        shares = [0.01] * 3 + [0.05] * 3
        drawn = [with_links_down(wiring.graph, share, random, spare_last) for share in shares]
        forwarding = connectivity(wiring.compact, campaign).forwarding
        damaged_s = [test.step_s(graph, forwarding) or math.inf for graph in drawn[-3:]]
        scattered_s = filter(None, evaluator.stress(candidate).scattered_s[1:])
        return geometric_mean(scattered_s), median(damaged_s)

    def rerouted(self, result: Result) -> Result:
        """The fine result under the other routing mode."""
        return self._rerouted.score(self._rerouted.prepare(result.design), "fine")


def _scores(result: Result) -> str:
    return f"{result.cost / 1e6:.1f}M, {result.step_time_s:.3f} s, {result.resilience:.3f}"


def _stressed(ours_s: float, theirs_s: float) -> str:
    if math.isinf(ours_s):
        return "neither has routes" if math.isinf(theirs_s) else "no routes"
    return "only ours has routes" if math.isinf(theirs_s) else f"{ours_s / theirs_s - 1:+.1%} time"


def _change(ours: Result, theirs: Result) -> str:
    time = ours.step_time_s / theirs.step_time_s - 1
    return f"{time:+.1%} time, {ours.resilience - theirs.resilience:+.3f} resilience"


def main() -> None:
    """For each best build, print the cheapest found wiring that is as fast and as resilient."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("results", type=Path)
    options = parser.parse_args()
    results = msgspec.json.Decoder(Result).decode_lines(options.results.read_bytes())
    fine = [result for result in results if result.stage == "fine"]
    found = [member for member in front_of(fine) if not member.known_as]
    comparer, winners = Comparer(options.campaign), {}
    print("| Build | Its scores | Beaten by | Cheapest as good | Cost ", end="")
    print("| Scattered | Links down | Other routing |")
    print("| --- " * 8 + "|")
    for family in FAMILIES:
        for gbps, build in best_builds(fine, family).items():
            as_good = [
                member
                for member in found
                if member.step_time_s <= build.step_time_s and member.resilience >= build.resilience
            ]
            beaten_by = sum(member.cost < build.cost for member in as_good)
            row = [f"{family}, {gbps}G", _scores(build), str(beaten_by)]
            if as_good:
                best = winners[as_good[0].key] = as_good[0]
                stressed_s = zip(*map(comparer.stressed_s, (best, build)), strict=True)
                row += [
                    f"{best.key[:8]}: {_scores(best)}",
                    f"{best.cost / build.cost - 1:+.1%}",
                    *starmap(_stressed, stressed_s),
                    _change(comparer.rerouted(best), comparer.rerouted(build)),
                ]
            print("| " + " | ".join(row) + " |", flush=True)
    for key, winner in winners.items():
        print(f"\n{key[:8]}: {msgspec.json.encode(winner.design).decode()}")


if __name__ == "__main__":
    main()
