"""A file of changes gives what the user's own file would, had it been edited by hand."""

import json
import random
from copy import deepcopy

import pytest

from fabricsearch.campaign.compare import changed_values, differences
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layouts import in_each_layout
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.stated import with_fitted
from fabricsearch.decision.futures.usual import usual_futures
from fabricsearch.service.server.calibrating import parse_new, parse_new_future, submission_problems

SWITCH = {"name": "s", "price": 18765, "ports": {"200": 64, "400": 32}, "protocol": "infiniband"}
SLOW = {"name": "slow", "ports": 1, "gbps": 200, "price": 1234}
FAST = {"name": "fast", "ports": 1, "gbps": 400, "price": 1567}
MODULE = {"name": "m", "price": 345, "fits": ["s", "host"], "ports": {"200": 4}}
MODULE |= {"medium": "smf", "max_m": 500}
MODEL = {"layers": 8, "hidden": 2048, "seq_len": 2048}
DENSE = {"name": "dense", "model": MODEL, "parallel": {"tp": 4}, "global_batch": 64}
MOE = {"name": "moe", "model": MODEL | {"experts": 32, "top_k": 2}, "global_batch": 128}
STOCK = {"dispatcher": "alltoall", "ep_overlap": 0}
FILE = {
    "name": "today",
    "cluster": {"gpus": 64, "gpu_price": 23456},
    "hardware": {
        "switches": [SWITCH],
        "nics": [SLOW],
        "cables": [{"name": f"c{g}", "gbps": g, "max_m": 500, "price": 99} for g in (200, 400)],
    },
    "workloads": [DENSE, MOE | {"parallel": {"ep": 8}}],
}


def job(name, **fields):
    return {"workloads": [{"name": name} | fields]}


def part(kind, name, **fields):
    return {"hardware": {kind: [{"name": name} | fields]}}


FIBRES = [{"name": "f", "medium": "smf", "metres": 100, "price": 12}]
ORIGINALS = [
    {"cluster": {"gpu": "h100"}},
    {"cluster": {"host_gbps": 200}},
    {"cluster": {"drained_share": 0.1}},
    {"cluster": {"phases": [{"gpus": 32}, {"gpus": 64, "months": 12}]}},
    {"routing": "spray"},
    {"limits": {"max_cost": 7654321}},
    {"failures": {"flaps": {"retry_s": 2}}},
    {"hardware": {"modules": [MODULE], "fibres": FIBRES}},
    {"offers": [{"name": "a"}, {"name": "b", "failures": {"flaps": {"retry_s": 1}}}]},
    {"offers": [{"name": "a"}, {"name": "b", "hardware": {"nics": [FAST | {"name": "own"}]}}]},
    {"cluster": {"gpu_memory_gb": 20}} | job("dense", parallel="auto"),
    job("dense", model={"ffn_hidden": 8192}, pp_overlap=False),
    job("dense", model="llama3-70b"),
    job("moe", parallel=[{"ep": 8}, {"pp": 2, "ep": 4, "virtual_stages": 2}]),
    job("moe", gpus=32, **STOCK),
    job("moe", **STOCK),
]
CHANGES = [
    {"cluster": {"scattered_share": 0.8}},
    {"cluster": {"host_gbps": None, "drained_share": None}},
    {"limits": {"max_cost": None}},
    {"routing": None},
    {"failures": {"flaps": {"retry_s": 3}}},
    {"offers": [{"name": "b", "failures": {"flaps": {"retry_s": 0.5}}}]},
    part("nics", **FAST),
    part("switches", "s", protocol="ethernet"),
    part("switches", "s", ports={"200": 128, "400": 64}),
    job("dense", model={"hidden": 4096, "layers": 24}),
    job("dense", global_batch=256, model="gpt3-175b", recompute="full"),
    job("dense", parallel={"pp": 2, "virtual_stages": 2}),
    job("moe", parallel={"ep": 16}),
    job("moe", parallel={"ep": 2}),
    job("moe", model={"layers": 16, "expert_groups": 4}),
    job("moe", copies=2),
    job("moe", gpus=None),
]


def by_hand(old, new, name=""):
    if name == "model" and isinstance(old, str) and isinstance(new, dict):
        old = {"preset": old}
    if name == "parallel" and isinstance(old, list) and isinstance(new, dict):
        return [each | new for each in old]
    if isinstance(old, list) and isinstance(new, list) and "name" in old[0]:
        before, after = ({each["name"]: each for each in own} for own in (old, new))
        return [*by_hand(before, after).values()]
    if isinstance(old, dict) and isinstance(new, dict) and name != "ports":
        return old | {key: by_hand(old.get(key), own, key) for key, own in new.items()}
    return new


