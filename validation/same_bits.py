"""Score the same wirings in unlike circumstances, and compare every bit of both stages' results.

NUMBA_BOUNDSCHECK=1 FABRICSEARCH_CACHE=$(mktemp -d) python -m validation.same_bits [CAMPAIGN]

Without a campaign it takes the twin's generated wirings. The digest should be the same on every
machine, and with NUMBA_CPU_NAME=generic. Each setting needs a kernel cache of its own.
"""

import argparse
import ctypes
import hashlib
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from benchmarks.evaluator import searched
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.kernels.workspace import Lease
from fabricsearch.simulate.evaluator import Evaluator
from tests.simulate.elsewhere import Elsewhere
from validation.screen.cases import random_case

_M_PERTURB = -6


def renamed(graph, seed):
    """The graph as a cable list, with its switches, its rows and each row's ends shuffled."""
    random = np.random.default_rng(seed)
    names = [f"gpu{gpu}" for gpu in range(graph.gpus)]
    names += [f"switch{switch}" for switch in random.permutation(graph.switches)]
    links = np.repeat(np.column_stack([graph.a, graph.b, graph.gbps]), graph.links, axis=0)
    links[:, :2] = random.permuted(links[:, :2], axis=1)
    rows = (f"{names[a]},{names[b]},{gbps}" for a, b, gbps in random.permutation(links).tolist())
    return CableList("\n".join(["a,b,gbps", *rows]), literal=True)


def _bits(result):
    return msgspec.json.encode(msgspec.structs.replace(result, design=CableList()))


def _fill_with(filling):
    """New memory gets a byte that follows from `filling`, so that a read of it shows."""
    ctypes.CDLL(None).mallopt(_M_PERTURB, filling)
    leases = [Lease(), Lease()]
    for arena in (own for lease in leases for own in lease.arenas.values()):
        ctypes.memset(arena.top, filling, arena.end - arena.top)


def _scored(evaluator, tasks, filling):
    _fill_with(filling)
    return [_bits(evaluator.score(evaluator.prepare(design), stage)) for design, stage in tasks]


def differing(evaluator, tasks):
    """The results of designs at stages, and a line for each that other circumstances change."""
    campaign, usual = evaluator.campaign, _scored(evaluator, tasks, 0)
    lists = [
        (renamed(evaluator.prepare(design).wiring.graph, seed), stage)
        for seed, (design, stage) in enumerate(tasks)
    ]
    others = {
        "renamed, in reverse order": _scored(Evaluator(campaign), lists[::-1], 0x80)[::-1],
    }
    _fill_with(0xC0)
    others["in pieces"] = [_bits(Elsewhere.score(campaign, *task)) for task in tasks]
    return usual, [
        f"{how}: {msgspec.json.encode(design)[:2000]}\n  {ours}\n  {theirs}"
        for how, results in others.items()
        for (design, _), ours, theirs in zip(tasks, usual, results, strict=True)
        if ours != theirs
    ]


def _of_search(options):
    evaluator = Evaluator(load_campaign(options.campaign))
    found = list(searched(evaluator, options.wirings))
    fine = Random(options.first_seed).sample(found, min(options.fine, len(found)))
    tasks = [(r.design, "screen") for r in found] + [(r.design, "fine") for r in fine]
    usual, faults = differing(evaluator, tasks)
    pairs = [(_bits(r), own) for r, own in zip(found, usual, strict=False) if r.stage == "screen"]
    yield usual, faults + [f"among rivals:\n  {a}\n  {b}" for a, b in pairs if a != b]


def _of_cases(options):
    for seed in range(options.first_seed, options.first_seed + options.wirings):
        campaign, graph = random_case(seed)
        design = renamed(graph, seed)
        try:
            usual, faults = differing(Evaluator(campaign), [(design, "screen"), (design, "fine")])
        except Unbuildable:
            continue
        yield usual, [f"seed {seed}, {fault}" for fault in faults]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?")
    parser.add_argument("--wirings", type=int, default=200)
    parser.add_argument("--fine", type=int, default=8, help="how many of a search's to re-check")
    parser.add_argument("--first-seed", type=int, default=0)
    options = parser.parse_args()
    digest, count, wrong = hashlib.sha256(), 0, 0
    for results, faults in (_of_search if options.campaign else _of_cases)(options):
        digest.update(b"".join(results))
        count, wrong = count + len(results), wrong + len(faults)
        for fault in faults:
            print(fault, flush=True)
    print(f"{count} results, {wrong} differences, digest {digest.hexdigest()[:16]}")
    raise SystemExit(wrong > 0)


if __name__ == "__main__":
    main()
