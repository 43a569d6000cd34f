"""Time re-checks on one core each, on frozen wirings, so that two commits meet the same ones.

python -m benchmarks.fine --processes 4                            # all ten teams, and 16k.yaml
python -m benchmarks.fine benchmarks/teams/05-tenants.yaml --skip 20 --most 5 --stage final
python -m benchmarks.fine examples/16k.yaml --textbook --scale 8   # 131,072 GPUs

A campaign's wirings were drawn at random from the fronts of real searches, which is what a
campaign re-checks. `benchmarks.search.judge --keep` draws them again. The digest
covers every bit of every result. Run it twice for the memory figure: compiling kernels takes more.
The critical path is the time left if every divisible round took only as long as its longest piece.
"""

import argparse
import gzip
import hashlib
import random
import resource
import statistics
import time
from functools import partial
from multiprocessing import Pool
from pathlib import Path

import msgspec
from ruamel.yaml import YAML

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import PIECE_S, as_divisible, in_turn
from fabricsearch.simulate.proof import proof_digest
from fabricsearch.simulate.screened import Screened

HERE = Path(__file__).parent
CAMPAIGNS = [*sorted(HERE.glob("teams/*.yaml")), HERE.parent / "examples" / "16k.yaml"]


def scaled_campaign(path, scale):
    """The campaign with `scale` times the GPUs and the batches."""
    document = YAML(typ="safe").load(path)
    document["cluster"]["gpus"] *= scale
    for workload in document["workloads"]:
        workload["global_batch"] *= scale
    return parse_campaign(msgspec.json.encode(document))


def file_of(path):
    return HERE / "fronts" / f"{path.stem}.jsonl.gz"


def frozen_designs(path):
    return msgspec.json.Decoder(Design).decode_lines(gzip.decompress(file_of(path).read_bytes()))


def textbook_designs(campaign):
    designs = list(dict.fromkeys(build.genome for build in textbook_builds(campaign)))
    random.Random(0).shuffle(designs)
    return designs


class CriticalPath:
    """A `Spread` that counts the time which any number of cores would save."""

    def __init__(self):
        self.saved_s = 0.0

    def __call__(self, work, parts, each_s=0, /, *given):
        if not as_divisible(work) or not each_s:
            yield from in_turn(work, parts, each_s, *given)
            return
        size, longest_s = max(1, int(PIECE_S / each_s)), 0.0
        for first in range(0, len(parts), size):
            start_s = time.process_time()
            outcomes = list(in_turn(work, parts[first : first + size], each_s, *given))
            piece_s = time.process_time() - start_s
            self.saved_s += min(piece_s, longest_s)
            longest_s = max(piece_s, longest_s)
            yield from outcomes


def saved_screen(evaluator, design):
    """What a search hands a fine score, which is not timed."""
    return Screened.of(evaluator.score(evaluator.prepare(design), "screen"))


def recheck(options, path):
    """A line of the table, and the campaign's CPU time and digest."""
    campaign = scaled_campaign(path, options.scale)
    designs = textbook_designs(campaign) if options.textbook else frozen_designs(path)
    spread, digest, times_s, paths_s = CriticalPath(), hashlib.sha256(), [], []
    evaluator = Evaluator(campaign, spread)
    for design in designs[options.skip :]:
        try:
            screened = saved_screen(evaluator, design) if options.stage == "fine" else None
            start_s, spread.saved_s = time.process_time(), 0.0
            result = evaluator.score(evaluator.prepare(design), options.stage, screened=screened)
        except Unbuildable:
            continue
        times_s.append(time.process_time() - start_s)
        paths_s.append(times_s[-1] - spread.saved_s)
        digest.update(msgspec.json.encode(result))
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
        if options.each:
            so_far = f"{peak_mb} MB and {digest.hexdigest()[:8]} so far"
            print(f"{path.stem} {result.key[:8]}: {times_s[-1]:.2f} s, {so_far}", flush=True)
        if len(times_s) == options.most:
            break
    line = (
        f"{path.stem}: {len(times_s)} wirings, mean {statistics.fmean(times_s):.2f} s, "
        f"longest {max(times_s):.2f} s, critical path {max(paths_s):.2f} s, "
        f"peak {peak_mb} MB, digest {digest.hexdigest()[:8]}"
    )
    return line, sum(times_s), digest.digest()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("campaigns", type=Path, nargs="*", default=CAMPAIGNS)
    parser.add_argument("--stage", choices=["fine", "final"], default="fine")
    parser.add_argument("--most", type=int, default=10, help="wirings of each campaign")
    parser.add_argument("--skip", type=int, default=0, help="wirings to pass over first")
    parser.add_argument("--textbook", action="store_true", help="its textbook builds instead")
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--each", action="store_true", help="print a line for each wiring")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    proof_digest()
    with Pool(options.processes, maxtasksperchild=1) as pool:
        rows = pool.map(partial(recheck, options), options.campaigns, 1)
    lines, times_s, digests = zip(*rows, strict=True)
    digest = hashlib.sha256(b"".join(digests)).hexdigest()[:8]
    print(*lines, f"in all: {sum(times_s):.1f} s, digest {digest}", sep="\n")


if __name__ == "__main__":
    main()
