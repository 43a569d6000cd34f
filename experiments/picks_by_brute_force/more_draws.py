"""Vary what a fine score may spend on further draws, and judge its front by far closer scores.

    python -m experiments.picks_by_brute_force.more_draws FOLDER CAMPAIGN --seeds 1 \
        --evaluations 2000

Where no job has a prior, as on `256-hashed`, a price of 0 gives the draws of 0.8.0.
"""

from concurrent.futures import ProcessPoolExecutor
from itertools import product, repeat

import numpy as np

from experiments.picks_by_brute_force.compare import of_stage
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import matched_share
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.fine import priors, quick
from validation import pooled as pooling


def scored(campaign_json, design, level, price):
    quick.PRICE_S, quick._WITHOUT_PRIOR = price * priors.PRICE_S, 1
    return pooling.scored_at(campaign_json, level, design)


def all_scored(pooled, *terms):
    designs = [each.design for each in of_stage(*pooled.logs.values(), "fine")]
    with ProcessPoolExecutor(usable_cores()) as pool:
        text = pooled.campaign.model_dump_json()
        timed = list(pool.map(scored, repeat(text), designs, *map(repeat, terms)))
    return [each.result for each in timed], sum(each.cpu_s for each in timed)


if __name__ == "__main__":
    for _, pooled in pooling.each_campaign(pooling.parser_of(__doc__).parse_args()):
        true = {each.key: each for each in all_scored(pooled, "second fine", 16)[0]}
        for level, price in product(("fine", "fresh fine"), (0, 1, 4)):
            own, cpu_s = all_scored(pooled, level, price)
            off = np.std([each.step_time_s / true[each.key].step_time_s for each in own])
            members = points_of(true[each.key] for each in front_of(own))
            share = matched_share(members, points_of(front_of(true.values())))
            print(f"{level}, {price}: {share:.2%}, off by {off:.3%}, {cpu_s:.0f} s", flush=True)
