"""The recommendation, against sums worked by hand and against trying every wiring."""

import dataclasses
import json
from types import SimpleNamespace

import msgspec
import pytest

from fabricsearch.campaign.failures import Failures
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import UNFILTERED, Filters, Question
from fabricsearch.decision.point import points
from fabricsearch.decision.records import Proposal
from fabricsearch.decision.shortlist import shortlist, shortlist_section
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pricing.needs import Band, Needs
from fabricsearch.importing.notes import NOTE_MARK, checked_note
from fabricsearch.report.overview import Overview, benchmark_sections
from fabricsearch.report.pages import front_page
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.service.pool.requote import changes_to_scores
from tests.report import samples
from tests.report.samples import random_members, result

YEAR_MINUTES = 525_600
RATES = Failures(
    link_per_year=1, optic_per_year=2, switch_per_year=3, repair_minutes=100, port_failover=True
)


def overview(members, marked=(), rates=None, **cluster):
    campaign = samples.campaign(**cluster).model_copy(
        update={"failures": rates or Failures(port_failover=True)}
    )
    return Overview(campaign, samples.status(), samples.front(members), list(marked))


def homed(number, ports, cost=100, copper=0, **fields):
    """64 GPUs on two switches, which ten optical links join."""
    gbps, links = 400 // ports, 64 * ports + 10
    bands = Band(gbps, 1, 4, copper, 0), Band(gbps, 5, 60, links - copper, 0)
    needs = msgspec.msgpack.encode(Needs(1, ((((gbps, ports),), 64),), (), bands))
    return result(number, cost, 1.0, 0.8 if ports > 1 else -0.5, needs=needs, **fields)


def test_a_link_stops_a_gpu_that_has_no_other():
    campaign = overview([], rates=RATES).campaign
    stops = 24 * 1 + 40 * (1 + 2 * 2) + 2 * 3
    expected = stops, 10 * 5, pytest.approx(stops * 25 / YEAR_MINUTES)
    assert downtime(homed(1, 1, copper=24), campaign) == expected


def test_a_link_only_slows_a_gpu_that_has_another():
    campaign = overview([], rates=RATES).campaign
    minutes = 100 * (128 * 5 * 0.04 / 1.04 + 10 * 5 * 0.005 / 1.005 + 2 * 3 * 0.1 / 1.1)
    assert downtime(homed(1, 2), campaign) == (0, 696, pytest.approx(minutes / YEAR_MINUTES))
    crippled = downtime(homed(1, 2, failure_slowdown=1000.0), campaign)
    assert crippled.lost == pytest.approx(696 * 25 / YEAR_MINUTES)


def test_a_second_port_only_adds_stops_if_the_library_cannot_fail_over():
    campaign = overview([], rates=RATES.model_copy(update={"port_failover": False})).campaign
    assert downtime(homed(1, 2), campaign).stops == 128 * 5 + 2 * 3


def test_relaying_saves_a_job_from_links_and_small_jobs_lose_less():
    campaign = overview([], rates=RATES).campaign
    assert (
        downtime(homed(1, 1), overview([], rates=RATES, nic_failover="server").campaign).stops == 6
    )
    tenants = [workload.model_copy(update={"copies": 4}) for workload in campaign.workloads]
    shared = downtime(homed(1, 1), campaign.model_copy(update={"workloads": tenants}))
    assert shared.lost == pytest.approx(downtime(homed(1, 1), campaign).lost / 4)


@pytest.mark.parametrize(("rates", "ports"), [(RATES, 2), (Failures(), 1)])
def test_a_second_port_pays_only_if_links_fail_often_enough(rates, ports):
    members = {1: homed(1, 1, cost=1000), 2: homed(2, 2, cost=1020)}
    seen = overview(list(members.values()), rates=rates, gpu_price=160)
    assert pick_rows(seen)[0].point.result == members[ports]
    assert ("One switch can cut off" in str(pick_section(seen).sentences)) == (ports == 1)


