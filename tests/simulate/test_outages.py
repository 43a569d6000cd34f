"""Outages against the screen's single failures, against a naive count, and by hand."""

import random
from itertools import combinations

import networkx as nx
import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.local import forked
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.report.ordered import installed
from fabricsearch.report.trials import Trials
from fabricsearch.service.log.validation import check_result
from fabricsearch.simulate.damage import with_links_down, with_switches_down
from fabricsearch.simulate.screen import stage as screen_stage
from tests.simulate.test_tenants import DENSE, KV, MOE, mix, random_campaign, read

PACKED = {"gpus": 64, "scattered_share": 0, "hosts_out": 0}
SWAP = {"name": "swap", "compute_s": 1e-6, "traffic": {"from": "0-31", "to": "32-63", "bytes": 1e9}}


def planes(count, *jobs, **sections):
    """Each plane has a leaf for each half of the GPUs, and two spines with all their bandwidth."""
    hardware = {
        "switches": [{"name": "wide", "price": 9000, "ports": {"100": 128}}],
        "nics": [{"name": "nic", "ports": count, "gbps": 100, "price": 900}],
        "cables": [{"name": "optic", "gbps": 100, "max_m": 500, "price": 90}],
    }
    rows = [f"gpu{g},leaf{p}-{g // 32},100,1" for g in range(64) for p in range(count)]
    rows += [f"leaf{p}-{n // 2},spine{p}-{n % 2},100,16" for p in range(count) for n in range(4)]
    campaign = read(*jobs or [SWAP], **{"hardware": hardware, "cluster": PACKED} | sections)
    return Trials(campaign, CableList("a,b,gbps,quantity\n" + "\n".join(rows) + "\n"))


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize(
    ("down", "links", "slowdown"),
    [
        ("plane:2", 128, 4 / 3),
        ("PLANE:1, plane:4", 256, 2),
        ("spine2-0", 32, 2),
        ("link:leaf0-0/spine0-1", 1, 32 / 31),
        ("link:gpu3/leaf2-0", 1, 2),
        *((f"leaf{plane}-1", 64, 2) for plane in range(4)),
        ("leaf3-*", 128, 4 / 3),
    ],
)
def test_steps_by_hand(down, links, slowdown, stage):
    """A port that only one of two GPUs has lost passes its quarter to the next."""
    outage = planes(4).outage([down], stage)
    assert (outage.links, outage.gpus_cut_off, outage.stage) == (links, 0, stage)
    assert outage.slowdown == pytest.approx(slowdown, rel=2e-3)


def test_a_job_runs_on_unless_its_own_gpus_are_cut_off():
    first = KV | {"traffic": {"from": "0-15", "to": "16-31", "bytes": 1e9}}
    trials = planes(2, first, SWAP, mix("kv", "kv"), failures={"port_failover": True})
    for down in "leaf0-1,leaf1-1", "rack:row01-rack02":
        outage = trials.outage([down])
        assert (outage.gpus_cut_off, outage.cut_off, outage.slowdown) == (32, [(32, 63)], None)
        fates = {name: (job.step_s, job.gpus_cut_off) for name, job in outage.workloads.items()}
        assert fates["swap"] == fates["mix: kv (2)"] == (None, 32)
        if "rack" not in down:
            assert fates["kv"] == fates["mix: kv"] == (outage.workloads["kv"].healthy_s, 0)
            assert trials.outage([down], "fine").workloads["mix: kv"].step_s
    parted = trials.outage(["leaf0-0,leaf1-1"])
    assert parted.gpus_cut_off == 32 and not parted.workloads["swap"].step_s
    assert all(job.step_s and not job.must_restart for job in [*parted.workloads.values()][2:])


@pytest.mark.parametrize(("down", "restarts"), [("leaf0-0", True), ("spine0-0", False)])
def test_without_failover_a_lost_port_takes_a_restart(down, restarts):
    [job] = planes(2).outage([down]).workloads.values()
    assert job.must_restart == restarts and job.step_s > job.healthy_s


