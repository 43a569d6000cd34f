# ruff: noqa
"""Go on from the first results of a real search, and keep how each proposal ended.

python go_on.py ARCHIVE.zip OUT.pkl FIRST MORE CORES ["t = t._replace(oversupply=3)"]
"""

import os, pickle, sys, time
from benchmarks.proposing import read
from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search import proposer as P
from fabricsearch.search.tried import Tried
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.system.garbage import keep_survivors

team, label, first, more, cores = sys.argv[1:3] + list(map(int, sys.argv[3:6]))
t = TUNED
exec(sys.argv[6] if len(sys.argv) > 6 else "")
text, log = read(team)
log = log[:first]
c = Campaign.model_validate_json(text)
tune_for_scoring()
keep_survivors()
sc = Scorer(c, cores)
sc._pool.submit(int).result()
p = P.Proposer(Space(c), int(os.environ.get("SEED", 5)), t, 100_000)
if first:
    p.go_on_from(Tried())
x = Explorer(c, 100_000, proposer=p)
if first:
    x._waiting.clear()
x.review = lambda: None
rows = []
origin = {}
src = {}
import fabricsearch.search.preselection as Q

_t = Q.Preselection.take


def take(s):
    k = _t(s)
    if k:
        src[k.genome] = k.source
    return k


Q.Preselection.take = take


class C(Cluster):
    def end(s, e, task, score):
        o = p._out.get(task.design, "textbook")
        r = super().end(e, task, score)
        kind = r.stage if r else score.limit or "duplicate"
        if score.best_case and score.best_case.is_near_tie:
            kind = "tie"
        b = score.best_case or score
        rows.append(
            (
                kind,
                o,
                src.get(task.design),
                score.cpu_s,
                (b.cost, b.step_time_s, -b.resilience),
                task.design,
                score.key,
                time.process_time(),
            )
        )
        return r


cl = C(sc, 1000, even=True)
for n, r in enumerate(log):
    x.tell(r)
    cl._saved.add(r.key)
    if n % 1000 == 999:
        p._file_arrivals()
        p._pool.surrogate.train(16000)
del log
for n, _ in enumerate(cl.run(x), 1):
    if n % 1000 == 0:
        pickle.dump(rows, open(label, "wb"))
    if n >= more:
        break
sc.close()
