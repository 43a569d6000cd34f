# ruff: noqa
"""The share of the pooled front that each run of simulate.py matched, after so many results."""

import glob
import pickle
import sys

import numpy as np

from fabricsearch.search.front import non_dominated
from fabricsearch.search.match import MATCH, matched, near_fastest

name, *at = sys.argv[1:]
runs = {}
for f in sorted(glob.glob(f"out/runs/{name}.*.pkl")):
    try:
        a = np.load(f + ".npy")
    except OSError:
        log, st = pickle.load(open(f, "rb"))
        a = np.array([(k == "screen", c, s, -r, t, e) for k, c, s, r, t, e, *_ in log])
        np.save(f + ".npy", a)
    runs[f.split("/")[-1][len(name) + 1 : -4]] = a


def front(a):
    p = a[a[:, 0] > 0, 1:4]
    return p[non_dominated(p)]


ref = front(np.concatenate(list(runs.values())))
near = near_fastest(ref)
print(len(ref), near.sum())
for k, a in runs.items():
    cells = []
    for n in map(int, at):
        if len(a) >= n:
            m = matched(front(a[:n]), ref)
            q = matched(front(a[:n]), ref, MATCH.scaled(0.25)).mean()
            cells.append(
                f"{100 * m.mean():5.1f}/{100 * m[near].mean():5.1f} q{100 * q:4.1f} {a[n - 1, 5]:5.0f}cs"
            )
    print(f"{k:24}", " | ".join(cells), f" screens {a[:, 0].sum():.0f} t={a[-1, 4]:.1f}")
