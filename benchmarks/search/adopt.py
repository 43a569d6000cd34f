"""Keep a campaign that ran on the service as one of the benchmark's runs.

fabricsearch results ID --stage screen | python -m benchmarks.search.adopt 16k --seed 101 --out DIR
"""

import argparse
import sys
from pathlib import Path

import msgspec

from benchmarks.search.record import Run
from benchmarks.search.suite import SUITE
from fabricsearch.search.front import point_of
from fabricsearch.simulate.digest import PROOF
from fabricsearch.simulate.result import Result


def main() -> None:
    """Read results as JSON lines, in position order, and save the run."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=SUITE)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--method", default="production")
    parser.add_argument("--out", type=Path, required=True)
    options = parser.parse_args()
    run = Run(options.campaign, options.method, options.seed, PROOF)
    results = map(msgspec.json.Decoder(Result).decode, sys.stdin.buffer)
    run.follow((r, 0) for r in results if r.stage == "screen" and point_of(r))
    run.save(options.out)
    print(f"{run.evaluations:,} evaluations, {len(run.front()):,} points on the front")


if __name__ == "__main__":
    main()
