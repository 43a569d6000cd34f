"""How each of NCCL's defaults moves a team's pick, and what it costs in time.

    python -m experiments.stock_nccl.picks search CAMPAIGN POOL --rules 1:best
    python -m experiments.stock_nccl.picks compare CAMPAIGN POOL --rules 1:best 2:best 1:position

A rule is `flows_per_pair:port_pairing`. `search` adds a short search's best wirings to a pool, and
a sample of the rest. `compare` screens that one pool under each rule in turn, so that no search's
luck is in the difference. For reductions in series, apply `in_series.patch` first.
"""

import argparse
import json
import random
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

import msgspec
from fabricsearch.report.point import points
from fabricsearch.report.ranking import Ranking

from benchmarks import evaluator as benchmark
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.proof import proof_digest
from fabricsearch.simulate.result import Result

GPU_PRICE, BEST, SAMPLE, MOST_S = 35_000, 40, 60, 0.3


def evaluator_of(path, rule):
    campaign, (flows, pairing) = load_campaign(path), rule.split(":")
    jobs = tuple(w.model_copy(update={"flows_per_pair": int(flows)}) for w in campaign.workloads)
    cluster = campaign.cluster.model_copy(update={"port_pairing": pairing, "gpu_price": GPU_PRICE})
    return Evaluator(campaign.model_copy(update={"workloads": jobs, "cluster": cluster}))


def search(options):
    evaluator, end = (
        evaluator_of(options.campaign, *options.rules),
        time.monotonic() + options.limit_s,
    )
    every = benchmark.search(evaluator, options.evaluations)
    tried = [*takewhile(lambda _: time.monotonic() < end, every)]
    found = [(result, one.cpu_s) for one, result in tried if one.outcome == "screen"]
    best = Ranking(evaluator.campaign, points(result for result, _ in found)).order[:BEST]
    quick = [result for result, cpu_s in found if cpu_s < MOST_S]
    kept = [point.result for point in best] + random.Random(0).sample(quick, SAMPLE)
    with options.pool.open("ab") as pool:
        pool.write(msgspec.json.Encoder().encode_lines(kept))
    print(json.dumps({"team": options.campaign.stem, "saved": len(found), "tried": len(tried)}))


def compare(options):
    pool = msgspec.json.Decoder(Result).decode_lines(options.pool.read_bytes())
    evaluators = {rule: evaluator_of(options.campaign, rule) for rule in options.rules}
    results, times_s = {rule: [] for rule in evaluators}, {rule: {} for rule in evaluators}
    designs = [*{result.key: result.design for result in pool}.items()]
    for key, design in [designs[0], *designs]:  # The first score also prepares the jobs.
        for rule in random.sample(options.rules, len(options.rules)):
            with suppress(Unbuildable):
                start_s, evaluator = time.process_time(), evaluators[rule]
                results[rule].append(evaluator.score(evaluator.prepare(design), "screen"))
                times_s[rule][key] = time.process_time() - start_s
    for rule, evaluator in evaluators.items():
        ranking = Ranking(evaluator.campaign, points(results[rule]))
        rows = {
            p.key: (p.cost, p.step_time_s, p.resilience, ranking.training_cost(p, GPU_PRICE))
            for p in ranking.order
        }
        row = {"team": options.campaign.stem, "rule": rule, "ranked": rows, "s": times_s[rule]}
        print(json.dumps(row))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["search", "compare"])
    parser.add_argument("campaign", type=Path)
    parser.add_argument("pool", type=Path)
    parser.add_argument("--rules", nargs="+", required=True)
    parser.add_argument("--evaluations", type=int, default=3000)
    parser.add_argument("--limit-s", type=float, default=60)
    options = parser.parse_args()
    proof_digest()
    {"search": search, "compare": compare}[options.action](options)


if __name__ == "__main__":
    main()
