"""A variant of a campaign is what the edited file would give, before and after it is stored."""

import json
import pickle
import random
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

import fabricsearch
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.traffic import Messages
from fabricsearch.decision.futures.usual import _cases
from fabricsearch.simulate.workload.plain import pairs_of

MODEL = {"layers": 16, "hidden": 1024, "seq_len": 512, "experts": 16, "top_k": 2}
JOB = {"name": "job", "model": MODEL, "parallel": {"pp": 2, "ep": 4}, "global_batch": 512}
FILE = {
    "name": "variants",
    "cluster": {"gpus": 144},
    "hardware": {
        "switches": [{"name": "shared", "price": 1, "ports": {"200": 64, "400": 64}}],
        "nics": [{"name": "slow", "ports": 1, "gbps": 200, "price": 1}],
        "cables": [{"name": f"c{g}", "gbps": g, "max_m": 500, "price": 1} for g in (200, 400)],
        "fibres": [{"name": "fibre", "medium": "smf", "metres": 100, "price": 1}],
    },
    "workloads": [JOB],
    "limits": {"max_nics_per_gpu": 2},
}
FAST_NIC = {"name": "fast", "ports": 1, "gbps": 400, "price": 1}
OF_CAMPAIGN = [
    {"cluster": {"gpus": 288}},
    {"cluster": {"gpus_per_server": 72}},
    {"cluster": {"scattered_share": 0.8}},
    {"cluster": {"host_gbps": 300}},
    {"cluster": {"host_gbps": None}},
    {"hardware": {"nics": [FAST_NIC]}},
]
OF_JOB = [
    {"gpus": 72},
    {"gpus": None},
    {"copies": 3},
    {"pp_overlap": False},
    {"parallel": {"virtual_stages": 4}},
    {"parallel": {"tp": 2}},
    {"model": {"hidden": 2048}},
    {"model": {"ffn_hidden": 999}},
    {"model": {"layers": 32}},
    {"model": {"expert_groups": 4}},
]


def read(values):
    return parse_campaign(json.dumps(values).encode())


def edited(values, edits):
    return values | {
        name: edited(values.get(name, {}), edit) if isinstance(edit, dict) else edit
        for name, edit in edits.items()
    }


def as_held(campaign):
    """By a command, by a server that had it parsed in a child, by a worker, and in a folder."""
    stored = campaign.model_dump_json()
    copies = pickle.loads(pickle.dumps(campaign)), Campaign.model_validate_json(stored)
    return campaign, *copies, parse_campaign(stored.encode())


def module(name, links):
    sizes = {"ports": {"400": links}, "medium": "smf", "max_m": 500}
    return {"name": name, "price": 1, "fits": ["shared"], **sizes}


def test_no_default_counts_as_stated():
    assert read(FILE).model_dump(mode="json", exclude_unset=True) == FILE


@pytest.mark.parametrize("seed", range(20))
def test_edits_in_any_order_give_the_edited_file(seed):
    draw, values, campaign = random.Random(seed), FILE, read(FILE)
    for _ in range(6):
        edit, of_job = draw.choice(OF_CAMPAIGN), draw.choice(OF_JOB)
        values = edited(values, edit | {"workloads": [edited(values["workloads"][0], of_job)]})
        campaign = campaign.varied(**edit, workloads=[campaign.workloads[0].varied(**of_job)])
        assert campaign == read(values)


def test_an_offer_is_the_file_with_its_parts_alone_whatever_its_rivals():
    shared = edited(FILE, {"hardware": {"modules": [module("single", 1)]}})
    offers = [
        {"name": "plain", "hardware": {}},
        {"name": "fast", "hardware": {"nics": [FAST_NIC]}, "routing": "spray"},
        {"name": "twin", "hardware": {"modules": [module("twin", 2)]}},
    ]
    for offer in offers:
        alone = deepcopy(shared) | {"offers": [{"name": offer["name"]}]}
        for kind, parts in offer["hardware"].items():
            alone["hardware"][kind][:0] = parts
        wanted = read(alone | {"routing": offer.get("routing")})
        for rivals in (offers, offers[::-1], [offer]):
            for campaign in as_held(read(shared | {"offers": rivals})):
                assert campaign.for_offer(offer["name"]) == wanted


def test_offers_that_were_stored_with_one_host_link_keep_it():
    offers = [{"name": "plain"}, {"name": "fast", "hardware": {"nics": [FAST_NIC]}}]
    stored = read(FILE | {"offers": offers}).model_dump(mode="json")
    stored["cluster"]["host_gbps"] = 400
    assert Campaign.model_validate(stored).for_offer("plain").cluster.host_gbps == 400


