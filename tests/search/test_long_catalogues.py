"""What a search holds before its first proposal does not grow with the catalogue."""

import json
from random import Random

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.survey import MOST_ALIGNED, MOST_LISTED, Survey
from tests.cli.support import small
from tests.open_bugs import open_bug

SPEEDS = 200, 400


@open_bug("long-catalogue-never-starts")
def test_a_survey_lists_little_more_than_it_owes():
    hardware = {
        "switches": [
            {"name": f"s{n}", "price": 400 * n, "ports": {g: n * 400 // g for g in SPEEDS}}
            for n in range(16, 80, 4)
        ],
        "nics": [{"name": f"n{g}", "ports": 2, "gbps": g, "price": 4 * g} for g in SPEEDS],
        "cables": [{"name": f"c{g}", "gbps": g, "max_m": 500, "price": g} for g in SPEEDS],
    }
    values = small(cluster={"gpus": 512, "host_gbps": 900}, hardware=hardware)
    values["workloads"][0]["global_batch"] = 512
    campaign = parse_campaign(json.dumps(values).encode())
    assert len(Survey(Space(campaign), Random(0)).listed) < 2 * (MOST_LISTED + MOST_ALIGNED)
