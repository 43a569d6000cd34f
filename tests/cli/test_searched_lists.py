"""A list without counts does not keep the same wiring of the search's from the pick."""

import pytest

from fabricsearch.cli.local.report import write_unpriced_report
from fabricsearch.client import Saved
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.fabric.design import CableList
from fabricsearch.report.exports.formats import export
from tests.cli.support import service_in, small


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("lists"), workers=1) as service:
        yield service.client


def finished(client, evaluations, **search):
    sent = small(search={"evaluations": evaluations, "start_from_known": False} | search)
    sent |= {"cluster": {"gpus": 16}, "limits": {"max_tiers": 1}}
    (campaign := client.submit(sent)).wait()
    return campaign


def as_a_list(campaign, result):
    _, data = export(campaign.input(), result.design, "cables").packed()
    return CableList(data.decode("utf-8-sig"))


def score_as_a_list(campaign, result, stage):
    saved = campaign.score(as_a_list(campaign, result), stage, name="vendor")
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


@pytest.mark.parametrize("stages", [["fine"], ["screen", "fine"]])
def test_the_report_for_a_vendor_has_a_searched_pick_that_a_list_has_too(client, tmp_path, stages):
    pick = finished(client, 300).named("recommended")
    begun = (finished(client, 1, seed=seed) for seed in range(1, 20))
    campaign = next(each for each in begun if pick.key not in {r.key for r in each.results("all")})
    for stage in stages:
        campaign.score(as_a_list(campaign, pick), stage)
    campaign.extend(300)
    campaign.wait()
    assert campaign.named("recommended").key == pick.key
    write_unpriced_report(campaign, campaign.whole_overview(), "", path := tmp_path / "r.html")
    assert pick.key[:8] in (page := path.read_text())
    campaign.archive(tmp_path / "a.zip")
    for source in campaign, Saved(tmp_path / "a.zip"):
        write_unpriced_report(source, source.whole_overview(), "", path)
        assert path.read_text() == page
