"""Jobs that share the fabric, against `copies`, against each job alone, and by hand."""

import json
import random

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import asdict

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layouts import with_each_choice
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.log.validation import check_result
from fabricsearch.service.pool.requote import Requote
from fabricsearch.service.server.calibrating import parse_new, parse_new_future, submission_problems
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine import lengths
from fabricsearch.simulate.result import Rivals, is_sound
from fabricsearch.simulate.workload.drained import drained_placement, missing_hosts
from fabricsearch.simulate.workload.traffic import placement
from tests.cli.support import command as command
from tests.cli.support import small, write_campaign
from validation.screen.bounds import is_dominated, scores_of

MODEL = {"layers": 8, "hidden": 2048, "seq_len": 2048, "experts": 32, "top_k": 2}
MOE = {"name": "moe", "gpus": 32, "model": MODEL, "parallel": {"ep": 32}, "global_batch": 64}
MOE |= {"dispatcher": "alltoall", "ep_overlap": 0}
DENSE = small()["workloads"][0] | {"gpus": 32}
KV = {"name": "kv", "compute_s": 0.05, "traffic": {"from": "0-7", "to": "8-15", "bytes": 1e9}}
SITES = {"halls": [{"name": n, "racks": 2, "network_racks": 2} for n in "AB"]}
SITES |= {"routes": [{"between": ["A", "B"], "metres": 60}]}


def mix(*members):
    return {"name": "mix", "together": list(members)}


def read(*jobs, **sections):
    file = small(workloads=list(jobs), limits={"lossless_classes": 2}) | sections
    return parse_new(json.dumps(file, indent=1).encode(), "c.json", submission_problems)


def thin_tree(leaves, gpus=64):
    """Servers take the leaves in turn, and each leaf has one link to the only spine."""
    rows = [f"gpu{gpu},leaf{gpu // 8 % leaves},400" for gpu in range(gpus)]
    rows += [f"leaf{leaf},spine0,400" for leaf in range(leaves)]
    return CableList("a,b,gbps\n" + "\n".join(rows) + "\n")


def scored(campaign, design, stage):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(design), stage)


def with_wide_switches(*jobs, **cluster):
    hardware = small()["hardware"]
    hardware["switches"] = [{"name": "wide", "price": 9000, "ports": {"400": 64}}]
    return read(*jobs, hardware=hardware, cluster={"gpus": 64} | cluster)


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_equal_jobs_agree_with_copies_and_nearly_equal_ones_nearly(stage):
    twin, copies = MOE | {"name": "twin"}, MOE | {"name": "mix", "gpus": 64, "copies": 2}
    near, packed = twin | {"gpu_tflops": 500.0001}, {"scattered_share": 0, "hosts_out": 0}

    def step(*jobs, **cluster):
        return scored(with_wide_switches(MOE, *jobs, **cluster), thin_tree(2), stage).workloads

    equal = step(twin, mix("moe", "twin"))
    copied = asdict(step(twin, copies)["mix"])
    for name, figure in asdict(equal["mix"]).items():
        is_drawn = (stage, name) == ("fine", "scattered_s")  # Tenants have other draws than copies.
        assert figure == copied[name] or figure == pytest.approx(
            copied[name], 2e-3 if is_drawn else 1e-9
        )
    assert equal["mix: twin"].packed_s == pytest.approx(equal["mix"].packed_s, 1e-9)
    assert equal["mix: moe"].slowdown > 1.5
    nearly = step(near, mix("moe", "twin"), **packed)["mix"]
    # Only the fine stage knows that these keep step.
    assert nearly.packed_s == pytest.approx(equal["mix"].packed_s, 1e-4 if stage == "fine" else 0.1)


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
def test_a_light_job_gets_half_of_a_link_that_a_heavy_one_always_fills(stage):
    """Each sends 8 messages over one link of 50 GB/s. The heavy one takes many steps meanwhile."""
    heavy = KV | {"name": "heavy", "compute_s": 1e-6, "traffic": KV["traffic"] | {"bytes": 1e8}}
    light, packed = KV | {"compute_s": 1}, {"scattered_share": 0, "hosts_out": 0}
    campaign = with_wide_switches(light, heavy, mix("kv", "heavy"), **packed)
    found = scored(campaign, thin_tree(2), stage).workloads
    assert found["kv"].packed_s == pytest.approx(1.16, rel=1e-3)
    assert found["mix: kv"].packed_s == pytest.approx(1.32, rel=2e-3)
    assert found["mix: kv"].slowdown == pytest.approx(1.32 / 1.16, rel=2e-3)
    assert found["mix"].slowdown is UNSET and 1 <= found["mix: heavy"].slowdown + 1e-9 < 1.3


