# ruff: noqa
"""A whole undivided search by screens, which records each proposal's origin.

WORK=DIR python search.py CAMPAIGN SEED LABEL BUDGET CORES ["replays=20"]

It reads DIR/c/CAMPAIGN.yaml, and writes to DIR/runs.
"""

import gc, os, pickle, sys, time
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import _score, _start
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search import proposer
from fabricsearch.search.explorer import Explorer
from fabricsearch.service.pool.heap import tune_for_scoring

S = Path(os.environ["WORK"])


def scores(tasks):
    return list(map(_score, tasks))


def reach(own, rows):
    from judge import front
    from fabricsearch.search.niches import niche_of

    N = {niche_of(r[4]) for r in front(rows)}
    return f"{own._sweep._swept.shape[1]}:{sum(own._sweep._turns[n] > 0 for n in N)}/{len(N)}"


def main(name, seed, label, budget, cores, settings=""):
    seed, budget, cores = int(seed), int(budget), int(cores)
    campaign = load_campaign(S / "c" / f"{name}.yaml")
    tune_for_scoring()
    _start(campaign, float("inf"))
    pool = ProcessPoolExecutor(cores)
    pool.submit(int).result()
    gc.disable()
    t0 = time.time()
    c0 = time.process_time()
    own = proposer.Proposer(
        Space(campaign), seed, eval(f"proposer.TUNED._replace({settings})"), budget
    )
    ex = Explorer(campaign, budget, proposer=own)
    ex.review = lambda: None
    cluster, done, rows, flight = Cluster(None, 0), SimpleQueue(), [], 0
    most = min(1000, budget // 50)
    while ex.spent < budget - 50:
        while flight < most and (tasks := [t for _ in range(16) if (t := ex.ask(False))]):
            flight += len(tasks)
            pool.submit(scores, tasks).add_done_callback(lambda f, t=tasks: done.put((t, f)))
        if not flight:
            break
        asked, future = done.get()
        flight -= len(asked)
        for task, score in zip(asked, future.result()):
            origin = own._out.get(task.design, "textbook")
            saved, best = cluster.end(ex, task, score), score.best_case or score
            kind = saved.stage if saved else score.limit or "duplicate"
            rows.append(
                (
                    kind,
                    origin,
                    score.cpu_s,
                    (best.cost, best.step_time_s, -best.resilience),
                    task.design,
                )
            )
    info = dict(propose=time.process_time() - c0, wall=time.time() - t0, swept=reach(own, rows))
    pickle.dump((rows, info), open(S / "runs" / f"{name}.{label}.{seed}.pkl", "wb"))
    print(name, label, seed, len(rows), round(sum(r[2] for r in rows)), info, flush=True)
    for p in list(pool._processes.values()):
        p.kill()
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
