"""A service gives an archived campaign the picks that its archive's file gives."""

import json

from fabricsearch.client import Saved
from fabricsearch.report.filters import Filters
from fabricsearch.report.pick import cautions
from fabricsearch.simulate.result import STAGES
from tests.cli.support import service_in
from tests.report import samples


def check_the_picks(campaign, file):
    """Returns the keys of those that are off the front."""
    campaign.wait()
    campaign.archive(file)
    off_the_front = set()
    for stage in STAGES:
        whole, kept = Saved(file).overview(stage), campaign.overview(stage)
        assert cautions(kept) == cautions(whole)
        wirings, picks = whole.ranking.wirings, set()
        filters = [Filters(p.cost, p.step_time_s, p.resilience, p.watts) for p in wirings]
        for price in (0, 30_000):
            ours, theirs = (each.at_gpu_price(price).ranking for each in (kept, whole))
            for each in filters:
                assert ours.passing(each)[0] == theirs.passing(each)[0]
                assert kept.ranking.passing(each)[0] == whole.ranking.passing(each)[0]
                picks.add(ours.passing(each)[0].key)
        off_the_front |= picks - {r.key for r in (*kept.front.members, *kept.marked)}
    for key in off_the_front:
        assert campaign.named(key[:12]).key == key
    return off_the_front


def test_every_budget_and_power_limit_gives_the_same_pick(tmp_path):
    """What a search finds depends on timing, so not each has a pick that is off its front.

    Every search must pass, and they go on until one has had such a pick.
    """
    sent = json.loads(samples.campaign_text(evaluations=500))
    with service_in(tmp_path, workers=1) as service:
        assert any(
            check_the_picks(service.client.submit(with_seed(sent, n)), tmp_path / f"{n}.zip")
            for n in range(8)
        )


def with_seed(sent, step):
    search = sent["search"]
    return {**sent, "search": {**search, "seed": search.get("seed", 0) + step}}
