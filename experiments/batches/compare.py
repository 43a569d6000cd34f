"""Who owns a campaign, where breeding runs, and what each kind of batching gains by itself.

    python -m experiments.batches.compare [--scale 0.2] [VARIANT ...]

Each variant of `sitecustomize.py` gets a cluster on this machine for each of three loads: ten equal
campaigns, one that takes all the workers, and the ten while the store's leader's node dies. At full
scale it needs about 50 cores. On several machines, set the same two variables by hand.
`rationing.patch` is one more loser, for `git apply`. The variants of where breeding runs need
release 0.5.0, the last in which workers bred.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent
VARIANTS = ("", "all_partitions", "two_partitions", "one_partition", "one_owner")
VARIANTS += ("breeder_alone", "assistant", "no_exchanges", "no_runs", "uncompressed")
VARIANTS += ("reads_by_the_log", "one_snapshot")

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=VARIANTS)
    parser.add_argument("--scale", default="1")
    options = parser.parse_args()
    for variant in options.variants:
        print(variant or "the product", flush=True)
        environment = {"VARIANTS": variant, "PYTHONPATH": f"{HERE}{os.pathsep}{HERE.parents[1]}"}
        rows = ["table", "ten", "one", "ten_with_a_death", "--scale", options.scale]
        command = [sys.executable, "-m", "benchmarks.service", *rows]
        subprocess.run(command, env=os.environ | environment, check=True)