def test_the_screen_s_failure_slows_a_tenant_s_neighbours_too():
    """Without one of two spines, the light job gets half of one link, as in the test above."""
    heavy = KV | {"name": "heavy", "compute_s": 1e-6, "traffic": KV["traffic"] | {"bytes": 1e8}}
    light, packed = KV | {"compute_s": 1}, {"scattered_share": 0, "hosts_out": 0}
    campaign = with_wide_switches(light, heavy, mix("kv", "heavy"), **packed)
    design = CableList(thin_tree(2).csv + "leaf0,spine1,400\nleaf1,spine1,400\n")
    found = scored(campaign.varied(routing="spray"), design, "screen").workloads
    assert found["mix: kv"].failure_s == pytest.approx(1.32, rel=0.01)


def test_a_neighbour_of_very_many_micro_batches_sends_its_gradients_once_a_step(monkeypatch):
    model, packed = {"layers": 8, "hidden": 4096, "seq_len": 64}, {"scattered_share": 0}
    long = {"name": "long", "gpus": 32, "model": model, "parallel": {"tp": 8}}
    steps_s = []
    for most in lengths.MOST_TASKS, 10 * lengths.MOST_TASKS:
        monkeypatch.setattr(lengths, "MOST_TASKS", most)
        job = long | {"global_batch": 160_000, "weight": most / 1e6}  # No plan is then reused.
        campaign = with_wide_switches(job, KV, mix("kv", "long"), hosts_out=0, **packed)
        steps_s.append(scored(campaign, thin_tree(2), "fine").workloads["mix: kv"].packed_s)
    assert steps_s[0] == pytest.approx(steps_s[1], rel=0.01)


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_jobs_that_share_no_link_do_not_slow_each_other(stage):
    campaign = with_wide_switches(MOE, DENSE, mix("moe", "dense"), scattered_share=0, hosts_out=0)
    rows = [f"gpu{gpu},leaf{gpu // 32},400" for gpu in range(64)] + ["leaf0,leaf1,400"]
    found = scored(campaign, CableList("a,b,gbps\n" + "\n".join(rows) + "\n"), stage).workloads
    assert [found[f"mix: {n}"].slowdown for n in ("moe", "dense")] == pytest.approx([1, 1], 1e-6)


