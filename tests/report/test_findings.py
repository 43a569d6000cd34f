"""What the study of one design says, against sums worked by hand."""

import json

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.point import points
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.report.findings import routing_section
from fabricsearch.report.sketch import sketch
from fabricsearch.report.study import study
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.explanation import RoutingNeeds
from tests.report import samples

RAILS = Genome((Attached(400, 8, stride=8),))
TWO_PLANES = Genome((Attached(200, 64, copies=2),))
CLOS = Genome((Attached(400, 16), Upper(0, 400, uplinks=16, switches=2)))


def campaign(workload=(), **sections):
    file = json.loads(samples.campaign_text()) | {"limits": {}} | sections
    file["workloads"][0] |= dict(workload)
    return parse_campaign(json.dumps(file).encode())


def section(dossier, title):
    return next(each for each in dossier.findings if each.title == title)


def test_traffic_within_servers_is_booked_neither_as_computation_nor_as_bubble():
    hidden, exposed = (
        study(campaign({"tp_overlap": share}), RAILS).explanation.workloads["dense"]
        for share in (1, 0)
    )
    assert exposed.parts.compute_s == hidden.parts.compute_s
    assert exposed.parts.bubble_s == hidden.parts.bubble_s
    assert exposed.parts.within_servers_s > hidden.parts.within_servers_s


@pytest.mark.parametrize(("sizes", "part"), [({"gpus": 8}, "within_servers_s"), ({}, "data_s")])
def test_an_all_reduce_is_no_bubble_and_is_gradient_traffic_if_it_leaves_servers(sizes, part):
    question = campaign({"parallel": {}, "dp_overlap": 0, **sizes})
    [job] = study(question, RAILS).explanation.workloads.values()
    assert job.parts.bubble_s == pytest.approx(0, abs=1e-12)
    assert getattr(job.parts, part) > 0.01 * job.step_s


@pytest.mark.parametrize("design", [RAILS, CLOS, TWO_PLANES])
def test_the_last_row_of_the_failures_is_the_final_scores_own(design):
    dossier, evaluator = study(campaign(), design), Evaluator(campaign())
    final = evaluator.score(evaluator.prepare(design), "final")
    assert (
        section(dossier, "Worst failures").table.total[-1].startswith(points([final])[0].cells()[5])
    )


@pytest.mark.parametrize(
    ("design", "sections", "stops"),
    [
        (RAILS, {}, True),
        (RAILS, {"cluster": {"gpus": 64, "nic_failover": "server"}}, False),
        (TWO_PLANES, {"failures": {"port_failover": True}}, False),
        (TWO_PLANES, {"failures": {}}, True),
    ],
)
def test_one_dead_link_stops_a_job_under_stress_if_it_does_in_the_downtime(design, sections, stops):
    dossier = study(campaign(**sections), design, stress=True)
    [row] = (row for row in section(dossier, "Under stress").table.rows if row[0].startswith("1%"))
    assert (row[-1] == "the job stops in 3") == stops
    assert (None in dossier.stress.links_down[0].step_times_s) == stops


def test_the_worst_leaf_says_how_oversubscribed_a_tier_is():
    rows = [f"gpu{gpu},leaf{gpu // 8},400,1" for gpu in range(64)]
    uplinks = 1, 5, 5, 5, 4, 4, 4, 4
    rows += [f"leaf{n},spine{s},400,{up}" for n, up in enumerate(uplinks) for s in (0, 1)]
    dossier = sketch(campaign(), CableList("\n".join(["a,b,gbps,quantity", *rows])))
    assert "oversubscribed by up to 4:1" in " ".join(dossier.description.sentences)


@pytest.mark.parametrize("port_failover", [True, False])
def test_no_failure_of_the_fabric_stops_a_cluster_of_one_server(port_failover):
    one = campaign(
        cluster={"gpus": 64, "gpus_per_server": 64}, failures={"port_failover": port_failover}
    )
    dossier = study(one, RAILS, stress=True)
    assert downtime(dossier.result, one).stops == 0
    times_s = {time_s for down in dossier.stress.links_down for time_s in down.step_times_s}
    assert times_s == {dossier.stress.packed_s}


def test_a_relayed_route_s_length_says_that_it_is_not_from_port_to_port():
    for is_relayed in True, False:
        needs = RoutingNeeds(is_relayed, False, False, 5, 1)
        [said, *_] = routing_section(needs, samples.campaign()).sentences
        assert ("5 links, counting any hops within servers" in said) == is_relayed
