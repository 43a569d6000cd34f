"""The design that lost in journal/one-cost-a-wiring.md: order only the front, until it is still.

python -m experiments.orders_until_still.replay FOLDER...

It replays that on the re-checks of finished runs, and then goes on to their contenders.
"""

import sys
import time

from fabricsearch.client import Saved
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator


def replay(folder):
    campaign, fine = Saved(folder).input(), list(Saved(folder).results("fine"))
    evaluator, orders, began_s = Evaluator(campaign), Orders(), time.process_time()

    def contenders(results):
        return [point.result for point in Ranking(campaign, points(results)).contenders()]

    for chosen in front_of, contenders:
        rounds = 0
        while new := [r for r in chosen(orders.payable(fine)) if r.key not in orders.by_key]:
            rounds += 1
            for member in new:
                orders.add(evaluator.score(evaluator.prepare(member.design), "order"))
        print(
            f"{folder}, {chosen.__name__}: {len(orders.by_key)} of {len(fine)} are ordered,"
            f" in {rounds} rounds and {time.process_time() - began_s:.0f} core-seconds"
        )


if __name__ == "__main__":
    for each in sys.argv[1:]:
        replay(each)
