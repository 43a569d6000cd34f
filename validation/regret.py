"""How much more training costs on a settled pick than on the best of a band twice as wide.

    python -m validation.regret FOLDER [CAMPAIGN ...] [--evaluations N] [--questions N]

Each campaign is run in FOLDER, unless it has been. Its own pick is judged first. Each further
question is settled from the log as the campaign left it, so that none profits from another.
The reference shares no code with that choice: it re-checks every screen and bound within twice the
gap, and gives twice as many of the best, and the pick, final scores under draws that no stage uses.
Scores are kept in FOLDER. It exits with 1 if a regret is over 0.5%.
"""

import argparse
import random
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache
from pathlib import Path
from statistics import median
from threading import Lock
from typing import cast

import msgspec
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.client import Saved
from fabricsearch.report.filters import Filters, Question
from fabricsearch.report.point import Point, points
from fabricsearch.report.question import MOST_RIVALS, Evidence, deciding, failed_keys
from fabricsearch.report.ranking import Ranking, usable
from fabricsearch.service.pool.engine import prove
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SCREENS, Result, Stage
from validation.fine.afresh import score_afresh

MOST_REGRET = 0.005
PRICES = 5_000, 15_000, 35_000, 70_000
TEAMS = [path for number in "124568" for path in Path("benchmarks/teams").glob(f"0{number}-*")]


class Timed(msgspec.Struct):
    level: str
    """A stage, or `fresh`."""
    result: Result
    cpu_s: float


@cache
def _evaluator(campaign_json: str) -> Evaluator:
    return Evaluator(Campaign.model_validate_json(campaign_json))


def _score(campaign_json: str, level: str, screen: Result) -> Timed:
    evaluator, began_s = _evaluator(campaign_json), time.process_time()
    candidate = evaluator.prepare(screen.design)
    if level == "fresh":
        result = score_afresh(evaluator, candidate)
    else:
        result = evaluator.score(candidate, cast(Stage, level))
    return Timed(level, result, time.process_time() - began_s)


class Study:
    """A finished run, and every score that has been added to it here."""

    def __init__(self, folder: Path, pool: ProcessPoolExecutor) -> None:
        saved = Saved(folder)
        self.campaign, self.log = saved.input(), list(saved.results("all"))
        self.screens = {each.key: each for each in self.log if each.stage in SCREENS}
        self.screened = Ranking(self.campaign, points(self.screens.values()))
        self._pool, self._path = pool, folder.with_suffix(".scores.jsonl")
        kept = self._path.read_bytes() if self._path.exists() else b""
        known = [Timed(each.stage, each, 0) for each in self.log]
        known += msgspec.json.Decoder(Timed).decode_lines(kept)
        self._known = {(each.level, each.result.key): each for each in known}
        self._asked, self._lock = dict[tuple[str, str], Future[Timed]](), Lock()

    def scores(self, level: str, keys: Iterable[str]) -> list[Timed]:
        keys, text = list(dict.fromkeys(keys)), self.campaign.model_dump_json()
        with self._lock:
            new = [key for key in keys if (level, key) not in self._known]
            for key in new:
                if (level, key) not in self._asked:
                    screen = self.screens[key]
                    self._asked[level, key] = self._pool.submit(_score, text, level, screen)
        for key in new:
            timed = self._asked[level, key].result()
            with self._lock, self._path.open("ab") as file:
                if (level, key) not in self._known:
                    self._known[level, key] = timed
                    file.write(msgspec.json.encode(timed) + b"\n")
        return [self._known[level, key] for key in keys]

    def settle(self, question: Question) -> tuple[Point | None, float, list[Timed]]:
        """The pick, the gap, and the scores that it took."""
        evidence, taken = Evidence(self.campaign, self.log), list[Timed]()
        while (plan := evidence.plan(question)).keys:
            taken += (new := self.scores(plan.stage, plan.keys))
            evidence.extend(Evidence(self.campaign, (each.result for each in new)))
        stages = [list(results.values()) for results in evidence.rechecks.values()]
        failed = failed_keys(stages[0] + stages[1])
        fine, finals = (points(r for r in each if r.key not in failed) for each in stages)
        ranking = Ranking(question.campaign_of(self.campaign), fine)
        passing = deciding(ranking, ranking.of(finals), question.filters).passing(question.filters)
        return passing[0] if passing else None, plan.gap, taken

    def regret(self, question: Question, pick: Point | None, gap: float) -> float:
        """A rival counts if it passes the filters by more than its error.

        With no price the pick is a knee, so a rival must be no worse on any objective.
        """
        filters, price = question.filters, question.campaign_of(self.campaign).cluster.gpu_price
        if price is None:
            price = self.screened.guessed_price
            filters = self._no_worse_than(pick) if pick else filters
        wider = replace(
            filters,
            max_step_time_s=filters.max_step_time_s and filters.max_step_time_s / (1 - 2 * gap),
            min_resilience=filters.min_resilience and filters.min_resilience - 0.02,
        )

        def by_cost(level: str, keys: Iterable[str]) -> list[tuple[float, Point]]:
            ranking = Ranking(self.campaign, points(t.result for t in self.scores(level, keys)))
            ordered = ranking.by_training_cost(ranking.wirings, price)
            return [(ranking.training_cost(point, price), point) for point in ordered]

        ours = by_cost("fresh", [pick.key])[0][0] if pick else float("inf")
        band = [
            point.key
            for point in filter(wider.admits, self.screened.wirings)
            if self.screened.training_cost(point, price) * (1 - 2 * gap) < ours
        ]
        rivals = [point.key for _, point in by_cost("fine", band) if filters.admits(point)]
        fresh = by_cost("fresh", rivals[: 2 * MOST_RIVALS])
        best = min((cost for cost, p in fresh if filters.admits(_worse(p))), default=ours)
        return 0 if best >= ours else ours / best - 1

    def judge(self, question: Question) -> tuple[float, float, list[Timed]]:
        """The regret of its pick, the gap, and the scores that it took."""
        pick, gap, taken = self.settle(question)
        return self.regret(question, pick, gap), gap, taken

    def _no_worse_than(self, pick: Point) -> Filters:
        (fresh,) = points(each.result for each in self.scores("fresh", [pick.key]))
        return Filters(fresh.cost, fresh.step_time_s, fresh.resilience)