def read(values):
    return parse_new(json.dumps(values).encode(), "c.json", submission_problems)


def stored(campaign, has_record=True):
    """`run` submits what it has read, and the server stores what it reads of that."""
    values = campaign.model_dump(mode="json", exclude=None if has_record else {"derived"})
    return Campaign.model_validate_json(read(values).model_dump_json())


def future(today, changes):
    return parse_new_future(json.dumps(changes).encode(), "next.json", today)


def or_refusal(work, *arguments):
    try:
        return work(*arguments)
    except InputError as refusal:
        return str(refusal)


def cases(seed):
    dice, today = random.Random(seed), ""
    while isinstance(today, str):
        file = FILE
        for each in dice.sample(ORIGINALS, 5):
            file = by_hand(file, each)
        today = or_refusal(read, file)
    for _ in range(4):
        changes = {}
        for each in dice.sample(CHANGES, 2):
            if not ("workloads" in each and "workloads" in changes):
                changes = by_hand(changes, each)
        yield today, changes, by_hand(file, changes)


def unlike(one, other):
    return differences(one, other).keys() - {"name", "calibration"}


@pytest.mark.parametrize("seed", range(30))
def test_changes_give_the_file_as_edited_by_hand_and_are_refused_where_it_is(seed):
    for today, changes, edited in cases(seed):
        ours, wanted = or_refusal(future, stored(today), changes), or_refusal(read, edited)
        assert type(ours) is type(wanted), (ours, wanted)
        if not isinstance(ours, str):
            assert not unlike(ours, wanted)
            assert not unlike(future(stored(ours), {"name": "again"}), wanted)


@pytest.mark.parametrize("seed", range(15))
def test_without_a_record_a_future_is_right_or_is_refused(seed):
    for today, changes, edited in cases(seed):
        ours = or_refusal(future, stored(today, has_record=False), changes)
        if not isinstance(ours, str) and not today.derived.auto:
            assert not unlike(ours, read(edited))


@pytest.mark.parametrize(
    ("changes", "field", "settled"),
    [
        (part("nics", **FAST), "cluster.host_gbps", {"cluster": {"host_gbps": 400}}),
        (part("switches", "s", protocol="ethernet"), "routing", {"routing": "ecmp"}),
        (job("dense", model={"hidden": 4096}), "ffn_hidden", job("dense", model={"ffn_hidden": 9})),
        (job("moe", parallel={"ep": 16}), "dispatcher", job("moe", **STOCK)),
    ],
)
def test_a_doubt_names_the_field_that_ends_it(changes, field, settled):
    today = stored(read(FILE), has_record=False)
    assert field in or_refusal(future, today, changes)
    if field == "ffn_hidden":
        settled = by_hand(settled, job("dense", model={"attention_hidden": 9, "expert_hidden": 9}))
    assert future(today, by_hand(changes, settled)).derived is None


def test_the_record_has_no_amount_and_is_no_difference():
    plain = read(by_hand(FILE, {"limits": {"max_cost": 7654321}}))
    record = plain.derived.model_dump_json()
    assert not any(str(price) in record for price in (18765, 1234, 23456, 7654321))
    wordy = read(by_hand(FILE, {"limits": {"max_cost": 7654321}, "routing": "spray"}))
    assert wordy.derived != plain.derived and wordy == plain
    assert not differences(plain, wordy) and not [*changed_values(plain, wordy)]
    assert "derived" not in stored(plain, has_record=False).model_dump()


def test_a_value_that_was_edited_in_a_stored_campaign_counts_as_stated():
    file = by_hand(FILE, {"cluster": {"gpu": "h100"}} | job("dense", parallel="auto"))
    values = read(file).model_dump(mode="json")
    edits = {"cluster": {"host_gbps": 150}} | job("dense", model={"ffn_hidden": 5120})
    values = by_hand(values, edits)
    values["workloads"][0]["other_layouts"] = []
    values["derived"]["defaults"] += ["nowhere.3: x", "cluster.gpus: y", "limits: z"]
    then = future(stored(read(values)), job("dense", model={"hidden": 4096}))
    [dense] = in_each_layout(then.workloads[0])
    assert then.cluster.host_gbps == 150
    assert (dense.model.ffn_hidden, dense.model.attention_hidden) == (5120, 4096)


