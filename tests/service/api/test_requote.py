"""A reused result is exactly what scoring its wiring afresh would give."""

import contextlib
import json

import msgspec
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.pool.requote import Requote, changes_to_scores
from fabricsearch.service.server.reuse.backlog import Backlog
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from tests.cli.support import small

FAST_NIC = {"name": "2x400G", "ports": 2, "gbps": 400, "price": 1750}


def campaign_with(change=lambda file: None):
    file = small(routing="ecmp", limits={"max_nics_per_gpu": 2})
    change(file)
    return parse_campaign(json.dumps(file).encode())


def scored(campaign, designs):
    evaluator, results = Evaluator(campaign), []
    for design in designs:
        try:
            candidate = evaluator.prepare(design)
        except Unbuildable:
            continue
        results += [evaluator.score(candidate, stage) for stage in STAGES]
    return results


def carried(old, new, results):
    assert changes_to_scores(old, new) == []
    requote, reused = Requote(old, new), []
    for result in results:
        with contextlib.suppress(Unbuildable):
            reused.append(requote.reprice(result, result.design))
    return reused


def comparable(results):
    """`needs` may cut cable lengths into other bands, which all give the same bill."""
    return [msgspec.structs.replace(r, needs=b"") for r in results]


@pytest.fixture(scope="module")
def old():
    return campaign_with()


@pytest.fixture(scope="module")
def designs(old):
    return [baseline.candidate.design for baseline in baselines(old)][::5]


@pytest.fixture(scope="module")
def results(old, designs):
    return scored(old, designs)


CHANGES = {
    "prices": lambda f: f["hardware"]["cables"][2].update(price=85.5, price_per_m=1.75),
    "power": lambda f: f["hardware"].update(price_per_watt=4.5),
    "a switch dropped": lambda f: f["hardware"]["switches"].pop(),
    "a reach": lambda f: f["hardware"]["cables"][0].update(max_m=2.5),
    "the floor": lambda f: f["cluster"].update(servers_per_rack=1, cable_slack_m=1),
    "limits": lambda f: f["limits"].update(max_tiers=2, max_cost=400_000, max_nics_per_gpu=1),
    "oversubscription": lambda f: f["limits"].update(max_oversubscription=1),
    "survival": lambda f: f["limits"].update(survive_any_switch=True),
}


@pytest.mark.parametrize("change", CHANGES)
def test_every_wiring_that_still_fits_is_carried_over(old, designs, results, change):
    new = campaign_with(CHANGES[change])
    reused = carried(old, new, results)
    assert reused
    assert comparable(reused) == comparable(scored(new, designs))


def test_a_faster_nic_keeps_the_scores_that_its_faster_host_link_cannot_change(old, results):
    def faster(file):
        file["hardware"]["nics"].append(FAST_NIC)
        file["cluster"]["host_gbps"] = 800

    new = campaign_with(faster)
    assert new.cluster.host_gbps > old.cluster.host_gbps
    reused = carried(old, new, results)
    assert 0 < len(reused) < len(results)
    assert comparable(reused) == comparable(scored(new, [r.design for r in reused[::2]]))


def test_failures_other_simulators_and_unwanted_textbook_designs_stay_behind(old, results):
    unseeded = campaign_with(lambda file: file["search"].update(start_from_known=False))
    changes = [{"outcome": "failed"}, {"simulator": "screen-0"}, {"source": "textbook"}]
    stale = [msgspec.structs.replace(results[0], **change) for change in changes]
    inheritance = Inheritance(earlier="old", with_textbook=unseeded.search.start_from_known)
    backlog = Backlog(inheritance, {"screen": ()})
    backlog.add(stale, None)
    assert carried(old, unseeded, iter(backlog.take, None)) == []


@pytest.mark.parametrize(
    "change",
    [
        lambda f: f.update(routing="spray"),
        lambda f: f["limits"].update(gpu_forwarding=True),
        lambda f: f["cluster"].update(gpu_tflops=501),
        lambda f: f["workloads"][0].update(global_batch=64),
    ],
)
def test_a_change_that_scores_depend_on_is_named(old, change):
    assert len(changes_to_scores(old, campaign_with(change))) == 1


def test_new_weights_reuse_every_screen_and_no_recheck(designs):
    def weighted(weight):
        other = {"name": "other", "weight": weight, "dp_overlap": 0}
        return campaign_with(lambda f: f["workloads"].append(f["workloads"][0] | other))

    old, new = weighted(1), weighted(7)
    before, after = (scored(each, designs[:6]) for each in (old, new))
    assert carried(old, new, before) == after[::2] != before[::2]
