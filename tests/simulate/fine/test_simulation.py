import shutil
import subprocess

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.graph import Graph
from fabricsearch.kernels.threads import Threads
from fabricsearch.simulate.fine.pacing.contention import contention_of
from fabricsearch.simulate.fine.pacing.events import Pacer
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.routes import loads as loads_module
from fabricsearch.simulate.fine.routes import messages, stand_ins
from fabricsearch.simulate.fine.routes.loads import Loads
from fabricsearch.simulate.fine.routes.paths import shortest_paths
from fabricsearch.simulate.fine.timing import CLOSE_STEP, Trial
from fabricsearch.simulate.routing.network import switch_network
from fabricsearch.simulate.sharing.problem import Uses
from validation.fine import packets
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.flows import hashed_loads, one_bundle, sprayed_link_loads
from validation.fine.short_cuts import random_case
from validation.fine.twin import twin_s
from validation.software import UNTUNED

MOE = {"layers": 2, "hidden": 4096, "seq_len": 4096, "experts": 32, "top_k": 2}


def simulate(plan, loads, least_s):
    return Pacer(loads).pace(plan, least_s).step_s


def graph_of(gpus, *rows):
    a, b, gbps, links = np.array(sorted(rows), np.int32).T.copy()
    return Graph(gpus, int(b.max()) + 1 - gpus, a, b, gbps, links)


def all_to_all(family, **workload):
    workload |= {"model": MOE, "parallel": {"ep": 32}, "global_batch": 32}
    campaign = small_campaign(32, workload, radix=8, gpus_per_server=4)
    return Case(campaign, textbook(family, campaign).graph).only("all_to_all")


def test_a_gigabyte_over_400_gbps_takes_20_ms_plus_latency():
    model = {"layers": 2, "hidden": 20_000, "seq_len": 25_000}
    workload = {"model": model, "parallel": {"pp": 2}, "global_batch": 1}
    campaign = small_campaign(2, workload, gpus_per_server=1)
    case = Case(campaign, graph_of(2, (0, 2, 400, 1), (1, 2, 400, 1)))
    assert case.only("send_forward").fine_s() == pytest.approx(0.020 + 2e-6, rel=1e-12)


def test_rates_change_as_transfers_start_and_end():
    """A needs 3 s of one link. B needs 1 s of it from t = 1, and has half until t = 3."""
    uses = Uses(np.array([0, 1, 2], np.int32), np.zeros(2, np.int32), np.array([3.0, 1.0]))
    loads = Loads(uses, 1, sender_bytes=np.array([3.0, 1.0]), latency_s=np.zeros(2))

    def last_end_s(after_b_s):
        transfer = np.array([COMPUTE, 0, COMPUTE, 1, COMPUTE], np.int32)
        size = np.array([0, 1, 1, 1, after_b_s])
        first = np.array([0, 4, 4, 6, 8, 8], np.int32)
        followers = np.array([1, 1, 2, 2, 3, 3, 4, 4], np.int32)
        return simulate(
            TaskGraph(transfer, size, np.ones(5, np.int32), first, followers), loads, 1.0
        )

    assert last_end_s(0.0) == pytest.approx(4)
    assert last_end_s(10.0) == pytest.approx(13)


@pytest.mark.parametrize("seed", range(40))
def test_each_transfer_alone_takes_exactly_as_long_as_flow_by_flow(seed):
    case = random_case(seed)[1]
    loads = case.routed.loads(case.seed)
    alone_s = contention_of(loads).alone_s
    for transfer in np.flatnonzero(alone_s)[seed % 3 :: 3]:
        exact_s = twin_s(case.only(transfer))
        paced_s, replayed_s, _ = case.timing()
        assert paced_s == pytest.approx(alone_s[transfer] + loads.latency_s[transfer])
        assert alone_s[transfer] * (1 - 1e-9) <= exact_s <= paced_s * (1 + 1e-9)
        assert replayed_s == pytest.approx(exact_s, rel=CLOSE_STEP)


def test_whole_steps_stay_close_to_the_twin():
    cases = [random_case(seed)[1] for seed in range(60)]
    exact_s = np.array([twin_s(case) for case in cases])
    exposed_s = exact_s - [case.least_s for case in cases]
    errors = np.abs([case.fine_s() for case in cases] - exact_s) / (exposed_s + 1e-9)
    assert errors.max() < 0.01
    assert errors.mean() < 0.001


@pytest.mark.parametrize("seed", range(20))
def test_sharing_never_beats_the_longest_path_through_lone_transfers(seed):
    case = random_case(seed)[1]
    loads = case.routed.loads(case.seed)
    by_kind = contention_of(loads).alone_s.reshape(-1, case.workload.parallel.pp)
    rows = iter(by_kind)
    times_s = {
        one.name: sum(steps * next(rows) for _, steps in one.rounds or [(None, 0)])
        for one in case.job.collectives
    }
    assert case.fine_s() >= case.job.program.step_s(**times_s) * (1 - 1e-9)


