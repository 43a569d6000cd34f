# ruff: noqa
"""A divided search with real copies and real scores, in one process on a simulated clock.

    mkdir -p out/runs && python simulate.py 4k-experts SEED 40000 LABEL --copies 40
    python judge.py 4k-experts 10000 20000

`--exec` runs a variant first, such as that of sharing.py.
"""

import argparse
import heapq
import json
import pickle
import sqlite3
import time
from collections import Counter
from itertools import count
from pathlib import Path

import msgspec
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search import proposer as P
from fabricsearch.search import tuning as T
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.server.breeder import copies as D
from fabricsearch.service.server.breeder import copy as C
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.service.wire.protocol import Ask, Proposed
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Result

p = argparse.ArgumentParser()
for n, k in ("name", str), ("seed", int), ("budget", int), ("label", str):
    p.add_argument(n, type=k)
p.add_argument("--copies", type=int, default=0)
p.add_argument("--flight", type=int, default=3000)
p.add_argument("--trip", type=float, default=0.25)
p.add_argument("--hop", type=float, default=0.02)
p.add_argument("--first", type=int, default=10**9)
p.add_argument("--tuning", type=json.loads, default={})
p.add_argument("--exec", default="")
p.add_argument("--nocache", action="store_true")
p.add_argument("--profile", action="store_true")
o = p.parse_args()
S = Path("out")
c = load_campaign(next(Path("benchmarks").rglob(o.name + "*.yaml")))
c = c.model_copy(update={"search": c.search.model_copy(update={"seed": o.seed})})
P.Proposer.__init__.__defaults__ = T.TUNED._replace(**o.tuning), 100_000
P._LEAST_SUPPLY = 1
D.MOST_COPIES = o.copies
origin, _s = {}, P.Proposer._sent


def _sent(self, p, how):
    origin.setdefault(p.genome, how)
    stats["sent"] += 1
    return _s(self, p, how)


P.Proposer._sent = _sent


def _cand(self, _c=P.Proposer._candidates):
    for g, how in _c(self):
        yield g, "unranked " + how


P.Proposer._candidates = _cand
exec(o.exec)
tune_for_scoring()
keep_survivors()
ev = Evaluator(c)
db = sqlite3.connect(S / f"{o.name}.sqlite", timeout=600)
db.executescript(
    "PRAGMA journal_mode=WAL; PRAGMA synchronous=OFF; CREATE TABLE IF NOT EXISTS s (g PRIMARY KEY, v) WITHOUT ROWID"
)
unwritten, fronts, stats = [], {}, Counter()


def beaten(terms, pt):
    if not terms:
        return False
    if (f := fronts.get(terms.front)) is None:
        fronts.clear()
        f = fronts[terms.front] = np.frombuffer(terms.front).reshape(-1, 3).T.copy()
    return bool(((f[0] <= pt[0]) & (f[1] <= pt[1]) & (f[2] >= pt[2])).any())


def score(task):
    g, terms = msgspec.msgpack.encode(task.design), task.terms
    if not o.nocache and (row := db.execute("SELECT v FROM s WHERE g=?", [g]).fetchone()):
        v = pickle.loads(row[0])
        kind, cpu, a, b, w = v
        if kind == "screen":
            return ("bound", *v[1:]) if beaten(terms, b) and hash(a) % 8 else v
        if (
            (kind == "bound" and beaten(terms, b))
            or kind not in ("bound", "effort", "beaten")
            or (kind == "beaten" and terms)
        ):
            return v
        if (
            kind == "effort"
            and terms is not None
            and (terms.most_s or 1e9) < b.work_s
            and not beaten(terms, (b.cost, b.step_time_s, b.resilience))
        ):
            return v
    t = time.process_time()
    stats["miss"] += 1
    try:
        cand = ev.prepare(task.design)
        if cand.wiring.key in keys and not task.key:
            return "duplicate", time.process_time() - t, cand.wiring.key, None, None
        r = ev.score(cand, "screen", terms)
        v = (
            r.stage if r.outcome == "scored" else "routes",
            time.process_time() - t,
            r.key if r.outcome == "scored" else 0,
            (r.cost, r.step_time_s, r.resilience),
            r.work_s,
        )
    except Unbuildable as e:
        v = e.limit, time.process_time() - t, e.excess, getattr(e, "best_case", None), None
    v = v[0], min(v[1], 3.0), *v[2:]
    unwritten.append((g, pickle.dumps(v)))
    if len(unwritten) > 100:
        with db:
            db.executemany("INSERT OR REPLACE INTO s VALUES (?,?)", unwritten)
        unwritten.clear()
    return v


