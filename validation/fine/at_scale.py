"""Hold the fine stage's short cuts against a replay of every flow, where the twin is too slow.

The reference has every resource, none pooled, and every message. With no window it is the twin to
nine digits, which a test checks. Here, flows that end within 1% of a step count as simultaneous.
"""

import argparse
import hashlib
import pickle
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice, product
from pathlib import Path

import msgspec
import numpy as np
from ruamel.yaml import YAML

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.reach import connectivity
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.simulate.fine.replay.classes import hot_flows
from fabricsearch.simulate.fine.replay.events import replay
from fabricsearch.simulate.fine.replay.hot_spots import HotSpotFinder
from validation.fine.cases import Case
from validation.fine.short_cuts import PLACEMENTS, errors_of, report, survives
from validation.screen.cases import has_routes

_ROOM = 1 << 27


def every_flow(case):
    loads, routed = case.routed.loads(case.seed), case.routed
    finder = HotSpotFinder(loads, routed.alike)
    spots = finder.find(np.ones(loads.resources), 0.0, False, _ROOM, _ROOM)
    used = np.isin(np.arange(len(loads.latency_s)), case.plan.transfer)
    return hot_flows(routed, spots, case.seed, used, _ROOM, sampled=False)


def every_flow_s(case, window=0.01):
    return replay(
        case.plan, every_flow(case), case.routed.transfers.sender_bytes, window, bunching=0.0
    ).step_s


def kept_s(case, title, folder):
    """`every_flow_s`, worked out once if there is a folder. Two builds may have one title."""
    if folder is None:
        return every_flow_s(case)
    named = pickle.dumps((case.campaign.model_dump_json(), title, case.graph))
    kept = folder / hashlib.sha256(named).hexdigest()[:24]
    if not kept.exists():
        folder.mkdir(parents=True, exist_ok=True)
        kept.write_text(f"{every_flow_s(case)} {title}\n")
    return float(kept.read_text().split()[0])


def cut_down(options):
    """One workload of the campaign, with the sizes given."""
    document = YAML(typ="safe").load(options.campaign)
    whole = parse_campaign(msgspec.json.encode(document)).workloads[options.workload]
    workload = document["workloads"][options.workload]
    gpus = options.gpus or document["cluster"]["gpus"]
    workload["global_batch"] = (
        whole.global_batch
        * (options.micro_batches or whole.micro_batches)
        * gpus
        // (whole.micro_batches * document["cluster"]["gpus"])
    )
    if options.layers:
        workload["model"] |= {"layers": options.layers}
        workload["model"].pop("moe_layers", None)
    if options.ep:
        workload["parallel"]["ep"] = options.ep
    document["cluster"] |= {"gpus": gpus, "nic_failover": options.nic_failover}
    document["workloads"] = [workload]
    return parse_campaign(msgspec.json.encode(document))


def wirings(campaign):
    """Textbook builds of every kind, oversubscribed ones too, in a fixed random order."""
    builds = list(textbook_builds(campaign))
    random.Random(0).shuffle(builds)
    for build in builds:
        try:
            graph = assemble(build.genome, campaign).wiring.graph
        except Unbuildable:
            continue
        if has_routes(campaign, graph, connectivity(graph, campaign).forwarding):
            yield build.name, graph


def check(campaign, folder, choice):
    (name, graph), (placement, shuffle, failed) = choice
    if not survives(graph, campaign, failed):
        return None
    case = Case(campaign, graph, shuffle, failed)
    title = f"{name}, {placement}"
    timing, exact_s = case.timing(), kept_s(case, title, folder)
    step, exposed = errors_of(timing.replayed_s, exact_s, case)
    paced = errors_of(timing.paced_s, exact_s, case)[0]
    title += ", not replayed" * (not timing.work)
    print(f"{title}: step {step:+.2%}, exposed {exposed:+.2%}; paced {paced:+.2%}", flush=True)
    return title, step, exposed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--workload", type=int, default=0, help="its place in the file")
    for size in ("--gpus", "--layers", "--micro-batches", "--ep"):
        parser.add_argument(size, type=int)
    parser.add_argument("--wirings", type=int, nargs=2, default=(0, 8), metavar=("FROM", "TO"))
    parser.add_argument(
        "--nic-failover",
        choices=["port", "server"],
        default="server",
        help="under `port`, few wirings can be run with a leaf down",
    )
    parser.add_argument(
        "--folder", type=Path, help="keeps the references; empty it when the model changes"
    )
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    campaign = cut_down(options)
    cases = product(islice(wirings(campaign), *options.wirings), PLACEMENTS)
    with ProcessPoolExecutor(options.workers) as pool:
        results = pool.map(partial(check, campaign, options.folder), cases)
        report([result for result in results if result])


if __name__ == "__main__":
    main()
