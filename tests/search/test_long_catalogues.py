"""What a search holds before its first proposal does not grow with the catalogue."""

import json
from random import Random

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.survey import MOST_ALIGNED, MOST_LISTED, Survey
from tests.cli.support import small

SPEEDS = 200, 400


def catalogue(speeds=SPEEDS, cards=None):
    hardware = {
        "switches": [
            {"name": f"s{n}", "price": 400 * n, "ports": {g: n * 400 // g for g in speeds}}
            for n in range(16, 80, 4)
        ],
        "nics": [{"name": f"n{g}", "ports": 2, "gbps": g, "price": 4 * g} for g in speeds],
        "cables": [{"name": f"c{g}", "gbps": g, "max_m": 500, "price": g} for g in speeds],
    }
    values = small(cluster={"gpus": 512, "host_gbps": 900}, hardware=hardware)
    values["workloads"][0]["global_batch"] = 512
    if cards:
        values["limits"] = {"max_nics_per_gpu": cards}
    return parse_campaign(json.dumps(values).encode())


def test_a_survey_lists_little_more_than_it_owes():
    assert len(Survey(Space(catalogue()), Random(0)).listed) < 2 * (MOST_LISTED + MOST_ALIGNED)


def test_a_listing_is_sampled_from_all_over_a_catalogue_that_is_too_long_for_it(monkeypatch):
    monkeypatch.setattr("fabricsearch.fabric.space.structures.MOST_WISHES", 2000)
    plain = Space(catalogue()).plain
    wishes = plain.wishes()
    assert len(wishes) <= 3 * 2000 and len(plain.aligned()) <= 2 * 2000
    leaves = [wish.tiers[0] for wish in wishes if not wish.bundles]
    assert {tier.gbps for tier in leaves} == set(SPEEDS)
    assert min(tier.group for tier in leaves) < 16 < 64 < max(tier.group for tier in leaves)


def test_the_ways_to_share_many_ports_are_sampled(monkeypatch):
    monkeypatch.setattr("fabricsearch.fabric.space.regular._MOST_WAYS", 20)
    ways = Space(catalogue((100, *SPEEDS), cards=4)).regular.ways
    assert len(ways(1)) == 3 * 4 * 2
    assert [len(ways(count)) for count in (2, 3)] == [20, 20] and len(ways(4)) <= 20