def _worse(point: Point) -> Point:
    return replace(
        point,
        step_time_s=point.step_time_s * (1 + point.noise(point)),
        resilience=point.resilience - point.resilience_noise(point),
    )


def questions(study: Study, count: int) -> list[Question]:
    """Each has a price and up to two limits, taken from usable wirings, that some wiring passes."""
    draw, wirings = random.Random(count), usable(study.screened.wirings)
    asked = [Question(price) for price in PRICES]
    while len(asked) < count:
        limits = {
            "max_watts": draw.choice(wirings).watts or None,
            "max_cost": draw.choice(wirings).cost,
            "min_resilience": max(0, draw.choice(wirings).resilience),
            "max_step_time_s": draw.choice(wirings).step_time_s,
        }
        chosen = draw.choices(list(limits), weights=[4, 2, 2, 1], k=draw.choice([1, 1, 2]))
        filters = Filters(**{name: limits[name] for name in chosen})
        question = Question(draw.choice(PRICES), filters)
        if question not in asked and any(map(filters.admits, wirings)):
            asked.append(question)
    return asked[:count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("campaigns", type=Path, nargs="*", default=TEAMS)
    parser.add_argument("--evaluations", default="10000")
    parser.add_argument("--questions", type=int, default=40)
    options, worst = parser.parse_args(), 0.0
    cores = usable_cores()
    prove()
    for file in options.campaigns:
        folder = options.folder / file.stem
        if not (folder / "report.html").exists():
            command = "run", file, "--evaluations", options.evaluations, "--out", folder, "--json"
            subprocess.run(
                [sys.executable, "-m", "fabricsearch", *command],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        with ProcessPoolExecutor(cores) as pool, ThreadPoolExecutor(1 + cores // 3) as threads:
            pool.submit(int).result()  # It forks before there are threads.
            study, regrets, work = Study(folder, pool), [], []
            asked = [Question(), *questions(study, options.questions)]
            judged = threads.map(study.judge, asked)
            for question, (regret, gap, taken) in zip(asked, judged, strict=True):
                regrets.append(regret)
                work.append(sum(each.cpu_s for each in taken))
                finals = sum(each.level == "final" for each in taken)
                print(
                    f"  regret {regrets[-1]:.2%}, gap {gap:.1%}, {len(taken) - finals} fine,"
                    f" {finals} final, {work[-1]:.0f} core-s:{question.options() or ' its own'}",
                    flush=True,
                )
        worst = max(worst, *regrets)
        print(
            f"{file.stem}: {len(study.screens):,} screens, worst regret {max(regrets):.2%},"
            f" {sum(each > MOST_REGRET for each in regrets)} of {len(regrets)} over the aim;"
            f" core-seconds a question: median {median(work):.0f}, most {max(work):.0f}",
            flush=True,
        )
    sys.exit(worst > MOST_REGRET)


if __name__ == "__main__":
    main()
