"""Plain traffic, against times that are worked out by hand."""

import json
from collections import Counter

import numpy as np
import pytest
from rich.console import Console

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.traffic import Messages
from fabricsearch.cli.local.evaluation import evaluate_design
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.service.pool.requote import changes_to_scores
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.workload.plain import pairs_of
from tests.fabric.test_site import parsed, stated

PORT_BYTES_PER_S = 50e9
PATTERNS = "pairs", "random-pairs", "broadcast"
THIN = Genome((Attached(400, 16), Upper(0, 400, 4, 2)))
"""Leaves of 16 GPUs, with four uplinks."""


def entry(senders, receivers, size=5e9, pattern="pairs"):
    return {"from": senders, "to": receivers, "bytes": size, "pattern": pattern}


def campaign(traffic, cluster=(), **fields):
    values = stated(None, cluster={"hop_latency_us": 0, **dict(cluster)})
    workload = {"name": "kv", "traffic": traffic, **fields}
    return parsed(values | {"workloads": [workload], "routing": "spray"})


def packed_s(question, stage, design=THIN):
    evaluator = Evaluator(question)
    return evaluator.score(evaluator.prepare(design), stage).workloads["kv"].packed_s


def random_entries(rng, gpus=128):
    def ranks():
        return "-".join(map(str, sorted(rng.choice(gpus, 2, replace=False))))

    sizes, count = (1e9, 2e9, 7e9), rng.integers(1, 6)
    return [entry(ranks(), ranks(), *map(rng.choice, (sizes, PATTERNS))) for _ in range(count)]


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize(
    ("traffic", "sent_s"),
    [
        (entry("0-7", "8-15"), 0.1),  # Within a leaf.
        (entry("0-15", "16-31"), 0.4),  # Over four uplinks.
        (entry("8-15", 0), 0.8),  # Into one port.
        (entry(0, "8-15"), 0.8),
        (entry("0-1", "8-127", pattern="broadcast"), 0.1),  # Each GPU sends at most once.
        ([entry("0-7", "16-23"), entry("8-15", "32-39", 1e9)], 0.24),  # They share uplinks.
        ([entry("0-7", "16-23"), entry("32-39", "48-55", 1e9)], 0.2),  # They share nothing.
    ],
)
def test_a_step_lasts_until_its_busiest_link_is_done(traffic, sent_s, stage):
    assert packed_s(campaign(traffic), stage) == pytest.approx(1 + sent_s, rel=1e-3)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize("compute_s", [0.3, 0.5])
def test_computation_hides_traffic_that_overlaps_it(compute_s, stage):
    question = campaign(entry("0-15", "16-31"), compute_s=compute_s, overlap=True)
    assert packed_s(question, stage) == pytest.approx(max(compute_s, 0.4))


