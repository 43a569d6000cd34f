"""A list without counts does not keep the same wiring of the search's from the pick."""

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.report.exports.formats import export
from fabricsearch.report.proposed import needs_counts
from tests.cli.support import service_in, small


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("lists"), workers=1) as service:
        yield service.client


def finished(client, evaluations):
    sent = small(search={"evaluations": evaluations, "start_from_known": False})
    sent |= {"cluster": {"gpus": 16}, "limits": {"max_tiers": 1}}
    (campaign := client.submit(sent)).wait()
    return campaign


def score_as_a_list(campaign, result, stage):
    _, data = export(campaign.input(), result.design, "cables").packed()
    saved = campaign.score(CableList(data.decode("utf-8-sig")), stage, name="vendor")
    assert saved.key == result.key and needs_counts(saved)


def check_can_be_picked(campaign, key, stage):
    names = [point.name for point in campaign.overview(stage).ranking.wirings if point.key == key]
    assert len(names) == 1 and "vendor" not in names[0]


def first_new(results, known):
    keys = {result.key for result in known}
    return next(r for r in results if not (r.known_as or r.needs_second_class or r.key in keys))


def test_a_list_that_is_rechecked_after_the_search_has_screened_its_wiring(client):
    campaign = finished(client, 300)
    found = first_new(campaign.results("all"), campaign.results("fine"))
    score_as_a_list(campaign, found, "fine")
    check_can_be_picked(campaign, found.key, "fine")
