import random

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.simulate.workload.costs import workload_costs
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.parallelism.experts import copies_kept
from fabricsearch.simulate.workload.summary import summarize
from fabricsearch.simulate.workload.traffic import placement, rank_grid, shuffled_gpus
from tests.simulate.workload.test_job import TINY, pairs, passes_s, workload_and_cluster
from validation.fine.cases import small_campaign


def on_racks(racks, gpus, parallel, size=72, **more):
    model = TINY | {"experts": 768, "top_k": 8}
    workload = {"gpus": gpus, "model": model, "parallel": parallel, "global_batch": gpus, **more}
    campaign = small_campaign(racks * size, workload, gpus_per_server=size)
    return campaign.workloads[0], campaign.cluster


@pytest.mark.parametrize(
    ("racks", "gpus", "parallel", "used"),
    [
        (4, 256, {"pp": 4, "ep": 64}, 64),
        (4, 256, {"pp": 4, "ep": 32}, 64),
        (4, 256, {"pp": 2, "ep": 128}, 64),
        (4, 256, {"ep": 8, "etp": 4}, 64),
        (4, 256, {"tp": 16}, 64),
        (4, 256, {"tp": 2, "pp": 2, "ep": 16, "order": ["tp", "pp", "dp"]}, 64),
        (4, 192, {"ep": 48}, 48),
        (4, 256, {"tp": 8, "ep": 8}, 72),
        (8, 544, {"ep": 32}, 72),  # There are too few spares.
        (4, 288, {"ep": 32}, 72),
    ],
)
def test_spares_keep_groups_whole(racks, gpus, parallel, used):
    assert gpus_used_per_server(*on_racks(racks, gpus, parallel)) == used