div = D.Division("c", "r")
search = div.search(c, o.budget)
hosts = div.hosts
[pr] = div.proposers
search._rechecks.review = lambda *_: None
search._rechecks._own = None
events, order, now, keys, log, flight, copies, free = [], count(), 0.0, set(), [], 0, {}, Counter()
import cProfile

prof = cProfile.Profile()


def timed(name, f, *a):
    t = time.process_time()
    if o.profile and name != "breeder":
        prof.enable()
    r = f(*a)
    prof.disable()
    t = time.process_time() - t
    stats[name] += t
    return r, t


def heard():
    hosts.heard("w", Ask("c", 1, 1, 0, evaluators=1000, idle=900))


if o.copies:
    heard()
    pr.divide(min(16, o.copies))
else:
    pr._watched_at = 1e99


def end(task, v):
    kind, cpu, a, b, w = v
    stats["eval_s"] += cpu
    stats["n_" + kind] += 1
    if hasattr(search, "took"):
        search.took(task, cpu)
    if kind in ("screen", "bound", "duplicate"):
        if a in keys and not task.key:
            search.duplicate(task, a)
            stats["dups"] += 1
        else:
            search.tell(
                Result(
                    key=a,
                    stage=kind,
                    simulator="",
                    cost=b[0],
                    step_time_s=b[1],
                    resilience=b[2],
                    work_s=w,
                    design=task.design,
                    source=task.source,
                    known_as=task.known_as,
                    after_bound=a in keys,
                )
            )
            keys.add(a)
            log.append(
                (
                    kind,
                    *b,
                    now,
                    stats["eval_s"],
                    task.design,
                    cpu,
                    origin.get(task.design, "textbook"),
                )
            )
    else:
        search.unbuildable(task, kind, a, "", b)


def ahead(name, until):
    while free[name] < until:
        did, t = timed("ahead", copies[name].propose_ahead)
        free[name] += t
        if not did:
            break


began = time.time()
while search.spent < min(o.budget, o.first):
    now += 0.02
    hosts.now = now
    if o.copies:
        heard()
    while events and events[0][0] <= now:
        _, _, kind, a = heapq.heappop(events)
        if kind:
            hosts.receive("w", a)
        else:
            flight -= 1
            timed("breeder", end, *a)
    pr.begin_stint()
    timed("breeder", pr.take_replies)
    busy = 0
    while flight < o.flight and (busy < 0.02 or not o.copies) and search.spent < o.budget:
        task, t = timed("ask", search.ask, False)
        busy += t
        if not task:
            break
        v = score(task)
        flight += 1
        heapq.heappush(events, (now + o.trip + v[1], next(order), 0, (task, v)))
    timed("breeder", pr.give_orders)
    for _, each in hosts.take_orders():
        stats["bytes_out"] += len(each.body)
        stats["orders"] += 1
        if each.copy in copies:
            ahead(each.copy, now + o.hop)
        else:
            copies[each.copy] = C.Copy()
        body, t = timed(
            "copies" if each.order > 1 else "starts", copies[each.copy].answer, each.body
        )
        stats["bytes_in"] += len(body)
        free[each.copy] = max(free[each.copy], now + o.hop) + t
        heapq.heappush(
            events,
            (free[each.copy] + o.hop, next(order), 1, Proposed("c", each.copy, each.order, body)),
        )
    if now > 2000:
        break
pickle.dump((log, dict(stats)), open(S / "runs" / f"{o.name}.{o.label}.{o.seed}.pkl", "wb"))
print(
    o.name,
    o.label,
    o.seed,
    f"copies {len(pr._shares)} wall {time.time() - began:.0f} virtual {now:.1f}",
    [round(log[len(log) * i // 10][4], 1) for i in range(1, 10)],
    {k: round(v, 1) for k, v in stats.items()},
)
if o.profile:
    prof.dump_stats(S / f"{o.label}.prof")
