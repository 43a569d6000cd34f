# ruff: noqa
"""How much would each of the ways in `ways.py` add to a run's front?

WORK=DIR FIRST=42000 python probe.py CAMPAIGN.LABEL.SEED CHOSEN CANDIDATES CORES one two graft
"""

import sys, time, gc
from judge import *
from search import *
from search import _start, _score
from random import Random
from fabricsearch.search.task import Task
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.preselection import *
from fabricsearch.search.surrogate import Example, Ending
from fabricsearch.search.tuning import TUNED
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.moves import Moves
from fabricsearch.search.mating import *
from fabricsearch.search.edits import *
from fabricsearch.search.niches import *
from fabricsearch.search.islands import *
from fabricsearch.search.transplants import Transplants
from msgspec.structs import replace
from benchmarks.search.blind import Blind

run, K, N, cores = sys.argv[1], *map(int, sys.argv[2:5])
name = run.split(".")[0]
c = load_campaign(S / "c" / f"{name}.yaml")
tune_for_scoring()
_start(c, 1e9)
P = ProcessPoolExecutor(cores)
P.submit(int).result()
gc.disable()
space = Space(c)
rows, _ = load(f"{S}/runs/{run}.pkl")
rows = [r for r in rows if isinstance(r[4], Genome)][: int(os.environ.get("FIRST", 10**9))]
seen = {r[4] for r in rows}
F = front(rows)
FP = pts(F)
rv = rivals_of(FP)
rnd = Random(1)
dice = Dice(rnd)


def example(r):
    if r[0] == "screen":
        return Example(r[4], Ending.SCREEN, r[3], r[2])
    if r[0] == "bound":
        return Example._of_bound(r[4], r[3], 2)._replace(work_s=r[2])
    return Example(
        r[4], Ending.GIVEN_UP if r[0] in ("effort", "beaten") else Ending.REFUSED, work_s=r[2]
    )


def trained(replays=20):
    base = Preselection(space, TUNED, 1)
    for i in range(0, len(rows), 1024):
        for r in rows[i : i + 1024]:
            base.surrogate.tell(example(r))
        base.surrogate.train(1024 * replays)
    base.surrogate.train = lambda n: None
    return base


arch = Archive(TUNED, dice)
finds = [f for r in rows if r[0] == "screen" and (f := arch.add(r[4], r[3]))]
alive = [(arch.gap(f.parent.point), f.parent) for f in finds if f.parent.alive]
mem = [p for g, p in alive if g <= 0.2]
behind = [p for g, p in alive if 0.5 < g < 2.5]
print(len(F), "front", len(mem), "members", len(behind), "behind", flush=True)
exec(open(Path(__file__).with_name("ways.py")).read())
cf = (
    S
    / "runs"
    / f"{name}.probe-{run.split('.', 1)[1].replace('.', '-')}{os.environ.get('FIRST', '')}.0.pkl"
)
cache = {r[4]: r for r in (load(cf)[0] if cf.exists() else [])}


def score(gs):
    new = [g for g in gs if g not in cache]
    for g, s in zip(
        new, P.map(_score, [Task("screen", g, rivals=rv, allowance_s=1) for g in new], chunksize=4)
    ):
        cache[g] = (
            s.limit or ("bound" if s.is_bound else "screen"),
            "probe",
            s.cpu_s,
            (s.cost, s.step_time_s, -s.resilience),
            g,
        )
    pickle.dump((list(cache.values()), {}), open(cf, "wb"))
    return [cache[g] for g in gs]


bases = {}
for spec in sys.argv[5:]:
    gen, *opt = spec.split(":")
    o = dict(x.split("=") for x in opt)
    rep = int(o.pop("rep", 20))
    n = int(o.pop("n", N))
    show = int(o.pop("show", 3))
    if rep not in bases:
        bases[rep] = trained(rep)
    rnd.seed(5)
    pool = Preselection(space, TUNED.in_sweeps()._replace(**{k: float(v) for k, v in o.items()}), 2)
    pool.surrogate = bases[rep].surrogate
    t = time.process_time()
    for _ in range(20 * n):
        for wish, m, src in globals()["g_" + gen]():
            if (
                wish
                and wish not in seen
                and (g := space.snap(wish))
                and g not in seen
                and is_lean(space, g, m.genome)
            ):
                pool.add(Candidate(g, "x", src, mother=m))
        if len(pool._candidates) >= n:
            break
    t = time.process_time() - t
    pool._describe(pool._candidates)
    ch = [pool._candidates[i] for i in np.argsort(-pool._promise())[:K]]
    rs = score([x.genome for x in ch])
    sc = [(r, x) for r, x in zip(rs, ch) if r[0] == "screen"]
    L = lead(FP, pts([r for r, _ in sc])) if sc else np.zeros(0)
    print(
        f"{spec:28} cands {len(pool._candidates)} {t:.0f}s cpu {sum(r[2] for r in rs):.0f} >.25 {(L > 0.25).sum()} >.5 {(L > 0.5).sum()} >1 {(L > 1).sum()} niches {len({niche_of(sc[i][0][4]) for i in np.flatnonzero(L > 0.5)})}",
        flush=True,
    )
    for i in np.argsort(-L)[:show]:
        if L[i] > 0.8:
            print(
                f"     {L[i]:.1f} {sc[i][1].source} {short(sc[i][0][4])}\n          <- {short(sc[i][1].mother.genome)}"
            )
for p in list(P._processes.values()):
    p.kill()
os._exit(0)
