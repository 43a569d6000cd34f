"""Time building, keying, placing and pricing the wirings that a real search proposed.

fabricsearch run examples/16k.yaml --out DIR
python -m benchmarks.fabric examples/16k.yaml DIR/results.jsonl [--sample 1000]

Without a results file it takes the campaign's textbook builds. All times are CPU times.
"""

import argparse
import json
import random
import time
from collections.abc import Callable, Iterable
from itertools import cycle, islice
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import zstandard

from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.paths import path_lengths
from fabricsearch.fabric.placing import place
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.reach import connectivity
from fabricsearch.fabric.tender import best_deal
from fabricsearch.fabric.trunks import trunks_of
from fabricsearch.kernels.loops import compile_loops
from fabricsearch.simulate.result import Result

T = TypeVar("T")
RESULTS_A_BATCH = 128


def sample_designs(campaign: Campaign, results: Path | None, count: int) -> list[Design]:
    """Screened designs, drawn evenly from a whole run."""
    if results is None:
        designs = [baseline.candidate.design for baseline in baselines(campaign)]
    else:
        saved = msgspec.json.Decoder(Result).decode_lines(results.read_bytes())
        designs = [r.design for r in saved if r.stage == "screen" and r.outcome == "scored"]
    return random.Random(1).sample(designs, min(count, len(designs)))


def time_each(function: Callable[[T], object], inputs: Iterable[T]) -> dict[str, float]:
    """Milliseconds for each input, after one call to warm up."""
    times_ms = []
    for each in inputs:
        if not times_ms:
            function(each)
        start = time.process_time()
        function(each)
        times_ms.append((time.process_time() - start) * 1000)
    figures = np.mean(times_ms), *np.percentile(times_ms, [50, 99, 100])
    return dict(zip(("mean", "median", "p99", "max"), np.round(figures, 2).tolist(), strict=True))


def measure(campaign: Campaign, designs: list[Design], paths: int) -> dict[str, object]:
    def wirings(count: int):
        return (assemble(design, campaign, catalogue).wiring for design in designs[:count])

    def placed(wiring: Wiring):
        compact, floor = wiring.compact, catalogue.floor
        plan = place(trunks_of(compact, floor.gpus_per_rack, catalogue.speeds), compact.tier, floor)
        return Wanted(compact, plan, *tally_ports(compact, catalogue)), catalogue, campaign, bool

    compile_loops()
    catalogue = Catalogue(campaign)
    bills = [assemble(design, campaign, catalogue).bill for design in designs]
    needs = [bill.needs for bill in bills]
    batches = (needs[at : at + RESULTS_A_BATCH] for at in range(0, len(needs), RESULTS_A_BATCH))
    packed_bytes = sum(len(zstandard.compress(b"".join(batch))) for batch in batches)
    repricer, start = Repricer(campaign, campaign), time.process_time()
    for each in islice(cycle(bills), 100_000):
        repricer.price(each.needs, each.may_cost_more)
    reprice_s = time.process_time() - start
    server_gpus = campaign.cluster.gpus_per_server
    return {
        "wirings": len(designs),
        "assemble_ms": time_each(lambda design: assemble(design, campaign, catalogue), designs),
        "price_ms": time_each(lambda each: best_deal(*each), map(placed, wirings(len(designs)))),
        "digest_ms": time_each(lambda w: Wiring(w.compact).key, wirings(len(designs))),
        "cut_off_ms": time_each(lambda w: connectivity(w.compact, campaign), wirings(len(designs))),
        "path_lengths_ms": time_each(lambda w: path_lengths(w.graph, server_gpus), wirings(paths)),
        "needs_bytes": round(sum(map(len, needs)) / len(needs)),
        "needs_compressed_bytes": round(packed_bytes / len(needs)),
        "reprice_100k_s": round(reprice_s, 2),
    }


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("results", type=Path, nargs="?")
    parser.add_argument("--sample", type=int, default=1000)
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments(__doc__)
    question = load_campaign(arguments.campaign)
    sample = sample_designs(question, arguments.results, arguments.sample)
    print(json.dumps(measure(question, sample, paths=max(1, len(sample) // 20)), indent=2))
