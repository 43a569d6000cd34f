"""How much more training costs on a settled pick than on the best of a band twice as wide.

    python -m validation.regret FOLDER [CAMPAIGN ...] [--seeds N ...] [--questions N]

Each campaign is run in FOLDER with each seed, unless it has been. Its own pick is judged first.
Each further question is settled from the log as the campaign left it, so that none profits from
another. The reference shares no code with that choice: it re-checks all seeds' screens and bounds
within twice the gap, and gives twice as many of the best, and the pick, final scores under draws
that no stage uses. Scores are kept in FOLDER. It exits with 1 if a regret is over 0.5%.
"""

import random
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from msgspec.structs import replace

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import MOST_RIVALS, deciding
from fabricsearch.decision.point import Point, points
from fabricsearch.decision.question import Evidence, failed_keys
from fabricsearch.decision.ranking import Ranking, usable
from fabricsearch.service.system.resources import usable_cores
from validation.pooled import Pooled, Timed, each_campaign, parser_of

MOST_REGRET = 0.005
PRICES = 5_000, 15_000, 35_000, 70_000


class Study:
    """One seed's run, beside all the wirings that are known."""

    def __init__(self, pooled: Pooled, seed: int, widest: int | None = None) -> None:
        self.campaign, self.log, self.scores = pooled.campaign, pooled.logs[seed], pooled.scores
        self.screened = Ranking(self.campaign, points(pooled.screens.values()))
        self._rechecked, self._widest = [each.key for each in pooled.saved("fine")], widest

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
        admitted = filter(wider.admits, self.screened.wirings)
        band = [
            point.key
            for point in self.screened.by_training_cost(admitted, price)
            if self.screened.training_cost(point, price) * (1 - 2 * gap) < ours
        ]
        rechecked = by_cost("fine", band[: self._widest] + self._rechecked)
        rivals = [point.key for _, point in rechecked if filters.admits(point)]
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


def worst_regret(name: str, study: Study, count: int) -> float:
    """Print a line for each question, and one for them all."""
    asked, regrets, work = [Question(), *questions(study, count)], [], []
    with ThreadPoolExecutor(1 + usable_cores() // 3) as threads:
        judged = threads.map(study.judge, asked)
        for question, (regret, gap, taken) in zip(asked, judged, strict=True):
            regrets.append(regret)
            work.append(sum(each.cpu_s for each in taken))
            finals = sum(each.level == "final" for each in taken)
            print(
                f"  regret {regret:.2%}, gap {gap:.1%}, {len(taken) - finals} fine,"
                f" {finals} final, {work[-1]:.0f} core-s:{question.options() or ' its own'}",
                flush=True,
            )
    print(
        f"{name}: worst regret {max(regrets):.2%},"
        f" {sum(each > MOST_REGRET for each in regrets)} of {len(regrets)} over the aim;"
        f" core-seconds a question: median {median(work):.0f}, most {max(work):.0f}",
        flush=True,
    )
    return max(regrets)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--questions", type=int, default=40)
    parser.add_argument("--widest", type=int, help="re-check only the best so many of each band")
    options = parser.parse_args()
    regrets = [
        worst_regret(f"{file.stem}, seed {seed}", study, options.questions)
        for file, pooled in each_campaign(options)
        for seed in options.seeds
        for study in [Study(pooled, seed, options.widest)]
    ]
    sys.exit(max(regrets) > MOST_REGRET)


if __name__ == "__main__":
    main()
