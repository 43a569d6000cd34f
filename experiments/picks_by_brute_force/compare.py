"""Hold this checkout's re-checks and picks against scoring every saved wiring.

    python -m experiments.picks_by_brute_force.compare FOLDER CAMPAIGN ... --seeds 1 \
        --evaluations 2000 --study {front,picks,second-fine,second-final,links}

Scores are kept in FOLDER, so two checkouts with the same model are judged by the same ones.
"""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import pick_order
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import MATCH, matched, matched_share
from validation import pooled as pooling
from validation.replay import replayed

RIVALS, PRICES = 6, (10_000, 30_000)
pooling.LEVELS["second fine"] = "fine", 250 * pooling.DRAWS
pooling.LEVELS["second final"] = "final", 2 * pooling.DRAWS


def everything(pooled, level):
    return [each.result for each in pooled.scores(level, pooled.screens)]


def of_stage(log, stage):
    return [each for each in log if each.stage == stage]


def front(pooled, log):
    """The race on the log and on four random parts of it."""
    fine = {each.key: each for each in everything(pooled, "fine")}
    for seed in range(5):
        keys = {k for k in sorted(fine) if not seed or random.Random(f"{seed}{k}").random() < 0.8}
        again = replayed(pooled, [each for each in log if each.key in keys]).log
        truth, own = points_of(front_of(fine[key] for key in keys)), of_stage(again, "fine")
        shares = (matched_share(points_of(own), truth, MATCH.scaled(s)) for s in (1, 0.25))
        print(len(own), "fine,", len(of_stage(again, "final")), "final; matched", *shares)


def settled(pooled, campaign, log, question):
    evidence, taken = Evidence(campaign, log), Counter()
    while (plan := evidence.plan(question)).keys:
        taken[plan.stage] += len(plan.keys)
        taken["rounds"] += 1
        for each in pooled.scores(plan.stage, plan.keys):
            evidence.add(each.result)
            log = [*log, each.result]
    evidence = Evidence(campaign, log)  # A reader has no cache from the planning.
    order = pick_order(*evidence.rankings(question, ()))
    return next(filter(question.filters.admits, order), None), taken, evidence


def costs(campaign, results, question):
    ranking = Ranking(question.campaign_of(campaign), points(results))
    passing = ranking.passing(question.filters)
    return {point.key: ranking.training_cost(point, question.gpu_price) for point in passing}


def regret(pooled, campaign, question, pick, known=None):
    """Against the best of those `known`, or by the fine scores of all, under fresh draws."""
    keys = [*costs(campaign, known or everything(pooled, "fine"), question)][:RIVALS]
    fresh = [each.result for each in pooled.scores("fresh", [*keys, pick.key])]
    found = costs(campaign, fresh, Question(question.gpu_price))
    return found[pick.key] / min(found.values()) - 1


def questions(pooled, count):
    """Each budget is the cost of a member of the true fine front."""
    draw, members = random.Random(1), front_of(everything(pooled, "fine"))
    for member in draw.sample(members, min(count, len(members))):
        least = member.resilience if member.resilience < 0 else 0
        yield Question(draw.choice([3000, 10_000, 30_000]), Filters(member.cost, None, least))


def picks(pooled, log):
    log = replayed(pooled, log).log

    def judge(question):
        pick, taken, _ = settled(pooled, pooled.campaign, log, question)
        return regret(pooled, pooled.campaign, question, pick), taken

    with ThreadPoolExecutor(3) as threads:
        regrets, taken = zip(*threads.map(judge, questions(pooled, 16)), strict=True)
    over = sum(each > 0.005 for each in regrets)
    print(f"worst {max(regrets):.2%}, {over} of {len(regrets)} over;", sum(taken, Counter()))


def mean_of(results):
    step_s, resilience = (
        fmean(getattr(r, n) for r in results) for n in ("step_time_s", "resilience")
    )
    return replace(results[0], step_time_s=step_s, resilience=resilience)


def second_fine(pooled, log):
    """Fronts of one fine score and of the mean of two, both judged by a third."""
    first = of_stage(replayed(pooled, log).log, "fine")
    second, third = (pooled.results(level, first) for level in ("second fine", "fresh fine"))
    fresh, members = {each.key: each for each in third}, front_of(first)
    is_near = ~matched(
        points_of(members), points_of(first), MATCH._replace(cost=0, step_time=-0.015)
    )
    truth = points_of(front_of(third))
    for name, again in ("none", is_near & False), ("near", is_near), ("all", is_near | True):
        pairs = zip(first, second, again, strict=True)
        own = front_of(mean_of([a, b]) if is_again else a for a, b, is_again in pairs)
        share = matched_share(points_of(fresh[each.key] for each in own), truth)
        print(f"{name}: {again.sum()} more of {len(first)}, {share:.2%} of {len(truth)} matched")


def second_final(pooled, log):
    """Picks by one final score, and by the mean of two for leaders within two errors."""
    log, campaign, found, extra = replayed(pooled, log).log, pooled.campaign, [], 0
    for question in questions(pooled, 16):
        pick, _, evidence = settled(pooled, campaign, log, question)
        finals = evidence.rechecks["final"]
        own, by_key = (
            costs(campaign, finals.values(), question),
            {p.key: p for p in points(finals.values())},
        )
        tied = [finals[k] for k in own if own[k] <= own[pick.key] * (1 + pick.noise(by_key[k]))]
        levels = tied, pooled.results("second final", tied), pooled.results("fresh", tied)
        means = map(mean_of, zip(*levels[:2], strict=True))
        other = next(iter(costs(campaign, means, Question(question.gpu_price))))
        fresh = costs(campaign, levels[2], Question(question.gpu_price))
        found.append([fresh[key] / min(fresh.values()) - 1 for key in (pick.key, other)])
        extra += len(tied) * (len(tied) > 1)
        print(
            len(tied),
            f"tied, error {pick.error:.2%}, regrets",
            np.round(100 * np.array(found[-1]), 3),
        )
    print("worst %", 100 * np.max(found, axis=0), "mean %", 100 * np.mean(found, axis=0), extra)


def links(pooled, log):
    """Scores do not depend on the rates of failures, so one log serves all."""
    log = [each for each in replayed(pooled, log).log if each.stage not in ("final", "order")]
    for rate, price in [(0.0068, 30_000), (1, 30_000), (5, 30_000), *product((30, 100), PRICES)]:
        rates = {"link_per_year": rate, "port_failover": True, "deepep_failover": True}
        campaign, question = pooled.campaign.varied(failures=rates), Question(price)
        pick, taken, _ = settled(pooled, campaign, log, question)
        wide = [*costs(campaign, everything(pooled, "fine"), question)][:250]
        finals = [each.result for each in pooled.scores("final", wide)]
        lost = regret(pooled, campaign, question, pick, finals)
        print(f"{rate} a link a year, at {price}: regret {lost:.2%}", taken, flush=True)


if __name__ == "__main__":
    parser = pooling.parser_of(__doc__)
    parser.add_argument("--study", nargs="+", required=True)
    options = parser.parse_args()
    for file, pooled in pooling.each_campaign(options):
        for study in options.study:
            print(file.stem, study, flush=True)
            globals()[study.replace("-", "_")](pooled, pooled.logs[options.seeds[0]])
