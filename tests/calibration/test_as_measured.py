"""A fit simulates the run that was measured, or asks. Bus bandwidths are worked out by hand."""

import pytest

from fabricsearch.campaign.errors import InputError
from tests.calibration.test_fit import fitted, stated, step_s

LINK = 35.0
"""GB/s on a link of 400G, at the efficiency that is to be found."""
TRUTH = pytest.approx(0.7, abs=0.003)
TWO_SPEEDS = "a,b,gbps" + "".join(f"\ngpu{n},leaf,{400 if n % 8 < 4 else 200}" for n in range(32))
RACKS = {"gpu": "gb200", "gpus": 576}


def log(hosts, devices, bus, group_of=lambda rank: 0, hidden=False):
    names = [f"host{n}" for n in range(hosts)] if isinstance(hosts, int) else hosts
    seats = [(name, device) for name in names for device in devices]
    members = len(seats) // len({*map(group_of, range(len(seats)))})
    timing = f"  1.2e+06  {bus * members / (2 * members - 2):6.2f}  {bus:6.2f}       0"
    lines = [
        f"#  Rank {n:2} Group {group_of(n):2} Pid 7 on {name} device {device * (not hidden):2} "
        f"[0000:{24 + 16 * device:02x}:00] GPU"
        for n, (name, device) in enumerate(seats)
    ]
    row = f"{2**34}  {2**32}     float     sum      -1" + 2 * timing
    return "\n".join([*lines, row, f"# Avg bus bandwidth    : {bus}"])


def mod(groups):
    return lambda rank: rank % groups


def two_leaves(column="Speed", cell=400, uplinks=16):
    """Each has two hosts."""
    rows = [f"Host,Port,Switch,Port,{column}"]
    for host, gpu in (divmod(n, 8) for n in range(32)):
        rows.append(f"node{host},eth{gpu},leaf{host // 2},swp{host % 2 * 8 + gpu},{cell}")
    for leaf, up in (divmod(n, uplinks) for n in range(2 * uplinks)):
        rows.append(f"leaf{leaf},swp{16 + up},spine{up % 2},swp{leaf * uplinks + up},{cell}")
    return "\n".join(rows)


def efficiency(test, design="fat-tree", cluster=(), top=(), **more):
    """The made-up tests have none of NCCL's latency."""
    cluster = {"nccl_latency": 0, **dict(cluster)}
    values = stated({"design": design, "nccl_tests": test, **more}, cluster=cluster, gpus=64)
    return fitted(values | dict(top)).cluster.link_efficiency


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_one_ring_meets_no_other_traffic(routing):
    assert efficiency(log(32, [0], LINK), routing=routing) == TRUTH


@pytest.mark.parametrize("each", [1, 2, 3, 4, 8])
@pytest.mark.parametrize("is_split", [False, True])
def test_only_the_ranks_that_ran_share_two_uplinks(each, is_split):
    of_host = LINK * min(each, 2)
    test = log(4, range(each), *((of_host / each, mod(each)) if is_split else (of_host,)))
    assert efficiency(test, two_leaves(uplinks=2)) == TRUTH


def test_all_groups_of_a_div_split_run_and_on_the_hosts_that_the_list_names():
    design, halves = two_leaves(uplinks=2), lambda rank: rank // 16
    within, across = [f"node{n}" for n in range(4)], [f"NODE{n}" for n in (0, 2, 1, 3)]
    assert efficiency(log(within, range(8), 8 * LINK, halves), design) == TRUTH
    assert efficiency(log(across, range(8), LINK, halves), design) == TRUTH
    assert efficiency(log(across[:2], range(8), 2 * LINK), design, design_gpus=32) == TRUTH
    with pytest.raises(InputError, match="some of the test's hosts, but not 'node9'"):
        efficiency(log([*within[1:], "node9"], [0], LINK), design)


@pytest.mark.parametrize("hidden", [False, True])
def test_the_printed_time_is_the_mean_of_the_groups(hidden):
    test = log(4, range(8), LINK / 1.5, mod(8), hidden)
    assert efficiency(test, TWO_SPEEDS) == TRUTH


def test_a_rank_sends_from_its_own_gpu():
    assert efficiency(log(4, [5], LINK / 2), TWO_SPEEDS) == TRUTH


def test_gpus_share_the_nics_of_a_host_that_has_fewer():
    rows = (f"gpu{n},none" if n % 2 else f"gpu{n},leaf,400" for n in range(32))
    design = "\n".join(["a,b,gbps", *rows])
    assert efficiency(log(4, range(8), 4 * LINK), design) == TRUTH
    assert efficiency(log(4, range(8), LINK / 2, mod(8)), design) == TRUTH
    assert efficiency(log(4, [0], LINK), design) == TRUTH