@pytest.mark.parametrize("seed", range(12))
def test_tenants_never_share_a_server_in_any_placement(seed):
    dice = random.Random(seed)
    cluster = {"gpus": 72 * dice.randint(8, 12), "gpu": "gb200", "hosts_out": dice.random() / 5}
    cluster["site_starts"] = [72 * dice.randint(1, 7)] * (seed % 2)
    jobs = MOE | {"gpus": 128, "global_batch": 128}, DENSE | {"gpus": 200, "global_batch": 50}, KV
    members = dice.sample(["moe", "dense", "kv", "kv"], 4)
    campaign = read(*jobs, mix(*members), cluster=cluster)
    tenants, cluster = jobs_of(campaign)[3:], campaign.cluster
    packed = [placement(job, cluster)[: job.gpus] for job in tenants]
    missing = missing_hosts(cluster, seed)
    for placed in packed, [drained_placement(job, cluster, missing) for job in tenants]:
        assert [len(set(gpus.tolist())) for gpus in placed] == [job.gpus for job in tenants]
        servers = np.concatenate([np.unique(gpus // 72) for gpus in placed])
        assert len(set(servers.tolist())) == len(servers)
        for gpus, before in zip(placed, packed, strict=True):
            assert (
                np.digitize([gpus], cluster.site_starts) == np.digitize(before, cluster.site_starts)
            ).all()


def random_campaign(seed):
    dice = random.Random(seed)
    layouts = [{"ep": 16}, {"pp": 2, "ep": 8, "schedule": "zero-bubble"}][: 1 + seed % 2]
    moe = MOE | {"gpus": 16, "parallel": layouts, "dispatcher": dice.choice(["deepep", "alltoall"])}
    cluster = {"gpus": 64, "nic_failover": dice.choice(["port", "server"]), "servers_per_rack": 2}
    sections = {"routing": dice.choice(["ecmp", "spray"]), "cluster": cluster}
    members = dice.sample(["moe", "dense", "kv"], 2 if seed % 3 == 1 else 3)
    if seed % 3 == 1:
        cluster["phases"] = [{"gpus": 48}, {"gpus": 64, "months": 12}]
    if seed % 3 == 2:
        sections["site"] = SITES
    return read(moe, mix(*members), DENSE | {"weight": 2}, KV, **sections)


@pytest.mark.parametrize("seed", range(6))
def test_mixes_among_layouts_phases_and_halls_read_back_and_have_sound_bounds(seed):
    campaign, dice = random_campaign(seed), random.Random(seed)
    stored = Campaign.model_validate_json(campaign.model_dump_json())
    assert with_each_choice(stored) == with_each_choice(campaign)
    evaluator, results = Evaluator(campaign), []
    for build in dice.sample(list(baselines(campaign)), 3):
        try:
            candidate = evaluator.prepare(build.candidate.design)
        except Unbuildable:
            continue
        check_result(exact := evaluator.score(candidate, "screen"))
        assert exact == scored(stored, candidate.design, "screen")
        results.append(exact)
        for spread in 1e-3, 0.03, 0.3:
            near = [[x + abs(x) * dice.gauss(0, spread) for x in scores_of(exact)] for _ in "abcd"]
            try:
                result = Evaluator(campaign).score(candidate, "screen", Rivals.of(near))
            except Unbuildable:
                assert is_dominated(scores_of(exact), Rivals.of(near))
            else:
                assert result == exact or result.stage == "bound"
                assert is_sound(scores_of(result), scores_of(exact))
    candidate = evaluator.prepare(results[0].design)
    check_result(fine := evaluator.score(candidate, "fine"))
    assert [*fine.workloads] == [*results[0].workloads]
    assert fine.step_time_s == pytest.approx(results[0].step_time_s, rel=0.15)
    for name, own in evaluator.explain(candidate).workloads.items():
        assert own.step_s == pytest.approx(results[0].workloads[name].packed_s)


def test_a_new_weight_reuses_the_screens_to_the_last_bit():
    old, new = (
        with_wide_switches(MOE, DENSE, mix("moe", "dense") | {"weight": w}) for w in (1, 3.7)
    )
    result = scored(old, design := thin_tree(4), "screen")
    assert Requote(old, new).reprice(result, design) == scored(new, design, "screen")


def test_members_shrink_together_in_a_phase_that_has_room_for_only_one():
    phases = [{"gpus": 32}, {"gpus": 64, "months": 12}]
    other = DENSE | {"name": "other", "global_batch": 64}
    campaign = read(DENSE, other, mix("dense", "other"), cluster={"gpus": 64, "phases": phases})
    sizes = [[job.gpus for job in jobs_of(own)] for own in phase_campaigns(campaign)]
    assert sizes == [[16] * 4, [32] * 4]


def test_a_future_may_add_a_mix_or_replace_all_with_one():
    whole = json.dumps({"workloads": [KV, mix("kv", "kv")]}).encode()
    assert [w.name for w in parse_new_future(whole, "f.json", read(MOE)).workloads] == ["kv", "mix"]
    future = json.dumps({"workloads": [mix("moe", "dense")]}).encode()
    assert parse_new_future(future, "f.json", read(MOE, DENSE)).workloads == (
        read(MOE, DENSE, mix("moe", "dense")).workloads
    )


QUICK = KV | {"compute_s": 1e-6, "traffic": KV["traffic"] | {"bytes": 1}}


@pytest.mark.parametrize(
    ("jobs", "word", "message"),
    [
        ([MOE, DENSE, mix("moe", "dence")], "dence", "did you mean 'dense'?"),
        ([MOE, mix("moe", "mix")], '"mix"\n', "'mix' is a mix"),
        ([MOE, mix("moe")], "together", "needs at least 2 entries"),
        ([MOE, KV, mix("moe", "moe", "kv")], "together", "need 10 servers, and the cluster has 8"),
        ([MOE, mix("moe", "moe") | {"copies": 2}], "copies", "the keys here are name, weight, tog"),
        ([MOE, KV | {"name": "mix: moe"}, mix("moe", "moe")], "together", "two things 'mix: moe'"),
        ([MOE | {"gpu_tflops": 50}, QUICK, mix("moe", "kv")], '"kv"\n', "lengthen its step"),
    ],
)
def test_a_mistake_names_its_line(jobs, word, message):
    text = json.dumps(small(workloads=jobs), indent=1)
    with pytest.raises(InputError) as refusal:
        parse_new(text.encode(), "c.json", submission_problems)
    line = 1 + text[: text.rindex(word)].count("\n")
    assert message in str(refusal.value) and str(refusal.value).startswith(f"c.json:{line}:")


def test_the_commands_show_each_tenant(command, tmp_path):
    file = write_campaign(tmp_path / "c.json", small(workloads=[MOE, DENSE, mix("dense", "moe")]))
    assert "mix: moe, on servers 4 to 7 when packed" in command("check", file).out
    assert command("evaluate", file, "fat-tree", "--json").json["workloads"]["mix: moe"]["slowdown"]
    for verb in "evaluate", "explain":
        shown = " ".join(command(verb, file, "fat-tree").out.split())
        assert "Sharing the fabric changes a job's step by" in shown and "% for mix: moe" in shown
