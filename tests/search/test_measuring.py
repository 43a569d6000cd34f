"""The commands that judge whole runs."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.search import shares
from fabricsearch.fabric.textbook import textbook_builds
from tests.report.test_offers import parsed
from tests.search.world import scored, small_campaign
from validation.judging import judged
from validation.pooled import Pooled, Timed


def test_each_offers_wiring_is_scored_under_its_own_campaign(tmp_path):
    campaign = parsed()
    genome = next(iter(textbook_builds(campaign.for_offer("acme")))).genome
    log = [
        scored(o, 1, 1, 1, "bound", design=replace(genome, offer=o)) for o in campaign.by_offer()
    ]
    with ThreadPoolExecutor(1) as pool:
        pooled = Pooled(campaign, {1: log}, tmp_path / "scores", pool)
        acme, dear = pooled.scores("screen", ["acme", "dear"])
    assert acme.result.cost < dear.result.cost


def test_fresh_scores_use_other_draws(tmp_path):
    campaign = small_campaign()
    builds = [each.genome for each in textbook_builds(campaign)][:4]
    with ThreadPoolExecutor(1) as pool:
        pooled = Pooled(campaign, {}, tmp_path / "scores", pool)
        screens = pooled.screened(builds)
        fine, fresh = (pooled.results(level, screens) for level in ("fine", "fresh fine"))
    assert [each.cost for each in fine] == [each.cost for each in fresh]
    assert [each.step_time_s for each in fine] != [each.step_time_s for each in fresh]
    assert Pooled(campaign, {}, tmp_path / "scores", None).results("fresh fine", screens) == fresh


def test_luck_flatters_no_front_and_a_miss_stays_only_if_final_scores_show_it_too(tmp_path):
    """A row has a cost, and the steps by the run, by fresh fine scores and by fresh final ones."""
    rows = {"own": (110, 0.98, 1, 1), "real": (105, 1, 0.99, 0.998), "noise": (104, 1.01, 1, 1.2)}
    saved = [scored(key, row[0], row[1], 0.5, "fine") for key, row in rows.items()]
    fresh = [
        Timed(level, replace(each, step_time_s=rows[each.key][place]), 0)
        for place, level in ((2, "fresh fine"), (3, "fresh"))
        for each in saved
    ]
    fresh[-1].result = replace(fresh[-1].result, cost=110)
    (tmp_path / "scores").write_bytes(msgspec.json.Encoder().encode_lines(fresh))
    pooled = Pooled(small_campaign(), {1: saved}, tmp_path / "scores", None)
    cells = judged(pooled, saved[:1], saved[1:], 5).cells()
    assert cells == ["0.0 / 0.0 / inf", "50.0 / 50.0 / 4.8", "0.0 / 0.0 / inf", "1 of 2", "MISSED"]
    assert judged(pooled, saved[:1], saved[1:], 0).confirmed.share == 0


def test_shares_hold_every_ask_once_and_about_equal_work():
    design = scored("any", 1, 1, 1).design
    asks = [shares.Ask(str(n // 100), str(n), design, 1 + n // 100 * 3) for n in range(300)]
    parts = [shares.Asks({}, asks).share(index, 7) for index in range(7)]
    assert sorted(int(ask.level) for part in parts for ask in part) == list(range(300))
    assert all(abs(sum(ask.likely_s for ask in part) - 1200 / 7) <= 7 for part in parts)


def test_a_confirmed_overpay_counts_the_cheapest_member_that_will_do():
    """Three nearer members are too slow, and the only one that is clearly as fast is dear."""
    rows = [(99.7, 1.008), (99.8, 1.007), (99.9, 1.006), (102, 1.004), (120, 0.99), (100, 1)]
    saved = [scored(n, *row, 0.5, "fine") for n, row in enumerate(rows)]
    pooled = Pooled(small_campaign(), {1: saved}, None, None)
    for level, each in product(("fresh fine", "fresh"), saved):
        pooled.keep(each.key, Timed(level, each, 0))
    assert judged(pooled, saved[:-1], saved[-1:], 5).confirmed.overpay == pytest.approx(0.02)