def least_cost(members, price, campaign):
    return min(
        members,
        key=lambda m: (64 * price + m.cost) * m.step_time_s * (1 + downtime(m, campaign).lost),
    )


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("price", [0, 3, 100])
def test_the_pick_trains_for_least_among_what_passes(seed, price):
    members = random_members(seed)
    seen = overview(members, gpu_price=price)
    for budget in (300, 600, None):
        passing, filters = [m for m in members if m.cost <= (budget or 1e9)], Filters(budget)
        [pick] = (f.result for f in shortlist(seen.ranking, filters) if "recommended" in f.roles)
        assert pick == least_cost(passing, price, seen.campaign)
        assert pick == pick_rows(seen, filters)[0].point.result


@pytest.mark.parametrize("seed", range(10))
def test_each_finalist_wins_at_its_prices_and_no_others(seed):
    seen = overview(random_members(seed))
    finalists = shortlist(seen.ranking)
    for price in (1.3**n for n in range(-10, 40)):
        [winner] = (
            f.result
            for f in finalists
            if f.gpu_prices and f.gpu_prices[0] <= price < (f.gpu_prices[1] or 1e99)
        )
        assert winner == least_cost([f.result for f in finalists], price, seen.campaign)


@pytest.mark.parametrize("seed", range(10))
def test_a_filter_that_the_knee_passes_leaves_it_the_pick(seed):
    seen = overview(random_members(seed))
    knee = pick_rows(seen)[0].point
    assert pick_rows(seen, Filters(knee.cost, knee.step_time_s))[0].point == knee
    assert pick_rows(seen, Filters(knee.cost - 1))[0].point.cost < knee.cost
    assert pick_section(seen, Filters(1)).sentences[0] == "Nothing passes the filters."


def test_the_opening_names_the_neighbours_and_the_gain_over_the_textbook():
    scores = [(500, 1.5), (900, 1.2), (1000, 1.0), (1010, 0.9999), (2000, 0.99)]
    members = [result(n, *score, 0.5) for n, score in enumerate(scores)]
    textbook = [
        result(8, 1740, 1.0, 0.5, known_as="hpn"),
        result(9, 900, 2.0, 0.5, known_as="zcube"),
    ]
    section = pick_section(overview(members, textbook, gpu_price=100))
    assert section.title == "Recommended: 00000002"
    assert [(row[0], row[1], row[-1]) for row in section.table.rows[1:]] == [
        ("To spend less", "00000001", "+18.4%"),
        ("To spend more", "00000004", "+12.4%"),
        ("Best textbook design", "00000008 (hpn)", "+10.0%"),
    ]
    assert "would cost 740 more on the best textbook design" in section.sentences[2]
    assert section.sentences[0].startswith("Do not order yet: the search was too short to trust")


def words(seen, filters=UNFILTERED):
    return " ".join(pick_section(seen, filters).sentences)


def test_without_a_price_fewer_gpus_cut_off_buy_nothing():
    members = [result(1, 100, 1.0, -1.0), result(2, 110, 1.05, -0.125), result(3, 90, 1.2, -1.0)]
    rows = pick_rows(overview(members))
    assert [(why, point.result) for why, point in rows] == [
        ("Recommended", members[0]),
        ("To spend less", members[2]),
    ]


@pytest.mark.parametrize(
    ("step_s", "resilience", "is_offered"),
    [(0.9995, 0.505, False), (0.998, 0.5, True), (1.0, 0.52, True)],
)
def test_more_money_must_buy_more_than_noise(step_s, resilience, is_offered):
    members = [result(1, 100, 1.0, 0.5), result(2, 200, step_s, resilience)]
    rows = pick_rows(overview(members, gpu_price=1))
    assert [row.why for row in rows] == ["Recommended", *["To spend more"] * is_offered]


def rough(number, cost, step_s, resilience, error=0.0, failure_error=0.0):
    errors = {"step_time_error_s": error, "failure_error": failure_error}
    return result(number, cost, step_s, resilience, needs=homed(number, 2).needs, **errors)


