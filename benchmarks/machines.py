"""Say what a cluster's machines did during the whole job: compute, send, write or wait.

    python -m benchmarks.machines record FOLDER        # on each machine, until it is ended
    python -m benchmarks.machines table JOB FOLDER...  # JOB is what `whole_job` printed

Each machine's folder gets `machine.jsonl`. For a worker it must also hold `worker.log`, written
with FABRICSEARCH_LOG=debug. The machines' clocks must agree to a tenth of a second.
"""

import argparse
import contextlib
import json
import time
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

_EVERY_S = 0.5
_YOUNG_S = 2.0
"""Until then a process may have yet to start its own program."""
_ROLES = {
    "pool.template": "evaluators",
    "breeder.copy": "proposers",
    "breeder.process": "breeders",
    "api.offload": "requests",
    "server.main": "servers",
    " worker ": "agent",
    "fabricsearch node": "supervisor",
    "peers.remote": "supervisor",
    "--data-dir=": "etcd",
}
"""By a part of the command line. A forked child has its template's."""
_PHASES = {"screens": ["screen"], "fine scores": ["fine"], "finals": ["final", "piece", "order"]}


def _loop_s() -> float:
    began = time.process_time()
    sum(each * each % 7 for each in range(2_000_000))
    return time.process_time() - began


def record(folder: Path) -> None:
    """Append running totals twice a second. The first line has the time of a fixed loop."""
    roles, seen_s, used_s = {}, {}, Counter()
    with (folder / "machine.jsonl").open("w", buffering=1) as file:
        print(json.dumps({"cores": psutil.cpu_count(), "loop_s": _loop_s()}), file=file)
        while True:
            for process in psutil.process_iter():
                with contextlib.suppress(psutil.Error):
                    if process not in roles or time.time() < process.create_time() + _YOUNG_S:
                        line = " ".join(process.cmdline())
                        found = (role for part, role in _ROLES.items() if part in line)
                        roles[process] = line and next(found, "other")
                    if role := roles[process]:
                        total_s = sum(process.cpu_times()[:2])
                        used_s[role] += total_s - seen_s.get(process, 0)
                        seen_s[process] = total_s
            cpu, net = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
            disks = psutil.disk_io_counters(perdisk=True).values()
            line = {
                "at": time.time(),
                **used_s,
                **{name: getattr(cpu, name) for name in ("idle", "iowait", "steal", "softirq")},
                "MB sent": max(n.bytes_sent for name, n in net.items() if name != "lo") / 1e6,
                "disk busy": max(disk.busy_time for disk in disks) / 1000,
            }
            print(json.dumps({name: round(v, 2) for name, v in line.items()}), file=file)
            time.sleep(_EVERY_S)


class Machine(NamedTuple):
    name: str
    cores: int
    loop_s: float
    totals: dict[str, tuple[np.ndarray, np.ndarray]]
    """Each figure's times from the job's start, and its running total."""

    def between(self, name: str, from_s: float, to_s: float) -> float:
        if name not in self.totals:
            return 0
        return float(np.diff(np.interp([from_s, to_s], *self.totals[name]))[0])

    def last_s(self, steps: list[str], end_s: float) -> float:
        """When it last did one of those steps."""
        ends = [0.0]
        for times, total in (self.totals[n] for s in steps if (n := f"step {s}") in self.totals):
            ends += list(times[1:][(np.diff(total) > 0) & (times[1:] <= end_s + _EVERY_S)])
        return max(ends)


def _lines(path: Path) -> list[dict]:
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.splitlines() if line[:1] + line[-1:] == "{}"]


def _machine(folder: Path, began_at: float) -> Machine:
    first, *lines = _lines(folder / "machine.jsonl")
    times = np.array([line.pop("at") for line in lines]) - began_at
    totals = {name: (times, np.array([line.get(name, 0) for line in lines])) for name in lines[-1]}
    uses = [line for line in _lines(folder / "worker.log") if line["event"] == "time use"]
    times = np.array([datetime.fromisoformat(use["time"]).timestamp() for use in uses]) - began_at
    for field, label in ("used_s", "step"), ("waited_s", "waits for"):
        for name in {name for use in uses for name in use[field]}:
            totals[f"{label} {name}"] = times, np.cumsum([use[field].get(name, 0) for use in uses])
    return Machine(folder.name, first["cores"], first["loop_s"], totals)


def _print_rates(machines: list[Machine], edges_s: list[float]) -> None:
    """Cores in each use, summed over the machines."""
    spans = list(pairwise(edges_s))
    print(
        f"| {sum(m.cores for m in machines)} cores", *(f"to {b:.0f} s" for _, b in spans), sep=" | "
    )
    for name in sorted({name for machine in machines for name in machine.totals}):
        rates = [sum(m.between(name, a, b) for m in machines) / (b - a) for a, b in spans]
        if max(rates) >= 0.05:
            print(f"| {name}", *(f"{rate:.1f}" for rate in rates), sep=" | ")


def table(job: Path, folders: list[Path], step_s: float) -> None:
    """Print each phase's end by the share of workers, and then the uses of cores over time."""
    total = next(line for line in _lines(job) if "slowest_s" in line)
    end_s, machines = total["slowest_s"], [_machine(each, total["began_at"]) for each in folders]
    workers = [machine for machine in machines if machine.between("evaluators", 0, end_s) > 1]
    nodes = [machine for machine in machines if "servers" in machine.totals]
    speeds = np.percentile([worker.loop_s for worker in workers], [0, 50, 90, 100])
    print("The fixed loop on workers, s: least, median, 90%, most", speeds.round(3))
    for phase, steps in _PHASES.items():
        ends_s = {worker.name: worker.last_s(steps, end_s) for worker in workers}
        marks_s = np.percentile(list(ends_s.values()), [50, 90, 100])
        last = max(workers, key=lambda worker: ends_s[worker.name])
        print(f"{phase}: half, 90%, last {marks_s.round(1)}; the last one's loop {last.loop_s:.3f}")
    every_step = [step for steps in _PHASES.values() for step in steps]
    most_s = float(np.percentile([worker.last_s(every_step, end_s) for worker in workers], 90))
    for group in workers, nodes:
        for edges_s in [0, most_s], [*np.arange(0, end_s - step_s / 2, step_s), end_s]:
            print()
            _print_rates(group, edges_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["record", "table"])
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--step-s", type=float, default=10)
    options = parser.parse_args()
    if options.action == "record":
        record(*options.paths)
    else:
        table(options.paths[0], options.paths[1:], options.step_s)


if __name__ == "__main__":
    main()
