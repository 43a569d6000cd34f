"""How much does a wiring lose to missing trays that no draw of the drained placement has?

    python -m validation.attack.trays CAMPAIGN WIRING... [--stage screen]

Each wiring is a genome's file or a textbook name. Its GPUs are renumbered as a scheduler's ranks
would be, with each missing tray moved to the end of its rack, and the packed jobs are scored on the
new cable list. So the check shares no code with the drained placement.
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.simulate.evaluator import Evaluator


def patterns(racks, trays):
    """By name, the missing trays of each rack that has any."""
    random, eighth = np.random.default_rng(0), range(3, racks, 8)
    return {
        "first of every 8th rack": {rack: [0] for rack in eighth},
        "middle of every 8th rack": {rack: [trays // 2] for rack in eighth},
        "two of every 16th rack": {rack: [0, 1] for rack in eighth[::2]},
        "first of one rack": {racks // 3: [0]},
        "any of every 4th rack": {rack: [random.integers(trays)] for rack in range(0, racks, 4)},
        "any of every rack": {rack: [random.integers(trays)] for rack in range(racks)},
    }


def renumbered(graph, cluster, missing):
    """The cable list on which rank r has the GPU that it would get with those trays out."""
    trays = cluster.gpus_per_server // cluster.gpus_per_host
    gpus = np.arange(cluster.gpus).reshape(-1, trays, cluster.gpus_per_host)
    for rack, out in missing.items():
        gpus[rack] = gpus[rack, [*(tray for tray in range(trays) if tray not in out), *out]]
    names = [f"gpu{rank}" for rank in np.argsort(gpus.ravel())]
    names += [f"switch{switch}" for switch in range(graph.switches)]
    rows = (f"{names[a]},{names[b]},{gbps}\n" * n for a, b, gbps, n in zip(*graph[2:], strict=True))
    return CableList("a,b,gbps\n" + "".join(rows))


def losses(campaign, design, missing_trays, stage="screen"):
    """For each pattern, the share by which it slows the workload that it slows most."""
    cluster = campaign.cluster.model_copy(update={"scattered_share": 0, "drained_share": 0})
    evaluator = Evaluator(campaign.model_copy(update={"cluster": cluster}))

    def steps_s(listed):
        scores = evaluator.score(evaluator.prepare(listed), stage).workloads.values()
        return np.array([score.packed_s for score in scores])

    graph, whole_s = evaluator.prepare(design).wiring.graph, steps_s(design)
    for missing in missing_trays:
        try:
            yield (steps_s(renumbered(graph, cluster, missing)) / whole_s).max() - 1
        except Unbuildable as error:
            if error.limit != "connectivity":
                raise
            yield np.inf


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("wirings", nargs="+")
    parser.add_argument("--stage", choices=["screen", "fine"], default="fine")
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    size = campaign.cluster.gpus_per_server
    named = patterns(campaign.cluster.gpus // size, size // campaign.cluster.gpus_per_host)
    for wiring in options.wirings:
        if Path(wiring).is_file():
            design = msgspec.json.decode(Path(wiring).read_bytes(), type=Genome)
        else:
            design = named_baseline(wiring, campaign).candidate.design
        print(wiring)
        found = losses(campaign, design, named.values(), options.stage)
        for name, loss in zip(named, found, strict=True):
            print(f"  {name}: {loss:+.1%}", flush=True)


if __name__ == "__main__":
    main()