@pytest.mark.parametrize(("error", "is_offered"), [(0.002, True), (0.01, False)])
def test_more_money_must_buy_more_resilience_than_its_own_error(error, is_offered):
    members = [rough(1, 100, 1.0, 0.755, 0, error), rough(2, 200, 1.0, 0.775, 0, error)]
    rows = pick_rows(overview(members, gpu_price=1))
    assert [row.why for row in rows] == ["Recommended", *["To spend more"] * is_offered]
    cheap, dear = points(members)
    assert cheap.ties_with(dear) == cheap.matches(dear) != is_offered


@pytest.mark.parametrize(
    ("step_s", "resilience", "errors", "pick"),
    [
        (1.0, 0.775, (0, 0.002), 1),
        (1.0, 0.775, (0, 0.01), 0),
        (0.993, 0.755, (0.001, 0.01), 1),
        (0.993, 0.755, (0.004, 0.01), 0),
    ],
)
def test_the_knee_pays_for_no_lead_that_is_within_the_error(step_s, resilience, errors, pick):
    members = [rough(1, 100, 1.0, 0.755, *errors), rough(2, 101, step_s, resilience, *errors)]
    seen = overview(members)
    assert pick_rows(seen)[0].point.result == members[pick]
    roles = {role: f.result for f in shortlist(seen.ranking) for role in f.roles}
    assert pick or all(roles[role] == members[0] for role in roles if role.startswith("leans"))


@pytest.mark.parametrize(("error", "winner"), [(0.001, 1), (0.005, 0)])
def test_the_most_resilient_pays_for_no_lead_that_is_within_the_error(error, winner):
    members = [rough(1, 100, 1.0, 0.765, 0, error), rough(2, 150, 1.0, 0.771, 0, error)]
    roles = {role: f.result for f in shortlist(overview(members).ranking) for role in f.roles}
    assert roles["most resilient"] == members[winner]


def test_a_rough_best_does_not_excuse_what_an_exact_one_is_surely_more_resilient_than():
    scores = [(0.760, 0.0001), (0.768, 0.0001), (0.771, 0.01)]
    members = [rough(n, 100 + n, 1.0, score, 0, error) for n, (score, error) in enumerate(scores)]
    roles = {role: f.result for f in shortlist(overview(members).ranking) for role in f.roles}
    assert roles["most resilient"] == members[1]


def test_no_finalist_off_the_front_is_surely_more_resilient_than_the_most_resilient():
    members = [rough(1, 100, 1.0, 0.760, 0, 0.0001), rough(2, 101, 1.0, 0.771, 0, 0.01)]
    steady = msgspec.structs.replace(rough(3, 102, 1.0, 0.768, 0, 0.0001), failure_slowdown=1.0)
    seen = overview(members, [steady], RATES, gpu_price=10**6)
    roles = {role: f.result for f in shortlist(seen.ranking) for role in f.roles}
    assert (roles["recommended"], roles["most resilient"]) == (steady, members[1])


def test_the_knee_does_not_slide_down_a_chain_of_ties():
    members = [rough(n, 100 + n, 1 - 0.007 * n, 0.8, error=0.003) for n in range(4)]
    assert pick_rows(overview(members))[0].point.result == members[2]


def test_a_wiring_that_is_worse_on_every_count_does_not_move_the_knee():
    members = [result(1, 100, 1.05, 0.5), result(2, 130, 1.0, 0.6)]
    beaten = result(3, 105, 1.24, 0.0)
    alone, seen = overview(members), overview(members, [beaten])
    assert pick_rows(seen)[0] == pick_rows(alone)[0]
    assert pick_rows(seen)[0].point.result == members[1]


