"""A pick that is called settled is of the results and proposals that its standing weighed."""

import msgspec
import pytest

from fabricsearch.cli.client.remote import Remote
from fabricsearch.decision.filters import UNFILTERED, Question
from fabricsearch.decision.point import points
from fabricsearch.report.provisional import is_settled
from fabricsearch.report.recommendation import recommendation
from fabricsearch.service.server.web import picks
from fabricsearch.service.server.web.sources import Sources
from tests.cli.support import service_in, small

pytestmark = pytest.mark.xdist_group("racing picks")


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("racing")) as service:
        yield service


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(small(300, cluster={"gpus": 64, "gpu_price": 30_000}))
    campaign.wait()
    return campaign


def propose(campaign):
    """Have one more wiring re-checked, as another user might, and return its key."""
    rechecked = {result.key for result in campaign.results("fine")}
    point, *_ = points(r for r in campaign.results("screen") if r.key not in rechecked)
    return campaign.score(point.result.design, "fine", name="vendor").key


def after(monkeypatch, method, meanwhile, times=1):
    """Let something happen just after the first calls of one of the client's methods."""
    real, left = getattr(Remote, method), list(range(times))

    def interrupted(*arguments):
        answer = real(*arguments)
        if left:
            left.pop()
            meanwhile()
        return answer

    monkeypatch.setattr(Remote, method, interrupted)


def test_a_result_that_lands_while_the_overview_is_read_is_not_taken_for_settled(
    campaign, monkeypatch
):
    assert is_settled(campaign.overview())
    rechecked = {result.key for result in campaign.results("fine")}
    unchecked = next(r for r in campaign.results("screen") if r.key not in rechecked and r.cost)
    after(monkeypatch, "front", lambda: campaign.score(unchecked.design, "final"))
    assert not is_settled(campaign.overview())


def test_the_served_pick_leaves_out_what_landed_after_its_standing(campaign):
    before = campaign.answer(Question())
    late = propose(campaign)
    read, encode = campaign.overview(), msgspec.json.encode
    assert late in {point.key for point in read.ranking.wirings}
    parts = map(encode, (read.front, read.marked, read.other_marked, campaign.front("screen")))
    lines = b"\n".join(map(encode, read.every_result))
    sources = Sources(
        read.campaign,
        read.status,
        read.proposals,
        *parts,
        lines,
        encode(read.verdicts),
        encode(read.orders),
    )

    def shown(overview, filters):
        front = overview.front
        records = front.members, front.saved, overview.ranking.wirings, overview.proposals
        return recommendation(overview, filters), records

    served = picks._viewed(shown, sources, Question(), before.standing, before.proposals)
    assert encode(served) == encode(shown(before, UNFILTERED))


def test_a_client_leaves_out_what_landed_after_its_standing(campaign, monkeypatch):
    before, late = campaign.answer(Question()), []
    after(monkeypatch, "marked", lambda: late.append(propose(campaign)))
    overview = campaign.answer(Question())
    assert late and late[0] not in {point.key for point in overview.ranking.wirings}
    assert is_settled(overview) and recommendation(overview) == recommendation(before)


def test_a_client_settles_again_if_a_proposal_came_meanwhile(campaign, monkeypatch):
    late = []
    after(monkeypatch, "settle", lambda: late.append(propose(campaign)))
    overview = campaign.answer(Question())
    assert is_settled(overview) and overview.standing.upto == campaign.front().upto
    assert late[0] in {proposal.key for proposal in overview.proposals}


def test_a_client_gives_up_on_proposals_that_never_stop(campaign, monkeypatch):
    monkeypatch.setattr("fabricsearch.cli.client.source._STANDING_TRIES", 2, raising=False)
    after(monkeypatch, "settle", lambda: propose(campaign), times=2)
    answer = campaign.pick()
    assert not answer.settled and "provisional" in " ".join(answer.notes)


def test_the_own_answer_is_not_vouched_for_by_a_later_standing(campaign, monkeypatch):
    propose(campaign)
    after(monkeypatch, "verdicts", campaign.settle)
    overview = campaign.own_answer()
    assert is_settled(overview) and overview.standing.upto == overview.front.upto


def test_an_extension_after_the_standing_leaves_the_pick_provisional(campaign, monkeypatch):
    after(monkeypatch, "settle", lambda: campaign.extend(1_000_000))
    try:
        assert not campaign.pick().settled
    finally:
        campaign.cancel()
