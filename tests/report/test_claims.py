"""Every claim of a report holds against the saved results, searched or drawn at random."""

import json
import random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.failures import Failures
from fabricsearch.client import Saved
from fabricsearch.search.front import front_of
from tests.cli.support import service_in
from tests.report import samples
from tests.report.test_pick import homed, rough
from tests.report.test_verdicts import folder_of
from validation.claims import false_claims

OFTEN = {"link_per_year": 2, "optic_per_year": 1, "switch_per_year": 2}


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("claims"), workers=1) as service:
        yield service


@pytest.mark.parametrize(
    ("cluster", "changes"),
    [
        ({}, {}),
        ({"nic_failover": "server"}, {"failures": OFTEN}),
        ({"gpu_price": 9000}, {"failures": OFTEN | {"port_failover": False}}),
    ],
)
def test_searched_campaigns(service, cluster, changes):
    campaign = service.client.submit(json.loads(samples.campaign_text(**cluster)) | changes)
    assert campaign.wait().state == "done"
    campaign.score("dragonfly", "fine", name="vendor")
    assert len(list(campaign.results("fine"))) > len(campaign.front().members) > 1
    assert list(false_claims(campaign)) == []


def drawn(draw, number):
    ports, cost = draw.choice([1, 2]), draw.randrange(100, 200)
    resilience = draw.uniform(0.7, 1) if ports == 2 else -draw.choice([0.125, 0.5, 1])
    step_s = 1 + draw.uniform(0, 1) ** 4 * 9000 / cost**2
    fields = {"step_time_error_s": draw.choice([0, 0.004]), "watts": draw.randrange(10, 20)}
    fields["known_as"] = draw.choice([None] * 8 + ["hpn", "zcube"])
    needs = homed(number, ports, copper=draw.randrange(64)).needs
    return samples.result(
        number, cost, step_s, resilience, needs=needs, position=number + 1, **fields
    )


@pytest.mark.parametrize("seed", range(16))
def test_random_results(tmp_path, seed):
    draw = random.Random(seed)
    results = [drawn(draw, number) for number in range(draw.choice([3, 20, 80]))]
    rates = Failures(**OFTEN, port_failover=bool(seed % 2))
    campaign = samples.campaign().model_copy(update={"failures": rates})
    folder_of(tmp_path, "done", results, [], campaign, front_of)
    assert list(false_claims(Saved(tmp_path), gpu_prices=(0, 1, 30))) == []


@pytest.mark.parametrize("seed", range(4))
def test_resiliences_that_are_close_and_unequally_rough(tmp_path, seed):
    draw, results = random.Random(seed), []
    for number in range(20):
        scores = draw.randrange(100, 200), draw.uniform(1, 1.02), draw.uniform(0.75, 0.78)
        result = rough(number, *scores, 0, draw.choice([0.0001, 0.003, 0.01]))
        results.append(replace(result, position=number + 1, failure_slowdown=draw.uniform(1, 2)))
    campaign = samples.campaign().model_copy(update={"failures": Failures(**OFTEN)})
    folder_of(tmp_path, "done", results, [], campaign, front_of)
    assert list(false_claims(Saved(tmp_path), gpu_prices=(0, 1, 30))) == []