def test_a_phase_is_the_file_with_fewer_gpus():
    phases = [{"gpus": 64}, {"gpus": 128, "months": 12}]
    first = {"cluster": {"gpus": 64}, "workloads": [JOB | {"global_batch": 256}]}
    wanted = [read(edited(FILE, edit)) for edit in (first, {"cluster": {"gpus": 128}})]
    for campaign in as_held(read(FILE | {"cluster": {"gpus": 128, "phases": phases}})):
        assert phase_campaigns(campaign) == wanted


def in_first_phase(senders, receivers, gpus=64, pattern="pairs"):
    phases = [{"gpus": gpus}, {"gpus": 128, "months": 12}]
    cluster = {"gpus": 128, "servers_per_rack": 1, "phases": phases}
    sent = {"from": senders, "to": receivers, "bytes": 1000, "pattern": pattern}
    traffic = [sent, {"from": 0, "to": 127, "bytes": 1}]
    campaign = read(FILE | {"cluster": cluster, "workloads": [{"name": "kv", "traffic": traffic}]})
    return phase_campaigns(campaign)[0].workloads[0].traffic[0]


def test_a_chain_a_pair_and_a_shuffle_stay_so_in_an_earlier_phase():
    for given, wanted in (
        (("0-126", "1-127"), ("0-62", "1-63")),
        (("0-125", "1-126"), ("0-61", "1-62")),
        (("100", "101"), ("52-52", "53-53")),
        (("127", "126"), ("63-63", "62-62")),
        (("112-127", "112-127", 64, "random-pairs"), ("48-63", "48-63")),
    ):
        entry = in_first_phase(*given)
        assert (entry.senders, entry.receivers) == wanted
    with pytest.raises(InputError, match="random pairs take two hosts"):
        in_first_phase("0-127", "0-127", 8, "random-pairs")


def test_an_earlier_phase_neither_loses_messages_nor_doubles_them():
    draw = random.Random(1)
    for _ in range(150):
        sizes = [draw.choice([1, 2, 3, 61, 125, 126])] * 2
        sizes[1] += draw.choice([0, 0, 1, 2])
        at = draw.choice([0, 60, 127])
        starts = [
            min(at + draw.randrange(3), 128 - size - draw.randrange(2) * (size < 128))
            for size in sizes
        ]
        sides = [f"{start}-{start + size - 1}" for start, size in zip(starts, sizes, strict=True)]
        if sides[0] != sides[1]:
            senders, receivers = pairs_of(in_first_phase(*sides, 8 * draw.randrange(1, 16)), 8, 0)
            assert (all if sizes[0] == sizes[1] else any)(senders != receivers)
            assert sizes[0] != sizes[1] or len({*senders}) == len({*receivers}) == len(senders)


@pytest.mark.parametrize(
    ("given", "wanted"),
    [
        (("0-7", "8-127", 64, "broadcast"), ("0-7", "8-63")),
        (("64-71", "72-79"), ("32-39", "40-47")),
        (("0-7", "8-23"), ("0-7", "8-23")),
        (("0-39", "40-119", 96), ("0-23", "24-71")),
        (("71", "72"), ("39-39", "40-40")),
        (("0", "9"), ("0-0", "9-9")),
    ],
)
def test_an_earlier_phase_splits_no_server(given, wanted):
    entry = in_first_phase(*given)
    assert (entry.senders, entry.receivers) == wanted


@pytest.mark.parametrize("server", [8, 72])
def test_messages_between_whole_servers_keep_their_rails_and_gain_no_load(server):
    draw = random.Random(server)
    for _ in range(300):
        a, b, c = sorted(draw.sample(range(33), 3))
        sides = [f"{x * server}-{y * server - 1}" for x, y in ((a, b), (draw.randrange(b, c), c))]
        draw.shuffle(sides)
        pattern = draw.choice(["pairs", "broadcast"])
        whole = Messages(**{"from": sides[0], "to": sides[1], "bytes": 1, "pattern": pattern})
        cluster = Cluster(gpus=draw.randrange(2, 32) * server, gpus_per_server=server)
        before, after = (pairs_of(e, 4, 0) for e in (whole, whole.scaled(cluster, 32 * server)))
        assert after.max() < cluster.gpus and (after[0] != after[1]).all()
        assert (after[0] % server == after[1] % server).all()
        for old, new in zip(before, after, strict=True):
            assert np.bincount(new).max() <= np.bincount(old).max()