def some_trials(seed):
    dice = random.Random(seed)
    cluster = {"gpus": 64, "nic_failover": dice.choice(["port", "server"])}
    cluster["port_pairing"] = dice.choice(["position", "best"])
    campaign = read(MOE | {"gpus": 64}, DENSE, cluster=cluster, routing="ecmp")
    campaign = random_campaign(seed) if seed % 2 else campaign
    builds = [each.candidate.design for each in baselines(campaign)]
    for design in dice.sample(builds, len(builds)):
        try:
            yield Trials(campaign, design)
        except Unbuildable:
            continue


def first(count, seed):
    return [own for own, _ in zip(some_trials(seed), range(count), strict=False)]


@pytest.mark.parametrize("seed", range(0, 8, 2))
def test_one_switch_down_agrees_with_the_screens_own_failures(seed):
    for trials in first(3, seed):
        for name, own in trials.evaluator.explain(trials.candidate).workloads.items():
            for failure in own.worst_failures:
                outage = trials.outage([trials.names[failure.switch]])
                assert outage.gpus_cut_off == failure.gpus_cut_off
                if failure.slowdown:
                    step_s = outage.workloads[name].step_s
                    assert step_s == pytest.approx(failure.slowdown * own.step_s, rel=0.1)


def islands(graph, size):
    """By member of so many GPUs, the sets of switches that it touches."""
    rows = list(zip(graph.a.tolist(), graph.b.tolist(), strict=True))
    switches = nx.Graph((a, b) for a, b in rows if a >= graph.gpus)
    switches.add_nodes_from(b for _, b in rows)
    of = {node: min(own) for own in nx.connected_components(switches) for node in own}
    return [{of[b] for a, b in rows if a // size == n} for n in range(graph.gpus // size)]


@pytest.mark.parametrize("seed", range(6))
def test_what_is_not_cut_off_reaches_all_that_it_did_and_any_outage_is_answered(seed):
    """The odd seeds have mixes, layouts, phases and halls."""
    dice = np.random.default_rng(seed)
    for trials in first(2, seed):
        whole, outages = trials.candidate.wiring.graph, trials.evaluator.outages(trials.candidate)
        size = 1 if trials.campaign.cluster.nic_failover == "port" else 8
        switches = whole.gpus + dice.integers(0, whole.switches, 2)
        drawn = [with_links_down(whole, share, dice) for share in (0.01, 0.05, 0.3, 0.9, 1)]
        for damaged in *drawn, with_switches_down(whole, switches):
            outage = outages.of(damaged, "fine" if damaged is drawn[1] else "screen")
            lost = {gpu for a, b in outage.cut_off for gpu in range(a, b + 1)}
            kept = [n for n in range(64 // size) if n * size not in lost]
            before, after = islands(whole, size), islands(damaged, size)
            parted = [
                (a, b)
                for a in kept
                for b in kept
                if before[a] & before[b] and not after[a] & after[b]
            ]
            assert len(lost) == outage.gpus_cut_off and not parted
            assert not lost or any(
                before[a] & before[b] and not after[a] & after[b]
                for a in range(64 // size)
                for b in range(64 // size)
            )
            for job in outage.workloads.values():
                assert job.step_s >= job.healthy_s if job.step_s else job.must_restart
                assert job.step_s or lost or size == 1


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_the_worst_pairs_are_those_of_trying_all(seed):
    trials = next(own for own in some_trials(seed) if 3 < own.candidate.wiring.graph.switches < 13)
    every = [trials.outage(pair) for pair in combinations(trials.names[64:], 2)]
    found = trials.worst_pairs()
    assert found.pairs == len(every) >= found.tried > 0
    assert found.worst == [trials.outage(each.switches) for each in found.worst]
    assert max(o.gpus_cut_off for o in found.worst) == max(o.gpus_cut_off for o in every)
    slowest, most = (
        max((o.slowdown or 0 for o in own if not o.gpus_cut_off), default=0)
        for own in (found.worst, every)
    )
    assert slowest == pytest.approx(most, rel=0.02)


def test_a_rack_has_the_devices_that_the_order_puts_there():
    trials = next(some_trials(5))
    devices = installed(trials.candidate, trials.campaign, None).devices
    for rack in {device.rack for device in devices}:
        switches = [device.name for device in devices if device.rack == rack and device.tier]
        assert trials.outage([f"rack:{rack}"]).switches == switches


def test_a_share_is_of_its_own_kind_of_link_and_is_drawn_alike_each_time():
    trials = planes(4)
    assert trials.outage(["links:25%"]) == trials.outage(["links:25%"])
    assert trials.outage(["25%"]).links == 128 and trials.outage(["trunks:25 %"]).links == 64
    assert not trials.outage(["trunks:25%"]).workloads["swap"].must_restart


@pytest.mark.parametrize(
    ("down", "message"),
    [
        ("spine01_0", "no such switch; the nearest are spine1-0, "),
        ("plane:3", "planes 1 to 2"),
        ("plane:one", "planes 1 to 2"),
        ("rack:row1-rack2", "no such rack; the nearest are row01-rack02"),
        ("link:gpu0/leaf0-1", "gpu0 has links to leaf"),
        ("link:gpu0/leaf0-0,link:gpu0/leaf0-0", "no further link"),
        ("link:gpu0/laef0-0", "the nearest are leaf0-0"),
        ("link:gpu0", "by its two ends"),
        ("links:0%", "above 0%"),
        ("links:0.01", "as in links:0.5%"),
        ("links:100%,trunks:1%", "none is left"),
        ("pod:1", "You can also name plane:N"),
        (" , ", "Name 1 to"),
    ],
)
def test_a_mistake_says_what_is_near(down, message):
    with pytest.raises(InputError, match=message):
        planes(2).outage([down])


def test_a_final_score_has_the_slowdown_of_one_link_of_each_kind():
    """The job uses half the GPUs. Its trunks are needed only if it crosses between the leaves."""
    half = SWAP | {"traffic": {"from": "0-15", "to": "16-31", "bytes": 1e9}}
    for job, expected in (SWAP, (1, 1 / 31)), (half, (0.5, 0)):
        trials = planes(4, job)
        final = trials.evaluator.score(trials.candidate, "final")
        assert final.link_slowdowns == pytest.approx(expected, rel=2e-3)
    assert trials.evaluator.score(trials.candidate, "fine").link_slowdowns is None


@pytest.mark.parametrize("seed", [1, 2])
def test_dead_links_are_scored_in_every_phase_and_for_mixes(seed):
    trials = next(some_trials(seed))
    check_result(final := trials.evaluator.score(trials.candidate, "final"))
    assert all(min(each.link_slowdowns) >= 0 for each in (final, *final.phases))
    assert bool(final.phases) == (seed == 1)


def test_of_two_parted_sets_that_straddle_servers_only_one_is_lost():
    """The larger has GPUs 6 to 25, in four servers. The other has 40 to 57, in three."""
    leaf = np.digitize(range(64), [6, 26, 40, 58])
    rows = [f"gpu{g},leaf{p}-{leaf[g]},100" for g in range(64) for p in range(2)]
    rows += [f"leaf{p}-{n},spine{p}-{m},100" for p in range(2) for n in range(5) for m in range(2)]
    trials = Trials(planes(2).campaign, CableList("a,b,gbps\n" + "\n".join(rows) + "\n"))
    for down in "leaf0-1,leaf1-3", "leaf0-3,leaf1-1":
        assert trials.outage([down]).gpus_cut_off == 24


def test_an_outage_has_the_same_bits_in_forks(monkeypatch):
    monkeypatch.setattr(screen_stage, "SHARE_S", 1e-6)
    monkeypatch.setattr(forked, "LEAST_S", 0)
    monkeypatch.setattr(forked, "usable_cores", lambda: 2)
    trials, rounds = planes(2, MOE | {"gpus": 64}), []

    def counted(work, parts, *rest):
        rounds.append(len(parts))
        return forked.in_forks(work, parts, *rest)

    assert trials.outage(["trunks:20%"], spread=counted) == trials.outage(["trunks:20%"])
    assert max(rounds) > 1