def test_the_least_training_cost_may_be_off_the_front():
    rates = RATES.model_copy(update={"port_failover": False})
    two_ports, one_port = homed(1, 2, cost=990), homed(2, 1, cost=1000)
    seen = dataclasses.replace(
        overview([two_ports], rates=rates, gpu_price=160), every_result=[two_ports, one_port]
    )
    assert pick_rows(seen)[0].point.result == one_port
    assert "00000001 beats it on the front's scores, but loses more" in words(seen)
    assert "filter for" not in words(seen)
    assert "stop a job about 646 times a year" in words(seen, Filters(min_resilience=0))


def test_a_slow_pick_says_how_slow_and_is_the_cheapest_finalist():
    members = [result(1, 100, 1.6, 0.5), result(2, 500, 1.0, 0.5)]
    seen = overview(members, gpu_price=1)
    assert "Its step is 60.0% longer than that of 00000002" in words(seen)
    assert {"recommended", "cheapest"} <= set(shortlist(seen.ranking)[0].roles)


def test_spare_gpus_stop_no_job():
    campaign = overview([], rates=RATES).campaign
    small = [workload.model_copy(update={"gpus": 16}) for workload in campaign.workloads]
    stops = downtime(homed(1, 1), campaign.model_copy(update={"workloads": small})).stops
    assert stops == downtime(homed(1, 1), campaign).stops / 4


def test_a_second_port_saves_nothing_where_the_first_one_s_switch_is_needed():
    campaign = overview([], rates=RATES).campaign
    assert (
        downtime(homed(1, 2, gpus_cut_off=64, lifelines=(64, 0)), campaign).stops == 64 * 5 + 2 * 3
    )


def test_a_leaf_s_only_uplink_stops_a_job():
    tree = homed(1, 1, switches=11, lifelines=(64, 10))
    assert downtime(tree, overview([], rates=RATES).campaign).stops == (64 + 10) * 5 + 11 * 3


def test_a_result_without_switches_or_power_is_shown_and_passes_no_power_filter():
    bare = result(1, 100, 1.0, 0.5, switches=None, watts=None, failure_slowdown=None)
    assert "00000001" in front_page(overview([bare])).parts["shortlist"]
    assert points([bare])[0].cells()[-2:] == ["n/a", "n/a"]
    assert pick_rows(overview([bare]), Filters(max_watts=1e9)) == []


def test_prices_in_millions_keep_their_figures():
    section = pick_section(overview([result(1, 0.6704, 1.0, 0.5)], gpu_price=0.035))
    assert section.table.rows[0][3] == "0.6704"
    assert "(2.9104, at 0.03500 a GPU)" in section.sentences[1]


def test_a_search_that_left_wirings_out_is_not_called_complete():
    left_out = SimpleNamespace(left_out=[object()], unchecked=0)
    status = samples.status(stopped_because="exhausted", search=left_out, message="Which ones.")
    seen = dataclasses.replace(overview([result(1, 100, 1.0, 0.5)]), status=status)
    assert words(seen).startswith("Do not order yet: some wirings could not be scored")
    assert words(seen).endswith("Which ones.")


def test_no_score_depends_on_the_price_or_the_rates():
    assert not changes_to_scores(samples.campaign(), overview([], [], RATES, gpu_price=9).campaign)


@pytest.mark.parametrize(("dac_price", "optics"), [(100, 0), (5000, 2 * 64)])
def test_a_short_link_has_optics_if_the_bill_buys_those(dac_price, optics):
    file = json.loads(samples.campaign_text(switch_space_u=40))
    file["failures"] = {"link_per_year": 0, "optic_per_year": 1, "switch_per_year": 0}
    file["hardware"]["cables"] = [
        {"name": "dac", "gbps": 400, "max_m": 7, "price": dac_price},
        {"name": "optic", "gbps": 400, "max_m": 30, "price": 900},
    ]
    campaign = parse_campaign(json.dumps(file).encode())
    candidate = assemble(Genome((Attached(gbps=400, group=8, stride=8),)), campaign)
    assert 2 * sum(link.cable == "optic" for link in install(candidate, campaign).cables) == optics
    lost = downtime(result(1, 100, 1.0, -1, needs=candidate.bill.needs), campaign)
    assert lost.stops + lost.slowdowns == optics


