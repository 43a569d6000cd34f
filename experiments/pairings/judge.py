# ruff: noqa
"""Judge the runs of `search.py` against their pool, or list one's misses.

WORK=DIR python judge.py CAMPAIGN [LABEL.SEED FAMILIES]
"""

import pickle, glob, sys, os, numpy as np, moocore
from collections import Counter, defaultdict
from pathlib import Path
from fabricsearch.fabric.genome import *
from fabricsearch.search.match import *

S = Path(os.environ["WORK"])


def short(g):
    out = []
    for t in g.tiers:
        d = "".join(f"<{x.kind[0]}{x.size}/{x.stride} {x.links}x{x.gbps}>" for x in t.dimensions)
        if isinstance(t, Attached):
            out.append(
                f"A({t.copies}x{t.gbps} g{t.group} s{t.stride}"
                + (f" f{t.fold}" if t.fold > 1 else "")
                + ")"
                + d
            )
        else:
            out.append(
                f"U{t.parent}({t.uplinks}x{t.gbps} n{t.switches} p{t.planes}"
                + (f"/{t.plane_stride}" if t.plane_stride > 1 else "")
                + (f" pod{t.pod_size}" if t.pod_size else "")
                + ")"
                + d
            )
    out += [
        f"B{b.lower}-{b.upper}({b.uplinks}x{b.gbps} p{b.planes}/{b.plane_stride}/{b.upper_plane_stride} pod{b.pod_size})"
        for b in g.bundles
    ]
    return " ".join(out)


def struct(g):
    return " ".join(
        ("A" if isinstance(t, Attached) else f"U{t.parent}" + "p" * bool(t.pod_size))
        + "".join("<" + x.kind[0] + ">" for x in t.dimensions)
        for t in g.tiers
    ) + " B" * len(g.bundles)


def front(rows):
    rows = [r for r in rows if r[0] == "screen"]
    if not rows:
        return []
    k = moocore.is_nondominated(np.array([r[3] for r in rows]))
    return [r for r, x in zip(rows, k) if x]


def pts(rows):
    return np.array([r[3] for r in rows]).reshape(-1, 3)


def tol(p):
    return np.column_stack([np.log(p[:, :2]), p[:, 2]]) / np.array(MATCH)


def lead(own, p):
    o = tol(own)
    return np.array([(o - x).max(axis=1).min() for x in tol(p)])


def load(f):
    return pickle.load(open(f, "rb"))


def summary(f):
    c = Path(str(f) + ".s")
    if not c.exists() or c.stat().st_mtime < os.stat(f).st_mtime:
        rows, info = load(f)
        saved = np.cumsum([r[0] in ("screen", "bound") for r in rows])
        info["cpu"] = sum(r[2] for r in rows)
        info["unsaved"] = sum(r[2] for r in rows if r[0] not in ("screen", "bound"))
        info["n"] = saved[-1]
        pickle.dump(
            (
                [front(rows[: np.searchsorted(saved, saved[-1] * q) + 1]) for q in (0.3, 0.6, 1)],
                info,
            ),
            open(c, "wb"),
        )
    return load(c)


def pooled(name):
    return front([r for f in glob.glob(f"{S}/runs/{name}.*.pkl") for r in summary(f)[0][-1]])


if __name__ == "__main__":
    name = sys.argv[1]
    ref = pooled(name)
    R = pts(ref)
    near = near_fastest(R)
    if len(sys.argv) == 2:
        print(name, "ref", len(ref), "near", near.sum())
        for f in sorted(glob.glob(f"{S}/runs/{name}.*.pkl")):
            fs, info = summary(f)
            P = pts(fs[-1])
            m = matched(P, R)
            print(
                f"{Path(f).stem:26} n={info['n']:6}",
                *(f"{100 * matched(pts(x), R).mean():5.1f}" for x in fs),
                f"| near {100 * m[near].mean():5.1f} over {100 * overpay(P, R[near]).max():5.1f} half {100 * matched(P, R, MATCH.scaled(0.5)).mean():5.1f} | cpu {info['cpu']:.0f} unsaved {info['unsaved']:.0f} prop {info.get('propose', 0):.0f} swept {info.get('swept')}",
            )
    else:
        own = summary(f"{S}/runs/{name}.{sys.argv[2]}.pkl")[0][-1]
        P = pts(own)
        L = lead(P, R)
        g = defaultdict(list)
        for i in np.flatnonzero(~matched(P, R)):
            g[
                struct(ref[i][4]),
                tuple(
                    (t.gbps, t.copies, t.stride, t.fold)
                    for t in ref[i][4].tiers
                    if isinstance(t, Attached)
                ),
            ].append(i)
        for k, v in sorted(g.items(), key=lambda x: -len(x[1]))[: int(sys.argv[3])]:
            i = max(v, key=lambda i: L[i])
            j = (tol(P) - tol(R[i : i + 1])).max(axis=1).argmin()
            f = lambda p: f"{p[0] / 1e6:.2f} {p[1] / R[:, 1].min():.3f} {-p[2]:.3f}"
            print(
                f"{len(v):3} L{L[i]:.1f} {f(R[i])} {short(ref[i][4])}\n     own {f(P[j])} {short(own[j][4])}"
            )
