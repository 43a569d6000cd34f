"""Whole runs of a campaign with several seeds, and the further scores that judge them."""

import argparse
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from threading import Lock

import msgspec

from benchmarks.search.suite import FRESH, SUITE, TEAMS
from fabricsearch.campaign.model import Campaign
from fabricsearch.client import Saved
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.pool.engine import prove
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.final import DRAWS
from fabricsearch.simulate.result import RECHECKS, Result, Stage

_NAMES = *(name for name in TEAMS if name.startswith(("02", "03", "10"))), *FRESH


LEVELS: dict[str, tuple[Stage, int]] = {
    **{stage: (stage, 0) for stage in ("screen", *RECHECKS)},
    "order": ("order", 0),
    "fresh": ("final", DRAWS),
    "fresh fine": ("fine", 500 * DRAWS),
}
"""Each has a stage, and how much later its draws come. No run has seen a fresh level's draws."""


class Timed(msgspec.Struct):
    level: str
    result: Result
    cpu_s: float


@cache
def _evaluator(campaign_json: str, offer: str, later_draws: int) -> Evaluator:
    campaign = Campaign.model_validate_json(campaign_json).for_offer(offer)
    return Evaluator(campaign, later_draws=later_draws)


def scored_at(campaign_json: str, level: str, design: Design) -> Timed:
    """Raises Unbuildable."""
    (stage, later_draws), began_s = LEVELS[level], time.process_time()
    evaluator = _evaluator(campaign_json, design.offer, later_draws)
    result = evaluator.score(evaluator.prepare(design), stage)
    return Timed(level, result, time.process_time() - began_s)


class Pooled:
    """The logs of some seeds. Every score that is added to them is kept at `path`, if any."""

    def __init__(
        self, campaign: Campaign, logs: dict[int, list[Result]], path: Path | None, pool: Executor
    ) -> None:
        self.campaign, self.logs, self._path, self._pool = campaign, logs, path, pool
        self.screens = {each.key: each for each in self.saved("bound") + self.saved("screen")}
        known = [Timed(each.stage, each, 0) for log in logs.values() for each in log]
        if path and path.exists():
            known += msgspec.json.Decoder(Timed).decode_lines(path.read_bytes())
        self._known = {(each.level, each.result.key): each for each in known}
        self._designs = {each.result.key: each.result.design for each in known}
        self._asked, self._lock = dict[tuple[str, str], Future[Timed]](), Lock()

    def saved(self, stage: Stage, without: int | None = None) -> list[Result]:
        """The results of that stage in all the logs, or in all but one seed's."""
        logs = (log for seed, log in self.logs.items() if seed != without)
        return [each for log in logs for each in log if each.stage == stage]

    def screened(self, designs: Iterable[Design]) -> list[Result]:
        """The screens of those designs that can be built, whether or not a seed has saved them."""
        text, found = self.campaign.model_dump_json(), list[Result]()
        known = {t.result.design: t for t in self._known.values() if t.level == "screen"}
        asked = [known.get(d) or self._pool.submit(scored_at, text, "screen", d) for d in designs]
        for each in asked:
            with suppress(Unbuildable):
                timed = each if isinstance(each, Timed) else each.result()
                self.keep(timed.result.key, timed)
                found.append(timed.result)
        return found

    def scores(self, level: str, keys: Iterable[str]) -> list[Timed]:
        """The scores of wirings that have been saved or `screened`. Threads may ask at once."""
        keys, text = list(dict.fromkeys(keys)), self.campaign.model_dump_json()
        with self._lock:
            new = [key for key in keys if (level, key) not in self._known]
            for key in new:
                if (level, key) not in self._asked:
                    design = self._designs[key]
                    self._asked[level, key] = self._pool.submit(scored_at, text, level, design)
        for key in new:
            self.keep(key, self._asked[level, key].result())
        return [self._known[level, key] for key in keys]

    def results(self, level: str, wirings: Iterable[Result]) -> list[Result]:
        """The same wirings' results at that level."""
        return [each.result for each in self.scores(level, (each.key for each in wirings))]

    def keep(self, key: str, timed: Timed) -> None:
        """Take in a score, unless its wiring has one at that level."""
        with self._lock:
            if (timed.level, key) in self._known:
                return
            self._known[timed.level, key], self._designs[key] = timed, timed.result.design
            if self._path:
                with self._path.open("ab") as file:
                    file.write(msgspec.json.encode(timed) + b"\n")


@contextmanager
def scoring_pool() -> Iterator[Executor]:
    """It has a process for each core, forked before there are threads or logs."""
    prove()
    with ProcessPoolExecutor(usable_cores()) as pool:
        pool.submit(int).result()
        yield pool


def parser_of(description: str | None) -> argparse.ArgumentParser:
    """With the options of `each_campaign`."""
    parser = argparse.ArgumentParser(description=description)
    files = [Path(SUITE[name].file) for name in _NAMES]
    parser.add_argument("folder", type=Path)
    parser.add_argument("campaigns", type=Path, nargs="*", default=files)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--evaluations", type=int, default=100_000)
    return parser


def finished(options: argparse.Namespace, file: Path, seed: int) -> Saved:
    """That seed's run, which is made or resumed if need be."""
    folder = options.folder / f"{file.stem}.{options.evaluations}.{seed}"
    if not (folder / "report.html").exists():
        settings = "--evaluations", options.evaluations, "--seed", seed, "--out", folder, "--json"
        command = sys.executable, "-m", "fabricsearch", "run", file, *settings
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    return Saved(folder)


def each_campaign(options: argparse.Namespace) -> Iterator[tuple[Path, Pooled]]:
    """Each campaign's file, and its runs."""
    with scoring_pool() as pool:
        for file in options.campaigns:
            runs = {seed: finished(options, file, seed) for seed in options.seeds}
            logs = {seed: list(run.results("all")) for seed, run in runs.items()}
            path = options.folder / f"{file.stem}.scores.jsonl"
            yield file, Pooled(runs[options.seeds[0]].input(), logs, path, pool)
