"""Run ten teams' campaigns at once on a cluster, say where the time went, and audit them.

    python -m benchmarks.whole_job --cores 1000 [--evaluations 100000] [--seed N] [CAMPAIGN ...]

The cluster is the one that FABRICSEARCH_SERVERS names, and FABRICSEARCH_TOKEN must be an admin's.
Times run from the first submission until a campaign's final front has been read. It deletes its
campaigns and tokens, so it can be run again. Its status is 1 unless all were done and exact.

A time counts only if the fronts meet the aims. With `--fronts DIR --judge`, this machine then
judges them by fresh scores, as `benchmarks.search.judge DIR` does, and a miss fails too.
"""

import argparse
import contextlib
import gzip
import json
import math
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.search.judge import all_meet_the_aims
from benchmarks.uneven_reads import read_until
from fabricsearch.campaign.load import load_campaign
from fabricsearch.cli.client.audit import audit
from fabricsearch.cli.client.remote import Client, Remote
from fabricsearch.decision.records import Status

USES = "screen", "unsaved", "fine", "final", "order", "proposing"
_SHOWN_EVERY_S = 15
_PATIENCE_S = 60


class Run(NamedTuple):
    """Each status that a team saw, with the time, and when it had its front."""

    seen: list[tuple[float, Status]]
    finished_s: float
    front_size: int

    @property
    def status(self) -> Status:
        return self.seen[-1][1]

    def reached_s(self, screens: float) -> float | None:
        return next((round(at, 1) for at, status in self.seen if status.spent >= screens), None)

    def longest_silence_s(self) -> float:
        """Between two rises of its count, from its first result on."""
        counts = [(at, status.all_saved.total()) for at, status in self.seen]
        rises = [at for (_, before), (at, after) in pairwise(counts) if after > before]
        return round(max((b - a for a, b in pairwise(rises)), default=0), 1)

    def totals(self, times_s: np.ndarray) -> np.ndarray:
        """At each time: its screens, its re-checks and its core-seconds of each use."""
        rows = [
            [s.spent, s.saved["fine"], *(s.core_seconds.get(use, 0) for use in USES)]
            for _, s in self.seen
        ]
        seen_s = [at for at, _ in self.seen]
        return np.array([np.interp(times_s, seen_s, column) for column in zip(*rows, strict=True)])


def follow(campaign: Remote, started: float, limit_s: float) -> Run:
    """Wait for a campaign's front. It is cancelled at the limit."""
    seen: list[tuple[float, Status]] = []

    def note(status: Status) -> None:
        elapsed_s = time.monotonic() - started
        if seen and elapsed_s // _SHOWN_EVERY_S > seen[-1][0] // _SHOWN_EVERY_S:
            print(f"{elapsed_s:4.0f} s {status.name} {dict(status.all_saved)}", file=sys.stderr)
        seen.append((elapsed_s, status))
        if status.active and elapsed_s > limit_s:
            campaign.cancel()

    campaign.wait(note)
    front_size = len(campaign.front().members)
    return Run(seen, time.monotonic() - started, front_size)


def timeline(runs: list[Run], step_s: float) -> list[str]:
    """A task's processor time counts when it ends, so long ones appear late."""
    times_s = step_s * np.arange(math.ceil(max(run.finished_s for run in runs) / step_s) + 1)
    rates = np.diff(sum(run.totals(times_s) for run in runs)) / step_s
    names = "until_s", "running", "screens/s", "re-checks/s", *USES, "busy cores"
    rows = [
        [end_s, sum(run.finished_s > end_s - step_s for run in runs), *row, row[2:].sum()]
        for end_s, row in zip(times_s[1:], rates.T, strict=True)
    ]
    cells = ([f"{v:{len(name)}.0f}" for name, v in zip(names, row, strict=True)] for row in rows)
    return [" ".join(line) for line in (names, *cells)]


def figures(run: Run) -> dict[str, object]:
    """One campaign's phases and costs."""
    status = run.status
    marks = {"1%": 0.01, "10%": 0.1, "50%": 0.5, "99.5%": 0.995, "all": 1}
    screens = {"first": 1} | {name: share * status.budget for name, share in marks.items()}
    return {
        "name": status.name,
        "id": status.id,
        "ended": status.stopped_because or status.state,
        "accepted_s": round(run.seen[0][0], 1),
        "screened_s": {name: run.reached_s(count) for name, count in screens.items()},
        "finished_s": round(run.finished_s, 1),
        "longest_silence_s": run.longest_silence_s(),
        "saved": status.all_saved,
        "core_seconds": {use: round(used) for use, used in status.core_seconds.items()},
        "duplicates": status.duplicates,
        "failed": status.failed,
        "repeated": status.repeated,
        "disagreements": status.disagreements,
        "front": run.front_size,
    }


def audited(campaign: str) -> list[str]:
    """What is wrong with its fronts or its log."""
    with Client(patience_s=_PATIENCE_S) as admin:
        return audit(admin.campaign(campaign)).problems