@pytest.mark.parametrize(
    ("trays", "each", "groups", "domain", "nics"),
    [
        (36, 4, 4, 4, 1),
        (36, 1, 1, 4, 1),
        (36, 4, 1, 4, 4),
        (8, 4, 4, 4, 1),
        (36, 4, 8, 72, 9),
        (32, 4, 8, 64, 8),
        (36, 4, 4, 36, 9),
        (16, 4, 4, 16, 4),
    ],
)
def test_trays_are_fitted_once_their_nvlink_domains_are_stated(trays, each, groups, domain, nics):
    test = log(trays, range(each), nics * LINK, mod(groups))
    with pytest.raises(InputError, match=r"gpus_per_server: 72 if .* 4 if .*MNNVL"):
        efficiency(test, cluster=RACKS)
    assert efficiency(test, cluster=RACKS, gpus_per_server=domain) == TRUTH


def test_a_slow_test_is_not_said_to_be_limited_by_nvlink():
    test = {"design": "fat-tree", "nccl_tests": log(36, range(4), 200), "gpus_per_server": 72}
    campaign = fitted(stated(test, cluster=RACKS, gpus=64))
    assert campaign.cluster.link_efficiency == 1 and "yet it is slower" in campaign.calibration[0]


def test_a_test_that_beats_every_ring_leaves_the_stated_efficiency():
    assert efficiency(log(2, range(8), 480), cluster={"link_efficiency": 0.8}) == 0.8


def test_offers_neither_route_nor_build_what_was_measured():
    test, offers = log(16, range(8), 20, mod(8)), [{"name": "a", "routing": "spray"}, {"name": "b"}]
    alone = efficiency(test, top={"routing": "ecmp"})
    for order in (offers, offers[::-1]):
        top = {"routing": "ecmp", "offers": order}
        assert efficiency(test, top=top) == alone > 0.45
        assert efficiency(test, "fat-tree@a", top=top) == pytest.approx(0.4, abs=0.002)
    with pytest.raises(InputError, match="state its routing"):
        efficiency(test, top={"routing": None, "offers": offers})
    offers[1]["hardware"] = {"switches": [{"name": "small", "price": 1, "ports": {400: 16}}]}
    with pytest.raises(InputError, match="name the offer"):
        efficiency(test, top={"offers": offers})
    with pytest.raises(InputError, match="different switches; name the build"):
        efficiency(test, "fat-tree@b", top={"offers": offers}, routing="ecmp")


def test_a_cables_name_gives_its_speed_and_no_unheard_of_one_is_proposed():
    test = log(4, range(8), LINK, mod(8))
    assert efficiency(test, two_leaves("Cable", "optic-400")) == TRUTH
    with pytest.raises(InputError, match=r"gbps: \[400, 400\]"):
        efficiency(test, two_leaves("Cable", "unknown"))


def test_the_nics_on_offer_do_not_cap_those_that_were_measured():
    values = stated(
        {"design": two_leaves(), "nccl_tests": log(4, [0], LINK)}, cluster={"gpu": None}
    )
    values["hardware"]["nics"][0]["gbps"] = 200
    assert fitted(values).cluster.link_efficiency == TRUTH
    values["measured"][0]["design"] = two_leaves(cell=800)
    with pytest.raises(InputError, match=r"state cluster\.gpu, or cluster\.host_gbps"):
        fitted(values)


def test_a_test_opens_as_many_flows_as_the_campaigns_jobs():
    test = {"design": "fat-tree", "nccl_tests": log(16, range(8), 20, mod(8)), "routing": "ecmp"}
    few, many = (stated(test, flows_per_pair=flows) for flows in (1, 64))
    assert fitted(few).cluster.link_efficiency > 0.5 > 0.41 > fitted(many).cluster.link_efficiency
    few["workloads"].append(many["workloads"][0] | {"name": "other"})
    with pytest.raises(InputError, match="state the workload"):
        fitted(few)


@pytest.mark.parametrize(("planned", "as_run"), [(1, 4), (4, 1)])
def test_a_run_has_the_defaults_of_its_own_stages(planned, as_run):
    job = {"model": {"layers": 32, "hidden": 2048, "seq_len": 4096}, "global_batch": 256}
    truth = stated(parallel={"pp": 8, "virtual_stages": as_run}, gpu_tflops=450, **job)
    run = {"design": "fat-tree", "parallel": {"virtual_stages": as_run}}
    run["step_s"] = step_s(fitted(truth))
    found = fitted(stated(run, parallel={"pp": 8, "virtual_stages": planned}, **job))
    assert found.workloads[0].gpu_tflops == pytest.approx(450, rel=0.002)
    assert found.workloads[0].pp_overlap == (planned > 1)


