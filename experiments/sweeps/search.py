# ruff: noqa
"""A whole divided search with real copies and real screens, and no service or re-checks.

python -m experiments.sweeps.search CAMPAIGN.yaml SEED OUT.pkl [BUDGET] ["sweep_share=0"]
"""

import gc, os, pickle, sys, time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from queue import Empty, SimpleQueue

from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import _score, _start
from fabricsearch.campaign.load import load_campaign
from fabricsearch.search import proposer
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.server.breeder import copies, copy
from fabricsearch.service.wire.protocol import Ask, Proposed

COPIES, IN_FLIGHT, BATCH = int(os.environ.get("COPIES", 16)), 3000, 8
held = {}


def answer(name, body):
    return held.setdefault(name, copy.Copy()).answer(body)


def scores(tasks):
    return list(map(_score, tasks))


def search(file, seed, budget=100_000, settings=""):
    """Each proposal's ending, origin, processor time, scores and design, and proposing's time."""
    campaign = load_campaign(Path(file))
    own = campaign.search.model_copy(update={"seed": seed})
    campaign = campaign.model_copy(update={"search": own})
    copy.TUNED = eval(f"proposer.TUNED._replace({settings})")
    proposer.Proposer.__init__.__defaults__ = copy.TUNED, 100_000
    tune_for_scoring(), _start(campaign, float("inf"))
    cores = len(os.sched_getaffinity(0))
    pool = ProcessPoolExecutor(cores, initializer=os.nice, initargs=(5,))
    seats = [ProcessPoolExecutor(1, initializer=gc.disable) for _ in range(COPIES + 1)]
    [each.submit(int).result() for each in (pool, *seats)]
    gc.disable()
    copies.MOST_COPIES, division = COPIES, copies.Division("c", "r")
    explorer, hosts, [own] = division.search(campaign, budget), division.hosts, division.proposers
    explorer.review, cluster, done = lambda: None, Cluster(None, 0), SimpleQueue()
    rows, flight, seat_of = [], 0, {}
    hosts.heard("w", Ask("c", 1, 1, 0, evaluators=1000, idle=900))
    own.divide(COPIES)
    while explorer.spent < budget - 200:
        try:
            while True:
                asked, future = done.get(timeout=0.01)
                if isinstance(asked, list):
                    flight -= len(asked)
                    for task, score in zip(asked, future.result()):
                        saved, best = cluster.end(explorer, task, score), score.best_case or score
                        kind = saved.stage if saved else score.limit or "duplicate"
                        point = best.cost, best.step_time_s, -best.resilience
                        rows.append((kind, "", score.cpu_s, point, task.design))
                else:
                    hosts.receive("w", Proposed("c", asked.copy, asked.order, future.result()))
                if done.empty():
                    break
        except Empty:
            pass
        own.begin_stint(), own.take_replies()
        while flight < IN_FLIGHT:
            if not (tasks := [task for _ in range(BATCH) if (task := explorer.ask(False))]):
                break
            flight += len(tasks)
            pool.submit(scores, tasks).add_done_callback(lambda f, t=tasks: done.put((t, f)))
        own.give_orders()
        for _, order in hosts.take_orders():
            seat = seats[seat_of.setdefault(order.copy, len(seat_of))]
            future = seat.submit(answer, order.copy, order.body)
            future.add_done_callback(lambda f, o=order: done.put((o, f)))
        hosts.now += 1e-3
        hosts.heard("w", Ask("c", 1, 1, 0, evaluators=1000, idle=900))
    for each in (pool, *seats):
        for process in list(each._processes.values()):
            process.kill()
    return [], rows, own.cpu_s


if __name__ == "__main__":
    file, seed, out, *rest = sys.argv[1:]
    found = search(file, int(seed), *map(int, rest[:1]), *rest[1:])
    pickle.dump(found, open(out, "wb"))
    os._exit(0)