def test_doubling_every_speed_halves_the_time():
    case = all_to_all("fat-tree")
    cluster = case.campaign.cluster.model_copy(update={"hop_latency_us": 0})
    faster = cluster.model_copy(update={"host_gbps": 800, "scale_up_gbps": 7200})
    graph = textbook("fat-tree", case.campaign).graph
    slow_s, fast_s = (
        Case(case.campaign.model_copy(update={"cluster": c}), g).only("all_to_all").fine_s()
        for c, g in ((cluster, graph), (faster, graph._replace(gbps=2 * graph.gbps)))
    )
    assert slow_s == pytest.approx(2 * fast_s)


def test_hashing_is_even_in_proportion_to_speed_and_does_not_polarise():
    """Leaf 2 reaches leaf 3 through switch 4 or 5, and each of those through 6 or 7."""
    middle = [(a, b, 400, 2) for a in (4, 5) for b in (6, 7)]
    ends = (0, 2, 400, 1), (1, 3, 400, 1), (2, 4, 100, 1), (2, 5, 300, 1)
    network = switch_network(graph_of(2, *ends, *middle, (3, 6, 400, 1), (3, 7, 400, 1)), False)
    paths = shortest_paths(network)
    hashed = hashed_loads(paths, one_bundle(0, 1, 200_000, 1.0), 1, 0)
    sprayed = sprayed_link_loads(paths, 0, 1, 200_000)
    assert sprayed[:2].tolist() == [50_000, 150_000]
    assert (np.abs(hashed - sprayed) <= 4 * np.sqrt(sprayed)).all()


def test_stand_in_flows_keep_the_mean_and_the_spread(monkeypatch):
    def times_s():
        case = all_to_all("fat-tree", flows_per_pair=64)
        loads = (case.routed.loads(seed) for seed in range(300))
        return case.routed.hashed_hops.sum(), np.array([simulate(case.plan, x, 1.0) for x in loads])

    monkeypatch.setattr(stand_ins, "HASHED_FLOWS", 1)
    fewer, thinned_s = times_s()
    monkeypatch.setattr(stand_ins, "HASHED_FLOWS_PER_LINK", 10**6)
    every, exact_s = times_s()
    assert fewer < every / 5
    assert thinned_s.mean() == pytest.approx(exact_s.mean(), rel=0.005)
    assert thinned_s.std() == pytest.approx(exact_s.std(), rel=0.25)


@pytest.mark.parametrize("seed", range(12))
def test_the_ways_of_saving_memory_give_the_same_bits(seed, monkeypatch):
    usual_s = random_case(seed)[1].fine_s()
    monkeypatch.setattr(loads_module, "_KEPT_ENTRIES", (0, 30, 300)[seed % 3])
    monkeypatch.setattr(messages, "_BATCH_SENDERS", (1, 40)[seed % 2])
    assert random_case(seed)[1].fine_s() == usual_s


@pytest.mark.parametrize("seed", range(12))
def test_threads_give_the_same_bits_and_their_time_is_counted(seed, monkeypatch):
    usual_s, threads = random_case(seed)[1].fine_s(), Threads()
    threads.count = 3
    monkeypatch.setattr(loads_module, "THREADS", threads)
    monkeypatch.setattr(loads_module, "_MANY_MESSAGES", 0)
    monkeypatch.setattr(loads_module, "_MANY_HOPS", 0)
    monkeypatch.setattr(loads_module, "_KEPT_ENTRIES", (0, 30, 10**6)[seed % 3])
    monkeypatch.setattr(messages, "_BATCH_SENDERS", (1, 40)[seed % 2])
    assert random_case(seed)[1].fine_s() == usual_s
    assert threads.used_s > 0


@pytest.mark.skipif(not shutil.which("g++"), reason="the ns-3 driver needs g++")
def test_ns3_agrees_on_a_small_hashed_all_to_all(tmp_path):
    try:
        driver = packets.build_driver(tmp_path)
    except subprocess.CalledProcessError:
        pytest.skip("the ns-3 driver needs libns3-dev")
    workload = {"model": {**MOE, "seq_len": 256}, "parallel": {"ep": 8}, "global_batch": 8}
    campaign = small_campaign(8, workload, radix=4, gpus_per_server=2)
    case = Case(campaign, textbook("fat-tree", campaign).graph).only("all_to_all")
    assert case.fine_s() == pytest.approx(packets.packets_s(case, driver), rel=packets.TOLERANCE)


@pytest.fixture(scope="module")
def crowded():
    """So many sets of transfers that the credit for checking their paces runs out."""
    workload = {
        **UNTUNED,
        "model": {"layers": 64, "hidden": 8192, "seq_len": 1024, "causal": False},
        "parallel": {"pp": 64, "order": ["tp", "pp", "dp"]},
        "global_batch": 3072,
        "collective": "halving-doubling",
        "dp_overlap": 0.6,
    }
    campaign = small_campaign(1536, workload, gpus_per_server=6, scale_up_gbps=100)
    genome = Genome((Attached(200, 16, 2, 6), Upper(0, 200, 16, 16, planes=2)))
    return Case(campaign, build_graph(genome, 1536))


def test_a_crowded_step_has_the_same_bits_on_every_machine(crowded):
    assert Trial(crowded.lengths, crowded.routed, 0).paced_s() == 2.938164901375153


def test_a_seed_is_paced_alike_whether_or_not_it_is_replayed(crowded):
    one, other = (Trial(crowded.lengths, crowded.routed, 1) for _ in range(2))
    assert one.paced_s() == other.paced_s(peaks=True)