def test_the_measured_fabric_is_as_large_as_its_run():
    run = {"design": two_leaves(), "step_s": step_s(fitted(stated(gpus=32, gpu_tflops=321)))}
    found = fitted(stated(run, cluster={"gpus": 512}, gpus=32)).workloads[0]
    assert found.gpu_tflops == pytest.approx(321, rel=0.01)
    with pytest.raises(InputError, match=r"fabric of 64 GPUs.*state design_gpus"):
        fitted(stated(run, cluster={"gpus": 512}, gpus=64))


def test_a_run_that_may_have_left_spares_in_its_racks_says_how_many_it_had():
    sizes = {"gpus": 576, "global_batch": 576}
    run = {"design": "fat-tree", "step_s": 1, **sizes}
    with pytest.raises(InputError, match="design_gpus: 648 if the run used 64 GPUs of each server"):
        fitted(stated(run, cluster=RACKS, gpus=64))
    for gpus in (576, 648):
        truth = fitted(stated(cluster=RACKS | {"gpus": gpus}, gpu_tflops=321, **sizes))
        run |= {"design_gpus": gpus, "step_s": step_s(truth)}
        found = fitted(stated(run, cluster=RACKS, gpus=64, dp_overlap=0.9)).workloads[0]
        assert found.gpu_tflops == pytest.approx(321, rel=0.01)


def test_an_overlap_of_experts_is_stated_unless_it_is_really_fitted():
    near = {"design": "fat-tree", "gpus": 8, "global_batch": 64, "parallel": {"ep": 8}, "step_s": 1}
    far = {"design": "fat-tree", "parallel": {"ep": 32}, "step_s": 0.31}
    assert "ep_overlap: 0." in fitted(stated(near, far, ep_overlap=None)).calibration[0]
    for runs, ep in ([far], 32), ([near, near], 32), ([far], 8):
        with pytest.raises(InputError, match="Add `ep_overlap: 0`"):
            fitted(stated(*runs, ep_overlap=None, parallel={"ep": ep}))


def test_an_overlap_that_only_an_earlier_phase_needs_is_asked_for():
    racks = {"gpu": "gb200", "gpus": 1152, "phases": [{"gpus": 1080}, {"gpus": 1152, "months": 6}]}
    run = {"design": "fat-tree", "gpus": 8, "global_batch": 64, "parallel": {"ep": 1}, "step_s": 1}
    job = {"gpus": 1024, "global_batch": 1024}
    assert fitted(stated(run, run, cluster=racks | {"phases": []}, ep_overlap=None, **job))
    with pytest.raises(InputError, match="Add `ep_overlap: 0`"):
        fitted(stated(run, run, cluster=racks, ep_overlap=None, **job))


def test_a_run_far_faster_than_any_overlap_allows_fits_none():
    near = {"gpus": 8, "global_batch": 64, "parallel": {"ep": 8}}
    near |= {"design": "fat-tree", "step_s": step_s(fitted(stated(**near)))}
    fastest_s = step_s(fitted(stated()))

    def fit(share, overlap):
        far = {"design": "fat-tree", "step_s": share * fastest_s}
        return fitted(stated(near, far, ep_overlap=overlap))

    assert fit(0.97, None).workloads[0].ep_overlap == 1
    assert fit(9, None).workloads[0].ep_overlap == 0
    kept = fit(0.5, 0)
    assert kept.workloads[0].ep_overlap == 0 and "not fitted" in kept.calibration[0]
    with pytest.raises(InputError, match=r"Add `ep_overlap: 0`.*that fast"):
        fit(0.5, None)


@pytest.mark.parametrize("hidden", [False, True])
@pytest.mark.parametrize("domain", [1, 2, 4])
def test_a_machine_may_hold_several_nvlink_domains(domain, hidden):
    test = log(4, range(8), LINK, mod(8), hidden)
    assert efficiency(test, cluster={"gpus_per_server": domain}) == TRUTH
    with pytest.raises(InputError, match="NCCL_TESTS_SPLIT='MOD 8'"):
        efficiency(log(4, range(8), LINK, hidden=hidden), cluster={"gpus_per_server": domain})