def test_offers_with_unlike_host_links_keep_what_0_7_0_assumed():
    offers = [{"name": "a"}, {"name": "b", "hardware": {"nics": [FAST]}}]
    values = read(FILE | {"offers": offers}).model_dump(mode="json", exclude={"derived"})
    del values["cluster"]["nccl_latency"], values["workloads"][0]["dp_schedule"]
    old = Campaign.model_validate(values)
    assert (old.cluster.nccl_latency, old.workloads[0].dp_schedule) == (0, "eager")
    assert "host_gbps" not in values["cluster"]


@pytest.mark.parametrize("window", [None, 300])
def test_the_window_of_a_config_with_chunks_follows_the_length(window):
    config = {"model_type": "llama4_text", "num_hidden_layers": 8, "hidden_size": 2048}
    config |= {"intermediate_size": 8192, "num_attention_heads": 16, "vocab_size": 32000}
    model = {"config": config | {"attention_chunk_size": 1024}, "seq_len": 1024, "window": window}
    file = FILE | {"workloads": [DENSE | {"model": model}]}
    then = read(file)
    for seq_len in 4096, 2048:
        changes = job("dense", model={"seq_len": seq_len})
        then = future(stored(then), changes)
        assert not unlike(then, read(by_hand(file, changes)))
    assert then.workloads[0].model.window == (window or 600)


def calibrated():
    rates = job("dense", gpu_tflops=400, attention_tflops=200)
    file = by_hand(by_hand(FILE, rates), job("moe", gpu_tflops=300) | {"cluster": {"gpu": "h100"}})
    fitted = with_fitted(read(file), {"dense": ["gpu_tflops", "attention_tflops"]})
    return fitted.varied(calibration=["Fitted for dense, gpu_tflops: 400."])


@pytest.mark.parametrize("cluster", [{"gpu": "b200"}, {"gpu_tflops": 1100}])
def test_a_fitted_rate_follows_the_gpu_and_a_stated_one_is_said_not_to(cluster):
    then = future(stored(calibrated()), {"cluster": cluster})
    dense, moe = then.workloads
    assert (dense.gpu_tflops, dense.attention_tflops, moe.gpu_tflops) == (880, 440, 300)
    scaled, kept = then.calibration
    assert "fitted" in scaled and "gpu_tflops of dense, from 400 to 880" in scaled
    assert "does not follow" in kept and "gpu_tflops of moe, at 300" in kept
    back = future(stored(then), {"cluster": {"gpu_tflops": 500}})
    assert back.workloads[0].gpu_tflops == 400
    own = future(stored(calibrated()), {"cluster": cluster} | job("dense", gpu_tflops=700))
    assert own.workloads[0].gpu_tflops == 700
    old = stored(calibrated(), has_record=False)
    assert "workloads[0].gpu_tflops" in or_refusal(future, old, {"cluster": cluster})


def test_jobs_are_replaced_only_by_whole_ones_and_not_in_silence():
    today, larger = stored(calibrated()), {"model": "llama3-70b", "global_batch": 64}
    merged = future(today, job("dense", **larger))
    assert [each.parallel.tp for each in merged.workloads] == [4, 1] and not merged.calibration
    replaced = future(today, job("dense", **larger, parallel={"tp": 8}))
    assert len(replaced.workloads) == 1
    assert "lacks moe" in replaced.calibration[0] and "fitted gpu_tflops" in replaced.calibration[1]


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("step", [1, -1])
def test_the_usual_futures_change_every_layout_and_assume_stock_software(step, has_record):
    layouts = [{"ep": 8}, {"pp": 2, "ep": 4, "virtual_stages": 2}, {"pp": 8, "ep": 8}][::step]

    def futures(**software):
        file = by_hand(deepcopy(FILE), job("moe", parallel=layouts, **software))
        return {each.name: each for each in usual_futures(stored(read(file), has_record), "")}

    wide = futures()["Expert groups are twice as wide"]
    moe = wide.workloads[1]
    assert {(each.pp, each.ep) for each in moe.layouts} == {(1, 16), (2, 8), (4, 16)}
    assert (moe.dispatcher, moe.ep_overlap) == ("alltoall", 0)
    assert "`ep_overlap: 0`" in wide.calibration[0]
    own = futures(dispatcher="deepep", ep_overlap=0.5, pp_overlap=True)
    moe = own["Expert groups are twice as wide"].workloads[1]
    assert (moe.dispatcher, moe.ep_overlap) == ("deepep" if has_record else "alltoall", 0.5)
    exposed = own["No traffic overlaps computation"].workloads[1]
    assert not any(each.pp_overlap for each in in_each_layout(exposed))
