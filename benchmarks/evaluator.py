"""Time an evaluation on one core, with the proposals that are dropped before it.

    python -m benchmarks.evaluator [CAMPAIGN...] [--processes 4]
    python -m benchmarks.evaluator CAMPAIGN... --search 100000 [--seconds 600] [--record]
    python -m benchmarks.evaluator CAMPAIGN --archive RESULTS.zip

The first replays a frozen sample of a search, so that two commits meet the same wirings. Each
proposal has the front and the allowance of its time. The second runs a search here, and may freeze
a sample of it. The third freezes one of an archived search, which lacks the dropped proposals. A
front's scores are those of one model, so record again when that changes.
"""

import argparse
import math
import random
import resource
import time
import zipfile
from collections import Counter, defaultdict, deque
from functools import partial
from itertools import takewhile
from multiprocessing import Pool
from pathlib import Path

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import non_dominated, points_of
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.pool.signatures import call_every_kernel
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SCREENS, Result, Rivals

HERE = Path(__file__).parent
TEAMS = sorted(HERE.glob("teams/*.yaml"))
KEPT, WARM_UP, IN_FLIGHT = 5000, 20, 500
EDITIONS = 20
"""Of an archived search's front. Its rivals were about as stale."""
SCREEN_S = 0.03
"""An exact screen states no work, and takes about this much."""
OUTCOMES = (*SCREENS, "beaten", "effort", "duplicate", "unbuildable")


class Proposal(msgspec.Struct, array_like=True):
    """One that a search made, and what became of it. In a sample it stands for `weight` others."""

    design: Design
    rivals: Rivals | None
    outcome: str
    cpu_s: float
    weight: float = 1


def seeded(campaign, seed):
    search = campaign.search.model_copy(update={} if seed is None else {"seed": seed})
    return campaign.model_copy(update={"search": search})


def attempt(evaluator, design, rivals, is_saved):
    """The proposal, and its result, the key that it repeats, or the error that ended it."""
    start_s = time.process_time()
    try:
        candidate = evaluator.prepare(design)
        if is_saved(candidate.wiring.key):
            outcome, end = "duplicate", candidate.wiring.key
        else:
            outcome = (end := evaluator.score(candidate, "screen", rivals)).stage
    except Unbuildable as error:
        outcome = error.limit if error.limit in OUTCOMES else "unbuildable"
        end = error.with_traceback(None)
    return Proposal(design, rivals, outcome, time.process_time() - start_s), end


def search(evaluator, evaluations, in_flight=1):
    """Each proposal of a search with no re-checks, and its result if it has a new one."""
    explorer, keys, tasks = Explorer(evaluator.campaign, evaluations), set(), deque()
    while True:
        while len(tasks) < in_flight and (task := explorer.ask(fine=False)):
            tasks.append(task)
        if not tasks:
            return
        task = tasks.popleft()
        proposal, end = attempt(evaluator, task.design, task.terms, keys.__contains__)
        if isinstance(end, Unbuildable):
            best_case = getattr(end, "best_case", None)
            explorer.unbuildable(task, end.limit, end.excess, str(end), best_case)
        elif isinstance(end, str):
            explorer.duplicate(task, end)
        else:
            keys.add(end.key)
            explorer.tell(replace(end, source=task.source))
        yield proposal, end if proposal.outcome in SCREENS else None


def searched(evaluator, evaluations):
    """The bounds and screens that a search saves."""
    return (result for _, result in search(evaluator, evaluations) if result)


def sample_of(team):
    """The team's frozen proposals."""
    packed = zstandard.decompress(_file_of(team).read_bytes())
    editions = msgspec.msgpack.decode(packed, type=dict[bytes, list[Proposal]])
    return [_with_front(one, front) for front, own in editions.items() for one in own]


def record(team, proposals):
    """Slow proposals are few and take much of the time, so each has a better chance."""
    mean_s = sum(each.cpu_s for each in proposals) / len(proposals)
    sizes = [math.sqrt(max(1, each.cpu_s / mean_s)) for each in proposals]
    unit, chance = sum(sizes) / KEPT, random.Random(0)
    editions = defaultdict(list)
    for one, size in zip(proposals, sizes, strict=True):
        if chance.random() * (weight := max(1, unit / size)) < 1:
            front = one.rivals.front if one.rivals else b""
            editions[front].append(replace(_with_front(one, b""), weight=weight))
    _file_of(team).write_bytes(zstandard.compress(msgspec.msgpack.encode(editions), 19))