@pytest.mark.parametrize("shuffle", [None, 0, 1])
def test_no_group_that_fits_a_server_leaves_it_while_there_are_servers_enough(shuffle):
    draw = random.Random(1)
    for _ in range(60):
        size, tp, ep = draw.choice([36, 72]), draw.choice([1, 2, 16]), draw.choice([2, 8, 16])
        etp, pp, copies = (draw.choice([1, 2]) for _ in range(3))
        gpus = 32 * pp * copies * draw.randint(1, 3)
        parallel = {"tp": tp, "pp": pp, "ep": ep, "etp": etp}
        workload, cluster = on_racks(gpus // 32, gpus, parallel, size, copies=copies)
        moved = np.arange(cluster.gpus) if shuffle is None else shuffled_gpus(cluster, shuffle)
        grid = moved[rank_grid(workload, placement(workload, cluster))]
        assert len(np.unique(grid)) == gpus
        for groups in grid, place_job(workload, cluster, shuffle).traffic("all_to_all").senders:
            assert (groups // size == groups[..., :1] // size).all()


def test_a_tensor_group_that_would_straddle_racks_is_refused():
    with pytest.raises(InputError, match=r"16 must divide gpus_per_server \(72\), or .* most 256"):
        on_racks(4, 288, {"tp": 16})


def test_without_alignment_rank_r_is_gpu_r():
    job = on_racks(4, 256, {"ep": 64}, align_groups=False)
    assert placement(*job).tolist() == list(range(288))


def test_sharded_experts_spread_a_group_and_split_its_weights():
    model = TINY | {"experts": 8, "top_k": 2}
    whole, sharded = (
        workload_and_cluster(64, model, {"tp": 4, "ep": 8, "etp": etp}) for etp in (1, 4)
    )
    job = place_job(*sharded)
    assert job.traffic("all_to_all").senders[1].tolist() == list(range(1, 32, 4))
    assert (5, 37) in pairs(job.traffic("all_reduce", -1))
    one, four = workload_costs(*whole), workload_costs(*sharded)
    assert four.expert_gradient_bytes == pytest.approx(one.expert_gradient_bytes / 4)
    gathered_bytes = 24 * 2 * 3 * (1024 / 4 * 2 * 1024 * 2)
    added_s = passes_s(job)[0] - passes_s(place_job(*whole))[0]
    assert added_s == pytest.approx(2 * whole[0].micro_batches * gathered_bytes / 450e9)


@pytest.mark.parametrize(("experts", "top_k", "servers"), [(256, 8, 8), (8, 2, 4), (16, 12, 2)])
def test_a_token_crosses_once_to_each_server_of_its_experts(experts, top_k, servers):
    model = workload_and_cluster(8, TINY | {"experts": experts, "top_k": top_k}, {})[0].model
    draw = random.Random(0)
    tokens = (draw.sample(range(experts), top_k) for _ in range(4000))
    reached = np.mean([len({e * servers // experts for e in token}) for token in tokens])
    assert top_k * copies_kept(model, 1 / servers) == pytest.approx(reached, rel=0.01)


def routed_at_random(experts, top_k, groups, kept):
    """DeepSeek-V3's router: the groups whose best experts score most, and the best among those."""
    scores = np.random.default_rng(0).random((3000, groups, experts // groups))
    of_groups = np.sort(scores)[..., -max(1, top_k // kept) :].sum(axis=-1)
    scores[of_groups < np.sort(of_groups)[:, [-kept]]] = 0
    return np.argsort(scores.reshape(-1, experts))[:, -top_k:]


@pytest.mark.parametrize("servers", [2, 4, 8, 16, 32])
@pytest.mark.parametrize(
    ("router", "tolerance"),
    [
        ((256, 8, 8, 4), 0.015),
        ((160, 6, 8, 3), 0.02),
        ((384, 8, 1, 1), 0.01),
        ((256, 8, 8, 8), 0.01),
        ((256, 8, 8, 6), 0.06),
    ],
)
def test_a_routers_groups_are_not_servers(router, tolerance, servers):
    shape = dict(zip(["experts", "top_k", "expert_groups", "top_groups"], router, strict=True))
    model = workload_and_cluster(8, TINY | shape, {})[0].model
    tokens = routed_at_random(*router) * servers // model.experts
    reached = np.mean([len(set(token)) for token in tokens.tolist()])
    assert model.top_k * copies_kept(model, 1 / servers) == pytest.approx(reached, rel=tolerance)


@pytest.mark.parametrize(("ep", "gb"), [(32, 31.9), (64, 47.1), (128, 73.2), (256, 90.5)])
def test_deepseek_v3_sends_what_its_router_would(ep, gb):
    summary = summarize(*workload_and_cluster(ep, "deepseek-v3", {"ep": ep}))
    sent_gb = summary.fabric_bytes["all_to_all"] / summary.micro_batches / 1e9
    assert sent_gb == pytest.approx(gb, rel=0.015)


def test_narrowed_tokens_cross_at_their_own_width():
    """Nemotron 3 Super has 120 billion weights, and takes 85 GFLOP a token."""
    model = {"layers": 88, "moe_layers": 40, "hidden": 4096, "seq_len": 8192, "ffn_hidden": 2688}
    model |= {
        "kv_ratio": 1 / 16,
        "vocab": 131_072,
        "experts": 512,
        "top_k": 22,
        "shared_experts": 2,
    }
    wide, narrow = (
        summarize(*workload_and_cluster(64, model | {"moe_latent": width}, {"ep": 64}))
        for width in (None, 1024)
    )
    assert narrow.fabric_bytes["all_to_all"] == pytest.approx(wide.fabric_bytes["all_to_all"] / 4)
    assert narrow.weights == pytest.approx(120e9, rel=0.01)
    assert narrow.token_flops == pytest.approx(85e9, rel=0.04)


@pytest.mark.parametrize(("dispatcher", "copies"), [("deepep", 3), ("alltoall", 8)])
def test_a_node_limit_caps_the_copies_that_cross(dispatcher, copies):
    model = {"preset": "deepseek-v3", "node_limit": 3}
    job = workload_and_cluster(64, model, {"ep": 64}, dispatcher=dispatcher)
    sent_bytes = 58 * 4 * (4096 * 7168 * 2) * copies * 7 / 8
    assert summarize(*job).fabric_bytes["all_to_all"] == pytest.approx(sent_bytes)


@pytest.mark.parametrize(
    ("size", "parallel", "fits"),
    [
        (8, {"ep": 65_536}, False),
        (8, {"ep": 8192}, True),
        (8, {"ep": 16_384}, False),
        (8, {"ep": 16_384, "pp": 2}, True),
        (64, {"ep": 65_536}, True),
    ],
)
def test_expert_groups_that_no_worker_could_hold_are_refused(size, parallel, fits):
    model = TINY | {"experts": 65_536, "top_k": 2}
    workload = {"model": model, "parallel": parallel, "global_batch": 131_072}
    campaign = small_campaign(131_072, workload, 128, gpus_per_server=size)
    problems = [problem.path for problem in feasibility_problems(campaign)]
    assert problems == ([] if fits else [("workloads", 0, "parallel", "ep")])