@pytest.mark.parametrize(("job_gpus", "share"), [(64, 1), (32, 1), (16, 0.5)])
def test_spares_with_no_cable_take_no_share_of_the_failures(job_gpus, share):
    campaign = overview([], rates=RATES).campaign
    jobs = [workload.model_copy(update={"gpus": job_gpus}) for workload in campaign.workloads]
    gpus, bands = (((), 32), (((400, 1),), 32)), (Band(400, 5, 60, 32, 0),)
    half = result(1, 100, 1.0, -0.5, needs=msgspec.msgpack.encode(Needs(1, gpus, (), bands)))
    stops = (32 * 5 + 2 * 3) * share
    expected = stops, 0, pytest.approx(stops * 25 / YEAR_MINUTES)
    assert downtime(half, campaign.model_copy(update={"workloads": jobs})) == expected


def test_a_finalists_card_says_how_many_gpus_have_no_cable():
    needs = Needs(1, (((), 8), (((400, 1),), 56)), (), (Band(400, 5, 60, 56, 0),))
    own = result(1, 100, 1.0, -0.5, needs=msgspec.msgpack.encode(needs))
    checked = CableList(f'"{NOTE_MARK}{checked_note(1, 56)}"\na,b,gbps\n')
    own = msgspec.structs.replace(own, source="user", design=checked)
    assert "(yours; 8 GPUs with no cable)" in front_page(overview([own])).parts["shortlist"]


@pytest.mark.parametrize("price", [{}, {"gpu_price": 30}])
def test_praise_of_a_searched_wiring_does_not_pass_to_an_unchecked_list_that_equals_it(price):
    best, dear = result(1, 100, 1.0, 0.5), result(2, 200, 1.0, 0.5, known_as="fat-tree")
    seen = overview([best], [msgspec.structs.replace(best, source="user"), dear], **price)
    seen = dataclasses.replace(seen, proposals=[Proposal(best.key, "acme.csv", 1, False)])
    assert pick_section(seen).title == "Recommended: 00000001"
    assert "The counts of acme.csv are not checked" in words(seen)
    own, textbook = benchmark_sections(seen)
    assert "acme.csv; counts not checked" in own.title and "beats it" not in own.sentences[0]
    assert textbook.table.rows[0][-2] == "00000001"
    [mark] = (mark for mark in front_page(seen).marks if mark.key == best.key)
    assert mark.name == "00000001" and "acme.csv; counts not checked" in mark.cells[0]


def test_an_unchecked_list_displaces_no_contender():
    short = result(1, 90, 1.0, 0.5, design=CableList("a,b,gbps"), source="user")
    sound = [result(2, 100, 1.0, 0.5), result(3, 200, 1.0, 0.5)]
    kept = samples.ranking([short, *sound]).contenders()
    assert [point.key for point in kept] == [short.key, sound[0].key]


def test_a_pick_that_survives_by_port_failover_names_the_setting():
    setting, two_ports = "NCCL_IB_RESILIENCY_PORT_FAILOVER=1", [homed(1, 2)]
    assert setting in words(seen := overview(two_ports)) and "filter for" not in words(seen)
    assert setting in shortlist_section(seen.ranking, UNFILTERED).sentences[-1]
    for other in (
        overview([homed(1, 1)]),
        overview(two_ports, nic_failover="server"),
        overview(two_ports, rates=Failures(port_failover=False)),
    ):
        assert setting not in words(other)


@pytest.mark.parametrize(("typed", "passes"), [("1.000", True), ("1", False), ("0.9999", False)])
def test_a_resilience_that_is_shown_as_one_is_no_thousand(typed, passes):
    [point] = points([result(1, 100, 1.0, 0.9997)])
    assert Question.read(min_resilience=typed).filters.admits(point) == passes