@pytest.mark.parametrize("domain", [1, 2, 8])
@pytest.mark.parametrize("cards", [[0, 1, 3], [0, 2, 4, 6], [4, 5, 6], [5]])
def test_a_test_of_some_cards_runs_on_those_of_each_machine(domain, cards):
    slowness = sum(1 + card // 4 for card in cards) / len(cards)
    test, cluster = log(4, cards, LINK / slowness, mod(len(cards))), {"gpus_per_server": domain}
    assert efficiency(test, TWO_SPEEDS, cluster, gpus_per_machine=8) == TRUTH


@pytest.mark.parametrize("domain", [1, 8])
@pytest.mark.parametrize("hidden", [False, True])
def test_cards_that_may_be_renumbered_are_not_guessed_where_their_links_differ(domain, hidden):
    """Under `CUDA_VISIBLE_DEVICES=4,5,6,7` the slow cards are devices 0 to 3."""
    test, cluster = log(4, range(4), LINK / 2, mod(4), hidden), {"gpus_per_server": domain}
    with pytest.raises(InputError, match="which 4 of a host's 8 cards ran"):
        efficiency(test, TWO_SPEEDS, cluster, gpus_per_machine=8)
    one_slow = "a,b,gbps" + "".join(f"\ngpu{n},leaf,{200 if n == 7 else 400}" for n in range(32))
    test = log(4, range(4), LINK, mod(4), hidden)
    assert efficiency(test, one_slow, cluster, gpus_per_machine=8) == TRUTH


def test_cards_that_may_be_renumbered_are_not_guessed_where_they_share_links_differently():
    """Cards 0 and 4 have 400G up each, and the even ones a NIC each. The first few share."""
    leaves = [f"gpu{n},leaf{n // 4},400" for n in range(32)]
    spine = [f"leaf{n},spine{half},200" for n in range(8) for half in range(2)]
    few_nics = [f"gpu{n},none" if n % 2 else f"gpu{n},leaf,400" for n in range(32)]
    for each, rows in (2, leaves + spine), (4, few_nics):
        with pytest.raises(InputError, match=f"which {each} of a host's 8 .*share the fabric"):
            efficiency(log(4, range(each), LINK / 2, mod(each)), "\n".join(["a,b,gbps", *rows]))
    non_blocking = "\n".join(["a,b,gbps", *leaves, *spine * 4])
    assert efficiency(log(4, range(2), LINK, mod(2)), non_blocking) == TRUTH


def test_trays_that_are_spread_unevenly_are_fitted_only_where_a_list_places_them():
    """Racks have 12, 10 and 6 of them, so each group's rings cross on 6 NICs."""
    trays = [f"tray{n}" for n in (*range(12), *range(18, 28), *range(36, 42))]
    test = log(trays, range(4), 6 * LINK, mod(4))
    with pytest.raises(InputError, match="give a cable list that names its hosts"):
        efficiency(test, cluster=RACKS, gpus_per_server=72)
    rows = (f"tray{n},eth{gpu},leaf{gpu},swp{n},400" for n in range(54) for gpu in range(4))
    design = "\n".join(["Host,Port,Switch,Port,Speed", *rows])
    assert efficiency(test, design, RACKS, gpus_per_server=72, design_gpus=216) == TRUTH


def test_machines_that_may_have_more_cards_than_ran_are_not_guessed():
    cluster = {"gpus_per_server": 1}
    assert efficiency(log(4, range(4, 8), LINK / 2, mod(4)), TWO_SPEEDS, cluster) == TRUTH
    for each in 1, 4:
        test = log(4, range(each), LINK, mod(each))
        with pytest.raises(InputError, match=f"how many cards.*gpus_per_machine: {each}, or more"):
            efficiency(test, TWO_SPEEDS, cluster, design_gpus=32)
    with pytest.raises(InputError, match="gpus_per_machine such as 4"):
        efficiency(test, TWO_SPEEDS, cluster, gpus_per_machine=2)


def test_no_overlap_of_experts_is_fitted_to_runs_that_keep_them_in_servers():
    near = {"design": "fat-tree", "gpus": 8, "global_batch": 64}
    runs = [near | {"parallel": {"ep": ep}, "step_s": s} for ep, s in ((1, 0.5), (8, 0.52))]
    with pytest.raises(InputError, match="Add `ep_overlap: 0`"):
        fitted(stated(*runs, ep_overlap=None))
    assert fitted(stated(*runs, ep_overlap=0.123)).workloads[0].ep_overlap == 0.123


def test_a_bare_name_does_not_leave_a_port_of_the_only_nic_unused():
    values = stated({"design": "fat-tree", "nccl_tests": log(4, [0], LINK / 2)})
    values["hardware"]["nics"][0] |= {"name": "2x200G", "ports": 2, "gbps": 200}
    values["hardware"]["switches"][0]["ports"] = {200: 128}
    values["hardware"]["cables"][0]["gbps"] = 200
    with pytest.raises(InputError, match=r"1 of the NIC's 2 ports.*fat-tree:25.6T:2x200G"):
        fitted(values)
    for name, found in ("fat-tree:25.6T:2x200G", 0.7), ("multi-plane", 0.35):
        values["measured"][0]["design"] = name
        assert fitted(values).cluster.link_efficiency == pytest.approx(found, abs=0.003)
