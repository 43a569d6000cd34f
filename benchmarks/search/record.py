"""What is kept of a run: each result that was ever on its front, and when it was found."""

import gzip
import lzma
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.front import LiveFront, Point, Points, as_points, non_dominated, point_of
from fabricsearch.search.trust import TrustTracker
from fabricsearch.simulate.result import Result

SAMPLE_EVERY = 250
_MERGE_EVERY = 25


class Entrant(Struct, array_like=True):
    """A result that reached the front. A raw wiring has no genome."""

    evaluation: int
    point: Point
    cpu_s: float
    genome: Genome | None


class Run(Struct):
    """One method on one campaign."""

    campaign: str
    method: str
    seed: int
    model: str
    """Runs can be pooled only if they were scored under the same `PROOF`."""
    evaluations: int = 0
    cpu_s: float = 0
    entrants: list[Entrant] = []
    sample: list[Genome] = []
    """Every `SAMPLE_EVERY`th wiring, on the front or not."""
    refused_s: dict[str, float] = {}
    """Processor time spent on proposals that were not saved, by the limit that they broke."""
    verdict: str = ""
    work_s: list[float] = []
    """Processor time so far, with refusals, at every `SAMPLE_EVERY`th result."""

    def front(self, evaluations: float = np.inf) -> Points:
        """The distinct points of the front as it stood after that many evaluations."""
        points = as_points(e.point for e in self.entrants if e.evaluation <= evaluations)
        return np.unique(points[non_dominated(points)], axis=0)

    def follow(self, results: Iterable[tuple[Result, float]]) -> None:
        """Record a method's results. Of a textbook's, keep all."""
        front, tracker = LiveFront(), TrustTracker()
        recent: dict[str, Entrant] = {}
        for result, cpu_s in results:
            self.evaluations += 1
            self.cpu_s += cpu_s
            genome = result.design if isinstance(result.design, Genome) else None
            recent[result.key] = Entrant(self.evaluations, point_of(result), cpu_s, genome)
            if result.stage != "bound":
                front.add(result)
            tracker.add(result)
            if genome and self.evaluations % SAMPLE_EVERY == 0:
                self.sample.append(genome)
            if len(recent) == _MERGE_EVERY:
                self._keep(recent, front)
        self._keep(recent, front)
        self.verdict = tracker.trust().verdict

    def _keep(self, recent: dict[str, Entrant], front: LiveFront) -> None:
        kept = recent if self.method == "textbook" else [m.key for m in front.members()]
        self.entrants += [recent[key] for key in kept if key in recent]
        recent.clear()

    def save(self, folder: Path) -> None:
        """Write the run to a file of its own."""
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{self.campaign}.{self.method}.{self.seed}.run"
        path.write_bytes(gzip.compress(msgspec.msgpack.encode(self)))

    def save_log(self, folder: Path, results: Iterable[tuple[Result, float]]) -> None:
        """Write every result beside the run, so that another verdict can be tried on them."""
        rows = [
            (r.design, round(r.cost), round(r.step_time_s * 1e5), round(r.resilience * 1e4))
            for r, _ in results
        ]
        path = folder / f"{self.campaign}.{self.method}.{self.seed}.log"
        path.write_bytes(lzma.compress(msgspec.msgpack.encode(rows), preset=2))


def load_runs(folder: Path) -> dict[str, list[Run]]:
    """Each campaign's runs, from a folder and those within it."""
    runs: dict[str, list[Run]] = {}
    for path in sorted(folder.rglob("*.run")):
        run = msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=Run)
        runs.setdefault(run.campaign, []).append(run)
    for campaign, pooled in runs.items():
        if len({run.model for run in pooled}) > 1:
            raise SystemExit(f"the runs of {campaign} were scored by different models; redo them")
    return runs


def reference_front(runs: list[Run]) -> Points:
    """The distinct points of the front of all the runs together."""
    points = np.concatenate([run.front() for run in runs])
    return np.unique(points[non_dominated(points)], axis=0)