def archived(path):
    """The proposals that an archived search saved, each with the least allowance."""
    with zipfile.ZipFile(path) as archive:
        files = (archive.read(name) for name in ("results.jsonl", "results-bound.jsonl"))
        log = [each for text in files for each in msgspec.json.Decoder(Result).decode_lines(text)]
    log = sorted((r for r in log if r.stage in SCREENS and r.cost), key=lambda r: r.position)
    firsts = [r for r in log if r.source == "search" and not r.after_bound]
    screens, size = [r for r in log if r.stage == "screen"], math.ceil(len(firsts) / EDITIONS)
    for start in range(0, len(firsts), size):
        some = firsts[start : start + size]
        known = some[0 if start else size // 2].position
        points = points_of([r for r in screens if r.position < known])
        rivals = replace(rivals_of(points[non_dominated(points)]), most_s=TUNED.least_allowance_s)
        yield from (Proposal(r.design, rivals, r.stage, r.work_s or SCREEN_S) for r in some)


def _with_front(proposal, front):
    if proposal.rivals is None:
        return proposal
    return replace(proposal, rivals=replace(proposal.rivals, front=front))


def _file_of(team):
    return HERE / "samples" / f"{team.stem}.msgpack.zst"


def replayed(evaluator, sample):
    """As `search`, with what becomes of each proposal today."""
    for one in sample:
        is_saved = one.outcome == "duplicate"
        again, end = attempt(evaluator, one.design, one.rivals, lambda _, answer=is_saved: answer)
        yield replace(again, weight=one.weight), end if again.outcome in SCREENS else None


def measure(options, team):
    """A line of the table, and the milliseconds of an evaluation."""
    evaluator = Evaluator(seeded(load_campaign(team), options.seed))
    if options.search:
        found = search(evaluator, options.search, IN_FLIGHT)
        in_time = takewhile(lambda _: time.process_time() < options.seconds, found)
        proposals = [proposal for proposal, _ in in_time]
    else:
        sample = sample_of(team)[:: options.every]
        proposals = [one for one, _ in replayed(evaluator, sample[-WARM_UP:] + sample)][WARM_UP:]
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    if options.record:
        record(team, proposals)
    counts, times_ms = Counter(), Counter()
    for one in proposals:
        counts[one.outcome] += one.weight
        times_ms[one.outcome] += 1000 * one.cpu_s * one.weight
    saved = sum(counts[stage] for stage in SCREENS)
    parts = (
        f"{counts[name] / saved:.2f} {name} x {times_ms[name] / counts[name]:.1f}"
        for name in OUTCOMES
        if counts[name]
    )
    each_ms = times_ms.total() / saved
    line = (
        f"{team.stem}: {each_ms:.1f} ms = {' + '.join(parts)}; {saved:,.0f} saved, {peak_mb:.0f} MB"
    )
    return line, each_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("teams", type=Path, nargs="*", default=TEAMS)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--every", type=int, default=1, help="replay one proposal in so many")
    parser.add_argument("--search", type=int, metavar="EVALUATIONS")
    parser.add_argument("--seconds", type=float, default=math.inf, help="then cut a search short")
    parser.add_argument("--seed", type=int, help="in place of the campaign's")
    parser.add_argument("--record", action="store_true", help="freeze a sample of the search")
    parser.add_argument("--archive", type=Path, help="freeze a sample of this search, and stop")
    options, total_ms = parser.parse_args(), 0
    if options.archive:
        if len(options.teams) != 1:
            parser.error("--archive needs its one campaign")
        record(options.teams[0], list(archived(options.archive)))
        return
    if options.record and not options.search:
        parser.error("--record needs --search")
    call_every_kernel()
    tune_for_scoring()
    with Pool(options.processes, maxtasksperchild=1) as pool:
        for line, each_ms in pool.imap(partial(measure, options), options.teams):
            print(line, flush=True)
            total_ms += each_ms
    print(f"mean: {total_ms / len(options.teams):.1f} ms an evaluation")


if __name__ == "__main__":
    main()
