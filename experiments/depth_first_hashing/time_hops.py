"""Time a hop when each flow goes to its end at once, beside the product's waves and dealing.

python -m experiments.depth_first_hashing.time_hops benchmarks/teams/01-dense-ethernet.yaml

The first figure leaves out the listing of the loads, which the others have. It also heeds neither
uneven speeds nor GPUs that forward. journal/flat-profile.md says why it was not kept.
"""

import sys
import timeit
from functools import partial
from pathlib import Path

import numba
import numpy as np

from benchmarks.fine import frozen_designs
from fabricsearch.campaign.load import load_campaign
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.routes.hashing import flow_name, salt_of
from fabricsearch.simulate.fine.routes.loads import RoutedJob
from fabricsearch.simulate.fine.routes.paths import onward
from fabricsearch.simulate.fine.routes.ways import HEADER, SIZE
from fabricsearch.simulate.fine.stage import Recheck
from fabricsearch.simulate.routing.keys import ODD
from fabricsearch.simulate.routing.network import NONE

HALF, NEXT_HOP = np.uint64(32), np.uint64(0xD1342543DE82EF95)


@numba.njit(inline="always")
def drawn(sets, start, bits):
    choice = (bits >> HALF) * np.uint32(sets[start + np.uint64(SIZE)]) >> HALF
    return np.uint32(sets[start + np.uint64(HEADER) + choice])


@numba.njit
def hash_each(paths, bundles, out):
    for group in range(len(bundles.first) - 1):
        salt = salt_of(1, group)
        for at in range(np.uint32(bundles.first[group]), np.uint32(bundles.first[group + 1])):
            source, target, share = bundles.source[at], bundles.target[at], bundles.share[at]
            name, start = flow_name(salt, source, target, share), onward(paths, target, source)
            for _ in range(bundles.flows[at]):
                bits = name = name * ODD + np.uint64(1)
                link = drawn(paths.ways.sets, start, bits)
                out[link] += share
                for _ in range(paths.distance[target, source] - 1):
                    bits *= NEXT_HOP
                    onto = onward(paths, target, paths.links.head[link])
                    link = drawn(paths.ways.sets, onto, bits)
                    out[link] += share


def hash_all(paths, batches):
    out = np.zeros(len(paths.links.head))
    for bundles in batches:
        hash_each(paths, bundles, out)


def main():
    path = Path(sys.argv[1])
    evaluator = Evaluator(load_campaign(path))
    for design in frozen_designs(path)[:3]:
        site = evaluator.site(evaluator.rebuild(design), Recheck)
        for job in site.stage.weights:
            routed = RoutedJob(site._without(NONE), site.stage.planned(job, 1000)[1])
            paths, batches = routed.fabric.paths, [one.hashed for one in routed.batches()]
            hops = sum(b.flows @ paths.distance[b.target, b.source].astype(int) for b in batches)
            ways = [partial(routed.loads, 1, named=named) for named in (True, False)]
            ways.insert(0, partial(hash_all, paths, batches))
            times_ns = [1e9 * min(timeit.repeat(way, number=1, repeat=4)) / hops for way in ways]
            print(job.placement, "{:.1f} ns, in waves {:.1f}, dealt {:.1f}".format(*times_ns))


if __name__ == "__main__":
    main()