def test_a_broadcast_from_the_last_of_its_receivers_makes_none_send_twice():
    draw = random.Random(3)
    for _ in range(300):
        first, source, end = (8 * n for n in sorted(draw.sample(range(33), 3)))
        sides = {"from": f"{source}-{end - 1}", "to": f"{first}-{end - 1}"}
        whole = Messages(**sides, bytes=1, pattern="broadcast")
        early = whole.scaled(Cluster(gpus=8 * draw.randrange(2, 32)), 256)
        assert np.bincount(pairs_of(early, 8, 0)[0]).max() == 1


def test_any_two_sets_fit_any_phase_and_stay_unlike():
    draw = random.Random(2)
    for _ in range(3000):
        server, servers = draw.choice([1, 2, 8, 72]), draw.randrange(3, 20)
        ends = [sorted(draw.choices(range(servers * server), k=2)) for _ in "ab"]
        sides = {side: f"{a}-{b}" for side, (a, b) in zip(("from", "to"), ends, strict=True)}
        gpus = max(2, draw.randrange(1, servers) * server)
        cluster = Cluster(gpus=gpus, gpus_per_server=server)
        entry = Messages(**sides, bytes=1).scaled(cluster, servers * server)
        assert pairs_of(entry, 1, 0).max() < gpus
        assert (entry.senders == entry.receivers) == (ends[0] == ends[1])


@pytest.mark.parametrize(
    ("racks", "first", "gpus"), [(16, 15, 1056), (16, 12, 864), (16, 8, 576), (128, 68, 4608)]
)
def test_a_job_on_racks_keeps_nearly_its_share_of_a_phase(racks, first, gpus):
    phases = [{"gpus": 72 * first}, {"gpus": 72 * racks, "months": 12}]
    cluster = {"gpus": 72 * racks, "gpu": "gb200", "servers_per_rack": 1, "phases": phases}
    job = JOB | {"parallel": {"tp": 2, "pp": 8}, "global_batch": 72 * racks}
    campaign = read(FILE | {"cluster": cluster, "workloads": [job]})
    assert phase_campaigns(campaign)[0].workloads[0].gpus == gpus


def test_each_usual_future_is_an_edited_file():
    wider = {"model": {"experts": 32}, "parallel": {"ep": 8}}
    edits = [
        {"workloads": [JOB | {"dp_overlap": 0, "ep_overlap": 0}]},
        {"workloads": [edited(JOB, wider)]},
        {"cluster": {"host_gbps": 400}},
        {"cluster": {"hosts_out": 0.05}},
        {"cluster": {"nic_failover": "server"}},
        {"failures": {"port_failover": True}},
    ]
    for campaign in as_held(read(FILE)):
        assert [case for _, case in _cases(campaign, "")] == [read(edited(FILE, e)) for e in edits]


def test_storing_changes_no_variant_of_a_variant():
    """Commands also store one offer's campaign, or one case's, to pass it to other processes."""
    offers = [
        {"name": "twin", "hardware": {"modules": [module("twin", 2)]}, "lossless_classes": 0},
        {"name": "fast", "hardware": {"nics": [FAST_NIC]}, "routing": "spray"},
    ]
    jobs = [JOB, JOB | {"name": "tenants", "copies": 4, "parallel": {"pp": 4, "virtual_stages": 2}}]
    jobs.append({"name": "kv", "traffic": {"from": "0-126", "to": "1-127", "bytes": 1000}})
    cluster = {"gpus": 128, "phases": [{"gpus": 64}, {"gpus": 128, "months": 12}]}
    campaign = read(FILE | {"cluster": cluster, "offers": offers, "workloads": jobs})

    def variants(held):
        return [
            phase
            for offer in ("twin", "fast")
            for _, case in [("", campaign), *_cases(held(campaign), offer)]
            for phase in phase_campaigns(held(held(case).for_offer(offer)))
        ]

    wanted = variants(lambda each: each)
    assert variants(lambda each: Campaign.model_validate_json(each.model_dump_json())) == wanted
    assert variants(lambda each: read(each.model_dump(mode="json"))) == wanted


def test_only_a_catalogue_is_copied_with_its_defaults_as_they_stand():
    """`model_copy` keeps stale defaults, and takes its edits as stated. Use `Section.varied`."""
    root = Path(fabricsearch.__file__).parent
    counts = {path: path.read_text("utf-8").count("model_copy") for path in root.rglob("*.py")}
    assert {path.relative_to(root).as_posix(): n for path, n in counts.items() if n} == {
        "campaign/fields.py": 1,
        "campaign/hardware.py": 2,
        "fabric/pricing/catalogue.py": 1,
        "fabric/pricing/floors.py": 3,
    }
