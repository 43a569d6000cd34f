"""Time the fine stage on one core, with all its seeds and failures.

python -m benchmarks.fine examples/16k.yaml                  # its textbook designs
python -m benchmarks.fine examples/16k.yaml --run FOLDER     # what a run re-checked
python -m benchmarks.fine examples/16k.yaml --scale 8        # 131,072 GPUs

Run it twice for the memory figure: a process that compiles the kernels is larger.
"""

import argparse
import random
import resource
import statistics
import time
from pathlib import Path

import msgspec
from ruamel.yaml import YAML

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.proof import prove
from validation.fine.cases import rechecked


def scaled_campaign(path, scale):
    """The campaign with `scale` times the GPUs and the batches."""
    document = YAML(typ="safe").load(path)
    document["cluster"]["gpus"] *= scale
    for workload in document["workloads"]:
        workload["global_batch"] *= scale
    return parse_campaign(msgspec.json.encode(document))


def designs(campaign, run):
    if not run:
        return list(dict.fromkeys(build.genome for build in textbook_builds(campaign)))
    return [result.design for result in rechecked(run)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--run", type=Path)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--most", type=int, default=30, help="wirings to draw")
    options = parser.parse_args()
    campaign = scaled_campaign(options.campaign, options.scale)
    evaluator, waiting = Evaluator(campaign), designs(campaign, options.run)
    random.Random(0).shuffle(waiting)
    prove()
    times_s, errors = [], []
    while waiting and len(times_s) < options.most:
        try:
            candidate = evaluator.prepare(waiting.pop())
        except Unbuildable:
            continue
        start_s = time.process_time()
        result = evaluator.score(candidate, "fine")
        times_s.append(time.process_time() - start_s)
        errors.append(result.step_time_error_s / result.step_time_s)
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
        print(f"{result.switches} switches: {times_s[-1]:.2f} s, {peak_mb} MB so far", flush=True)
    print(
        f"{len(times_s)} wirings: mean {statistics.fmean(times_s):.2f} s, "
        f"median {statistics.median(times_s):.2f} s, most {max(times_s):.2f} s, peak {peak_mb} MB, "
        f"largest error {max(errors):.2%}"
    )


if __name__ == "__main__":
    main()
