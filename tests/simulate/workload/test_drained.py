"""Where ranks go when hosts are out of use, and what they then send."""

from itertools import product
from random import Random

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.simulate.workload.drained import drained_placement, missing_hosts
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.traffic import placement
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.short_cuts import EXPOSED_TOLERANCE, STEP_TOLERANCE, errors
from validation.screen.cases import Case as ScreenCase
from validation.screen.twin import TOLERANCE, differences

MODEL = {"layers": 4, "hidden": 4096, "seq_len": 2048, "experts": 384, "top_k": 4}


def on(gpus, job_gpus, parallel, routing="spray", align_groups=True, **cluster):
    workload = {"gpus": job_gpus, "model": MODEL, "parallel": parallel, "global_batch": job_gpus}
    return small_campaign(gpus, workload | {"align_groups": align_groups}, 16, routing, **cluster)


def ranks(campaign, *missing):
    return drained_placement(campaign.workloads[0], campaign.cluster, np.array(missing)).tolist()


def runs(*bounds):
    return [gpu for first, end in bounds for gpu in range(first, end)]


def test_a_missing_server_moves_to_the_end_of_the_cluster():
    assert ranks(on(40, 40, {}), 3, 1) == runs((0, 8), (16, 24), (32, 40), (8, 16), (24, 32))
    assert ranks(on(40, 24, {}), 1) == runs((0, 8), (16, 32))


def test_a_missing_tray_moves_to_the_end_of_a_rack_that_has_spares():
    racks = on(216, 192, {"ep": 64}, gpu="gb300")
    assert ranks(racks, 18, 20) == runs((0, 64), (76, 80), (84, 144), (144, 208))


def test_without_spares_in_the_rack_later_ranks_shift_but_no_tensor_group_is_split():
    assert ranks(on(144, 128, {}, gpu="gb300"), 1) == runs((0, 4), (8, 132))
    assert ranks(on(144, 128, {"tp": 8}, gpu="gb300"), 1) == runs((0, 4), (8, 68), (72, 136))


def test_a_rack_with_too_few_trays_for_its_expert_group_is_skipped():
    racks = on(216, 128, {"ep": 64}, gpu="gb300")
    assert ranks(racks, 0, 1, 2) == runs((72, 136), (144, 208))


def test_a_missing_tray_that_the_job_must_use_takes_its_rack_to_the_end():
    assert ranks(on(144, 144, {}, gpu="gb300"), 1) == runs((72, 144), (0, 4), (8, 72), (4, 8))


def test_any_job_keeps_its_size_and_its_tensor_groups_and_sends_from_its_own_gpus():
    random, own_programs = Random(0), []
    while len(own_programs) < 150:
        size, host = random.choice([(8, 8), (8, 2), (12, 4), (6, 3), (72, 4)])
        gpus, tp = size * random.randint(2, 7), random.choice([1, 2, 4])
        parallel = {"tp": tp, "pp": random.choice([1, 2]), "ep": random.choice([1, 4, 8])}
        cluster = {"gpus_per_server": size, "gpus_per_host": host, "hosts_out": random.random() / 3}
        used = gpus - random.choice([0, 8, size, gpus // 3])
        try:
            campaign = on(gpus, used, parallel, align_groups=random.random() < 0.7, **cluster)
        except InputError:
            continue
        workload, missing = (
            campaign.workloads[0],
            missing_hosts(campaign.cluster, len(own_programs)),
        )
        placed = np.array(ranks(campaign, *missing))
        assert len(set(placed)) == used
        assert not np.ptp(placed.reshape(-1, tp) // size, axis=1).any()
        packed = place_job(workload, campaign.cluster)
        drained = packed.drained(missing)
        own_programs.append(drained.program is not packed.program)
        for traffic, _ in (each for one in drained.collectives for each in one.rounds):
            assert np.isin([traffic.senders, traffic.receivers], placed).all()
        for traffic, _ in drained.collective("all_reduce").rounds:
            assert (traffic.senders // size != traffic.receivers // size).all()
    assert 20 < sum(own_programs) < 130


def test_with_no_host_out_the_job_is_packed():
    campaign = on(216, 192, {"ep": 64}, gpu="gb300", hosts_out=0)
    packed = placement(campaign.workloads[0], campaign.cluster).tolist()
    assert ranks(campaign, *missing_hosts(campaign.cluster, 0)) == packed


@pytest.mark.parametrize(
    ("gpus", "gpu", "count"), [(64, "h100", 1), (576, "gb300", 3), (9216, "gb300", 23)]
)
def test_every_draw_has_as_many_hosts_and_later_ones_differ(gpus, gpu, count):
    cluster = on(gpus, gpus, {}, gpu=gpu).cluster
    draws = [sorted(missing_hosts(cluster, draw).tolist()) for draw in range(5)]
    assert len(draws[0]) == count and {len(draw) for draw in draws} <= {count - 1, count} - {0}
    assert len(set(map(tuple, draws))) > 2
    in_server = cluster.gpus_per_server // cluster.gpus_per_host
    assert all(host % in_server == 0 or host - 1 in draw for draw in draws for host in draw)
    assert in_server == 1 or all(1 in np.remainder(draw, in_server) for draw in draws)


@pytest.mark.parametrize(("routing", "family"), [*product(["ecmp", "spray"], ["fat-tree", "hpn"])])
@pytest.mark.parametrize(
    ("gpus", "parallel", "aligned"),
    [(32, {"ep": 8}, True), (32, {"ep": 8}, False), (40, {"tp": 2}, True), (48, {"tp": 2}, True)],
    ids=["spares in servers", "experts straddle", "rings change", "no spares"],
)
def test_both_stages_agree_with_their_twins(gpus, parallel, aligned, family, routing):
    cluster = {"gpus_per_server": 6, "gpus_per_host": 2, "hosts_out": 0.1}
    campaign = on(48, gpus, parallel | {"pp": 2}, routing, aligned, **cluster)
    graph = textbook(family, campaign).graph
    assert max(differences(ScreenCase(campaign, graph)).values()) <= TOLERANCE
    step, exposed = errors(Case(campaign, graph, drain=1))
    assert abs(step) < STEP_TOLERANCE
    assert abs(exposed) < EXPOSED_TOLERANCE


@pytest.mark.parametrize("gpus", [4096, 16_384, 131_072])
def test_the_screens_draw_has_the_gaps_that_uniform_ones_have_on_average(gpus):
    cluster = on(gpus, gpus, {}, gpu="h100").cluster

    def gaps(draw):
        missing = missing_hosts(cluster, draw)
        return np.sort(np.diff(missing, append=missing[0] + gpus // cluster.gpus_per_host))

    uniform = np.mean([gaps(draw) for draw in range(1, 1000)], axis=0)
    assert gaps(0) == pytest.approx(uniform, rel=0.05, abs=1.5)
