"""A service gives an archived campaign the picks that its archive's file gives."""

import json

from fabricsearch.client import Saved
from fabricsearch.decision.filters import Filters
from fabricsearch.report.pick import cautions
from fabricsearch.simulate.result import STAGES
from tests.cli.support import service_in
from tests.report import samples

FAILURES = {"optic_per_year": 50, "restart_minutes": 600, "repair_minutes": 10_000}
"""So costly that dozens of picks are off the front, whatever a search finds."""


def test_every_budget_and_power_limit_gives_the_same_pick(tmp_path):
    sent = json.loads(samples.campaign_text(evaluations=500)) | {"failures": FAILURES}
    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(sent)
        campaign.wait()
        campaign.archive(tmp_path / "a.zip")
        off_the_front = set()
        for stage in STAGES:
            whole, kept = Saved(tmp_path / "a.zip").overview(stage), campaign.overview(stage)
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
        assert off_the_front
        for key in off_the_front:
            assert campaign.named(key[:12]).key == key
