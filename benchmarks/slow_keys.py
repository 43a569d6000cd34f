"""Breed the genomes whose keys are slowest, which a search meets only once in a million.

python -m benchmarks.slow_keys benchmarks/teams/*.yaml [--seconds 30] [--seed 0]

For each campaign it draws genomes, mutates those on which BLISS is slowest for its size, and prints
the slowest key that it found.
"""

import argparse
import contextlib
import multiprocessing
import time
from pathlib import Path
from random import Random
from unittest.mock import patch

import msgspec

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric import labelling
from fabricsearch.fabric.build import build_compact
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.space.space import Space
from fabricsearch.kernels.loops import compile_loops
from fabricsearch.search.dice import Dice
from fabricsearch.search.variation import Variation

LIMIT_S = 60
PARENTS = 12


class Bliss:
    """Counts the time and the size of the labelling's last step."""

    def __init__(self, label):
        self.label, self.seconds, self.size = label, 0.0, 2000

    def __call__(self, cell, edges):
        start_s = time.process_time()
        ranks = self.label(cell, edges)
        self.seconds += time.process_time() - start_s
        self.size += len(edges.a) + 5 * len(cell)
        return ranks


def key_times(genome, campaign):
    """The key's time, and BLISS's time for each edge."""
    start_s = time.process_time()
    with (
        patch.object(labelling, "_bliss_ranks", Bliss(labelling._bliss_ranks)) as bliss,
        contextlib.suppress(Unbuildable),
    ):
        compact = build_compact(genome, campaign.cluster.gpus, campaign.cluster.gpus_per_server)
        if compact.tier.min() >= 0:
            assert canonical_wiring(compact).key
    return time.process_time() - start_s, bliss.seconds / bliss.size


def hunt(measure, campaign, seconds, random):
    """Each genome's time. The hunt ends early at one that reaches the limit."""
    space, times_s, fitness = Space(campaign), {}, {}
    variation, parents = Variation(space, Dice(random)), []
    with multiprocessing.get_context("fork").Pool(1) as pool:
        while (spent_s := sum(times_s.values())) < seconds:
            drawn = spent_s < seconds / 5 or random.random() < 0.2
            genome = (
                space.draw(random)
                if drawn
                else space.snap(variation.mutate(random.choice(parents)))
            )
            if genome is None or genome in times_s:
                continue
            timing = pool.apply_async(measure, (genome, campaign))
            try:
                times_s[genome], fitness[genome] = timing.get(LIMIT_S)
            except multiprocessing.TimeoutError:
                return times_s | {genome: float("inf")}
            parents = sorted([*parents, genome], key=fitness.get)[-PARENTS:]
    return times_s


def main(measure=key_times, description=__doc__):
    """`measure` gives a genome's time, and the fitness to breed for."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("campaigns", type=Path, nargs="+")
    parser.add_argument("--seconds", type=float, default=30, help="for each campaign")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    compile_loops()
    for path in options.campaigns:
        random = Random(f"{options.seed} {path.name}")
        times_s = hunt(measure, load_campaign(path), options.seconds, random)
        worst = max(times_s, key=times_s.get)
        text = msgspec.json.encode(worst).decode()
        print(
            f"{path.name}: {len(times_s)} genomes, worst {times_s[worst]:.2f} s {text}", flush=True
        )


if __name__ == "__main__":
    main()