@pytest.mark.parametrize("seed", range(12))
def test_a_random_matrix_takes_as_long_as_counting_its_bytes_shows(seed):
    question, carried = campaign(random_entries(np.random.default_rng(seed))), Counter()
    for index, one in enumerate(question.workloads[0].traffic):
        for ends in pairs_of(one, 8, index).T.tolist():
            for way, gpu in enumerate(ends):
                carried["port", way, gpu] += one.bytes * (ends[0] // 8 != ends[1] // 8)
                carried["uplink", way, gpu // 16] += (
                    one.bytes / 4 * (ends[0] // 16 != ends[1] // 16)
                )
    least_s = 1 + max(carried.values()) / PORT_BYTES_PER_S
    assert packed_s(question, "screen") == pytest.approx(least_s, rel=1e-6)
    assert least_s * 0.999 <= packed_s(question, "fine") <= least_s * 1.1


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize(
    ("traffic", "sent_bytes"),
    [
        (entry(0, "1-7"), 35e9),
        (entry("1-7", 0), 35e9),
        ([entry(0, gpu, gpu * 1e9) for gpu in range(1, 5)], 10e9),
        ([entry(gpu, 0, gpu * 1e9) for gpu in range(1, 5)], 10e9),
        ([entry(0, 1), entry(1, 0, 1e9)], 5e9),  # Each way has its own capacity.
    ],
)
def test_messages_within_a_server_share_its_links(traffic, sent_bytes, stage):
    evaluator = Evaluator(campaign(traffic, {"scale_up_gbps": 800, "nic_failover": "server"}))
    rails = Genome((Attached(400, 16, stride=8), Upper(0, 400, 4, 2)))
    result = evaluator.score(evaluator.prepare(rails), stage)
    assert result.workloads["kv"].packed_s == pytest.approx(1 + sent_bytes / 100e9)
    assert result.resilience == pytest.approx(1)


@pytest.mark.parametrize("seed", range(12))
def test_no_random_matrix_beats_its_scale_up_links(seed):
    rng = np.random.default_rng(seed)
    entries = random_entries(rng, 8) + random_entries(rng, 12)
    entries = [one for one in entries if one["from"] != one["to"]]
    question, carried = campaign(entries, {"scale_up_gbps": 200}), Counter()
    for index, one in enumerate(question.workloads[0].traffic):
        for ends in pairs_of(one, 8, index).T.tolist():
            for link in enumerate(ends):
                carried[link] += one.bytes * (ends[0] != ends[1] and ends[0] // 8 == ends[1] // 8)
    least_s = 1 + max(carried.values()) / 25e9
    assert Evaluator(question).placed.ideal_s == pytest.approx(least_s)
    assert min(packed_s(question, stage) for stage in ("screen", "fine")) >= 0.999 * least_s


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_messages_of_several_sizes_have_the_latency_of_one_size(stage):
    def step_s(more):
        entries = [entry("0-7", "64-71", 1e6 + n * more) for n in range(4)]
        return packed_s(campaign(entries, {"hop_latency_us": 20}, compute_s=0.001), stage)

    assert step_s(1) == pytest.approx(step_s(0), rel=1e-5)


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_bounds_and_both_stages_agree_on_textbook_wirings(routing):
    question = campaign(random_entries(np.random.default_rng(0)), {"nic_failover": "server"})
    evaluator = Evaluator(question.model_copy(update={"routing": routing}))
    for _, _, candidate in list(baselines(question))[::4]:
        screen, fine = (evaluator.score(candidate, stage) for stage in ("screen", "fine"))
        bound = evaluator.score(candidate, "screen", Rivals.of([(0, 0, 1)]))
        assert bound.step_time_s <= screen.step_time_s and bound.resilience >= screen.resilience
        assert fine.step_time_s == pytest.approx(screen.step_time_s, rel=0.15)


def test_random_pairs_send_from_each_gpu_to_the_same_one_of_another_host():
    senders, receivers = pairs_of(Messages(**entry("0-63", "0-63", 1, "random-pairs")), 8, 0)
    assert sorted(receivers) == list(senders) == list(range(64))
    assert (senders % 8 == receivers % 8).all() and (senders != receivers).all()


def test_a_wiring_is_refused_if_a_message_has_no_route():
    question = campaign(entry("0-6", "9-15"))
    with pytest.raises(Unbuildable, match="traffic of workload 'kv' has no route"):
        packed_s(question, "screen", named_baseline("rail-only", question).candidate.design)


def test_each_set_keeps_its_share_of_an_earlier_phase():
    phases = {"phases": [{"gpus": 64}, {"gpus": 128, "months": 6}]}
    question = campaign(entry("0-31", "32-127"), phases)
    [one] = phase_campaigns(question)[0].workloads[0].traffic
    assert (one.senders, one.receivers) == ("0-15", "16-63") and packed_s(question, "screen") > 1


def test_it_is_stored_whole_and_its_scores_are_reused_only_for_the_same_traffic():
    question = campaign(entry("0 - 7", 9))
    stored = parse_campaign(json.dumps(question.model_dump(mode="json")).encode())
    assert stored == question and not changes_to_scores(stored, campaign(entry("0-7", 9), weight=2))
    assert changes_to_scores(stored, campaign(entry("0-7", 10))) == ["workloads[0].traffic[0].to"]
    assert changes_to_scores(stored, parsed(stated(None))) and changes_to_scores(
        parsed(stated(None)), stored
    )


def test_an_evaluation_shows_the_time_that_plain_traffic_takes(capsys):
    Console(width=200).print(evaluate_design(campaign(entry(0, 64)), THIN, "screen").view())
    shown = capsys.readouterr().out
    [row] = (line.split() for line in shown.splitlines() if line.startswith("kv"))
    step_s, *parts_s = map(float, row[1:])
    assert "Plain traffic" in shown and sum(parts_s) == pytest.approx(step_s) and step_s > 1


@pytest.mark.parametrize(
    ("traffic", "fields", "message"),
    [
        (entry("7-0", 9), {}, r"workloads\[0\]\.traffic\.from: must be a GPU's rank, or the first"),
        ([entry(0, "a-b")], {}, r"traffic\[0\]\.to: must be .* 0-2047, not 'a-b'"),
        (entry(0, "1-128"), {}, "there is no GPU 128"),
        (entry("0-7", "0-7"), {}, "each GPU would send to itself"),
        (entry(0, 1, 0), {}, "bytes: must be at least 1"),
        (
            entry(0, 1, pattern="ring"),
            {},
            "pattern: must be 'pairs', 'random-pairs', 'random-gpus' or 'broadcast'",
        ),
        (entry(0, 1) | {"patern": "pairs"}, {}, "did you mean pattern"),
        ({"from": 0, "to": 1}, {}, "bytes: is missing"),
        ([], {}, "traffic: is empty"),
        ([entry(0, 1)] * 65, {}, "has 65 entries"),
        (entry(0, 1), {"model": "llama3-405b"}, "model: unknown key; the keys here are name, we"),
    ],
)
def test_a_mistake_gets_a_message_that_names_it(traffic, fields, message):
    with pytest.raises(InputError, match=message):
        campaign(traffic, **fields)
