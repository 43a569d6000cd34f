"""Search for the final wiring alone, and weigh its phases only in the pick. See journal/growth.md.

python -m experiments.phases_afterwards.compare CAMPAIGN EVALUATIONS SEED...
"""

import sys
from contextlib import suppress
from pathlib import Path

from fabricsearch.report.point import points
from fabricsearch.report.ranking import Ranking

from benchmarks.evaluator import searched, seeded
from benchmarks.growth import with_phases
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import matched_share
from fabricsearch.simulate.evaluator import Evaluator


def front(evaluator, evaluations):
    return front_of(each for each in searched(evaluator, evaluations) if each.stage == "screen")


def compare(campaign, evaluations):
    gpus = campaign.cluster.gpus
    phased, afterwards = Evaluator(with_phases(campaign, gpus // 4, gpus // 2, gpus)), []
    for member in front(Evaluator(with_phases(campaign)), evaluations):
        with suppress(Unbuildable):
            afterwards.append(phased.score(phased.prepare(member.design), "screen"))
    fronts = {"afterwards": afterwards, "in the search": front(phased, evaluations)}
    every = [member for own in fronts.values() for member in own]
    ranking = Ranking(phased.campaign, points(every))
    least = ranking.training_cost(ranking.order[0], ranking.gpu_price)
    for name, own in fronts.items():
        cost = min(ranking.training_cost(each, ranking.gpu_price) for each in points(own))
        share = matched_share(points_of(own), points_of(front_of(every)))
        print(f"{name}: pick {cost / least - 1:+.2%}, matches {share:.1%} of the joint front")


if __name__ == "__main__":
    for seed in sys.argv[3:]:
        compare(seeded(load_campaign(Path(sys.argv[1])), int(seed)), int(sys.argv[2]))
