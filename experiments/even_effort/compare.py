"""Print each run's matched share of the pooled screen front, by band of step time."""

import sys
from pathlib import Path

import numpy as np

from benchmarks.search.record import load_runs, reference_front
from fabricsearch.search.match import matched

print("method seed | all near 1.1-2 2+ | all, near at half | core-s")
for name, runs in load_runs(Path(sys.argv[1])).items():
    reference = reference_front(runs)
    bands = np.searchsorted([1.1, 2], reference[:, 1] / reference[:, 1].min())
    print(name, np.bincount(bands))
    for run in runs:
        whole, half = matched(run.front(), reference), matched(run.front(50_000), reference)
        parts = whole, *(whole[bands == band] for band in range(3)), half, half[bands == 0]
        shares = (f"{100 * part.mean():.1f}" for part in parts)
        print(run.method, run.seed, *shares, round(run.cpu_s + sum(run.refused_s.values())))