def save_fronts(campaign: Remote, folder: Path) -> None:
    """Write NAME.SEED.STAGE.jsonl.gz, the status as NAME.SEED.json, and the input as NAME.input."""
    status = campaign.status()
    stem = f"{status.team}.{campaign.input().search.seed}"
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{stem}.json").write_bytes(msgspec.json.encode(status))
    (folder / f"{status.team}.input").write_text(campaign.input().model_dump_json())
    for stage in "screen", "fine":
        lines = msgspec.json.Encoder().encode_lines(campaign.front(stage).members)
        (folder / f"{stem}.{stage}.jsonl.gz").write_bytes(gzip.compress(lines))


def report(runs: list[Run], beside: dict[str, object], options: argparse.Namespace) -> bool:
    """Whether every campaign was done and exact."""
    slowest_s = max(run.finished_s for run in runs)
    used_s = sum(sum(run.status.core_seconds.values()) for run in runs)
    efficiency = round(used_s / (options.cores * slowest_s), 3)
    total = {"slowest_s": round(slowest_s, 1), "core_s": round(used_s), "efficiency": efficiency}
    print(*timeline(runs, options.step_s), sep="\n")
    print(*(json.dumps(figures(run)) for run in runs), json.dumps(total | beside), sep="\n")
    sys.stdout.flush()
    if options.audit_later:
        return False
    with ProcessPoolExecutor(min(len(runs), 4)) as processes:
        problems = list(processes.map(audited, [run.status.id for run in runs]))
    audits = {run.status.name: found or "exact" for run, found in zip(runs, problems, strict=True)}
    print(json.dumps({"audit": audits}), flush=True)
    return not any(problems) and all(run.status.state == "done" for run in runs)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="*")
    parser.add_argument("--cores", type=int, required=True, help="evaluators in the cluster")
    parser.add_argument("--evaluations", type=int, default=100_000)
    parser.add_argument("--seed", type=int, help="of every search, in place of each file's")
    parser.add_argument("--limit-s", type=float, default=math.inf, help="then cancel what is left")
    parser.add_argument("--step-s", type=float, default=3, help="of the timeline")
    parser.add_argument("--keep", action="store_true", help="do not delete the campaigns")
    parser.add_argument("--audit-later", action="store_true", help="with --keep, to free workers")
    parser.add_argument("--reads", type=float, default=100, help="a second, while it runs")
    parser.add_argument("--fronts", type=Path, metavar="DIR", help="save the fronts there")
    parser.add_argument("--judge", action="store_true", help="all the fronts in that folder")
    options = parser.parse_args()
    if options.judge and not options.fronts:
        parser.error("--judge needs --fronts")
    return options


def main() -> None:
    options = _options()
    paths = options.campaigns or sorted(Path(__file__).with_name("teams").glob("*.yaml"))
    inputs = [load_campaign(path).model_dump(mode="json") for path in paths]
    for values in inputs:
        values["search"]["evaluations"] = options.evaluations
        values["search"] |= {} if options.seed is None else {"seed": options.seed}
    with contextlib.ExitStack() as ending:
        admin = ending.enter_context(Client(patience_s=_PATIENCE_S))
        if busy := [status.id for status in admin.campaigns() if status.active]:
            sys.exit(f"Other campaigns would share the workers. Cancel {', '.join(busy)} first.")
        teams, secrets, ids = [], [], list[str]()
        processes = multiprocessing.get_context("spawn")
        reader = ending.enter_context(ProcessPoolExecutor(1, processes))
        ended = ending.enter_context(processes.Manager()).Event()
        reader.submit(int).result()
        for path in paths:
            token = admin.create_token(path.stem)
            ending.callback(admin.revoke_token, token.id)
            teams.append(ending.enter_context(Client(token=token.secret, patience_s=_PATIENCE_S)))
            teams[-1].whoami()
            secrets.append(token.secret)
        threads = ending.enter_context(ThreadPoolExecutor(len(paths)))
        if not options.keep:
            ending.callback(lambda: [admin.campaign(each).delete() for each in ids])
        started, began_at = time.monotonic(), time.time()
        campaigns = list(threads.map(Client.submit, teams, inputs))
        ids += (campaign.id for campaign in campaigns)
        reads = reader.submit(
            read_until, dict(zip(ids, secrets, strict=True)), options.reads, ended
        )
        runs = list(threads.map(lambda each: follow(each, started, options.limit_s), campaigns))
        ended.set()
        is_sound = report(runs, {"began_at": began_at, "reads_ms": reads.result()}, options)
        for each in ids if options.fronts else ():
            save_fronts(admin.campaign(each), options.fronts)
    is_good = not options.judge or all_meet_the_aims([options.fronts])
    sys.exit(not (is_sound and is_good))


if __name__ == "__main__":
    main()
