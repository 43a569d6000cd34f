# ruff: noqa
"""Go on from the first results of an archive in out/, with another fear of work or supply.

mkdir -p price && python price.py TEAM LABEL FIRST MORE FEAR SUPPLY
"""

import glob
import os
import pickle
import sys
import time
from collections import deque

from benchmarks.proposing import read
from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import _score, _start
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.tried import Tried
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.system.garbage import keep_survivors

team, label, first, more, fear, supply = sys.argv[1:3] + list(map(float, sys.argv[3:]))
text, log = read(glob.glob(f"out/{team}*.zip")[0])
log = log[: int(first)]
c = Campaign.model_validate_json(text)
tune_for_scoring()
keep_survivors()
_start(c, float("inf"))
t = TUNED._replace(
    oversupply=round(TUNED.oversupply * supply), island_supply=round(TUNED.island_supply * supply)
)
p = Proposer(Space(c), int(os.environ.get("SEED", 5)), t, 100_000)
p.go_on_from(Tried())
if fear:
    for pool in p._pool, p._island_pool:
        pool._tuning = pool._tuning._replace(work_fear=fear)
x = Explorer(c, 100_000, proposer=p)
x._waiting.clear()
x._rechecks.plan_apart()
cl = Cluster(None, 1)
for n, r in enumerate(log):
    x.tell(r)
    cl._saved.add(r.key)
    if n % 1000 == 999:
        p._file_arrivals()
        p._pool.surrogate.train(16000)
tasks, out, work, ask = deque(), [], 0, 0
while len(out) < more:
    t0 = time.process_time()
    while len(tasks) < 500 and (task := x.ask(False)):
        tasks.append(task)
    ask += time.process_time() - t0
    task = tasks.popleft()
    t0 = time.process_time()
    s = _score(task)
    work += time.process_time() - t0
    if r := cl.end(x, task, s):
        out.append((r.stage == "screen", r.cost, r.step_time_s, -r.resilience, ask, work))
        if not len(out) % 500:
            pickle.dump(out, open(f"price/{team}.{label}.pkl", "wb"))
