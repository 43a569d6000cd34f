import networkx as nx
import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble, check_fit
from fabricsearch.fabric.baselines import baselines, families_that_fit, named_baseline
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.known_wirings import KnownWirings
from fabricsearch.fabric.pricing.catalogue import Catalogue, ports_fit
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.textbook import FAMILIES, textbook_builds
from tests.fabric.campaigns import NICS, campaign, random_genome, switch

FOUR_PORTS = {"name": "4x200G", "ports": 4, "gbps": 200, "price": 2500}
# Tables 6 and 7 of Yan et al., "From ATOP to ZCube", SIGCOMM 2025.
PUBLISHED = {
    "rail-optimized": [(160, 3072), (320, 12288), (640, 49152)],
    "rail-only": [(96, 2048), (192, 8192), (384, 32768)],
    "hpn": [(96, 3072), (192, 12288), (384, 49152)],
    "bcube": [(64, 2048), (128, 8192), (256, 32768)],
    "zcube": [(64, 3072), (128, 12288), (256, 49152)],
}


@pytest.mark.parametrize("family", PUBLISHED)
def test_the_papers_switch_and_link_counts(family):
    for radix, counts in zip((32, 64, 128), PUBLISHED[family], strict=True):
        question = campaign(radix * radix, radix, gpu_forwarding=True)
        bill = named_baseline(family, question).candidate.bill
        assert (bill.switches, bill.links) == counts


@pytest.mark.parametrize(
    ("gpus", "server", "radix"),
    [(64, 8, 16), (1016, 8, 32), (3000, 6, 64), (3000, 4, 144), (10368, 72, 144), (24576, 8, 160)],
)
def test_every_family_builds_at_awkward_sizes_on_the_switch_that_it_names(gpus, server, radix):
    question = campaign(gpus, radix, {"gpus_per_server": server}, gpu_forwarding=True)
    assert families_that_fit(question) == list(FAMILIES)
    for build in textbook_builds(question):
        compact = assemble(build.genome, question).wiring.compact
        for used in tally_ports(compact, Catalogue(question))[1].ports:
            assert ports_fit(question.hardware.switches[0], used)


@pytest.mark.parametrize("gpus", [200, 256, 504, 1000])
@pytest.mark.parametrize("family", ["fat-tree", "rail-optimized", "multi-plane", "hpn"])
def test_a_standard_clos_carries_half_of_the_gpus_at_full_rate_to_the_other_half(family, gpus):
    graph = named_baseline(family, campaign(gpus, 16, max_tiers=4)).candidate.wiring.graph
    flows = nx.DiGraph()
    for a, b, gbps, links in zip(*(column.tolist() for column in graph[2:]), strict=True):
        a = a if a >= gpus else ("source", "sink")[2 * a >= gpus]
        for ends in (a, b), (b, a):
            before = flows.get_edge_data(*ends, {"capacity": 0})["capacity"]
            flows.add_edge(*ends, capacity=before + gbps * links)
    assert nx.maximum_flow_value(flows, "source", "sink") == gpus // 2 * 400


def test_a_three_level_zcube_follows_the_papers_recursion():
    question = campaign(512, 12, hardware={"nics": [FOUR_PORTS]})
    graph = build_graph(named_baseline("zcube", question).candidate.design, 512)
    n, first, second, third = 8, 512, 576, 640
    expected = {(g, first + g // n) for g in range(512)}
    expected |= {(g, second + g // 64 * n + g % n) for g in range(512)}
    expected |= {(g, third + g % 64) for g in range(512)}
    for copy, i, j in ((c, i, j) for c in range(n) for i in range(n) for j in range(n)):
        expected.add((first + copy * n + i, second + copy * n + j))
        expected.add((second + copy * n + i, third + i * n + j))
    assert set(zip(graph.a, graph.b, strict=True)) == expected


def test_a_bare_name_is_the_cheapest_non_blocking_build_at_the_most_bandwidth():
    switches = [switch(32, "small"), switch(64, "large: 64", 19000), switch(128, "dear", 900000)]
    question = campaign(1024, hardware={"switches": switches})
    assert named_baseline("Fat-Tree", question).name == "fat-tree:large: 64:1x400G"
    assert named_baseline("fat-tree:small:1x400G", question).candidate.bill.switches == 160
    for ratio, links in (2, 1024 + 25 * 21), (4, 1024 + 22 * 12):
        name = f"fat-tree:large: 64:1x400G:{ratio}:1"
        assert named_baseline(name, question).candidate.bill.links == links


def test_rail_only_is_also_built_with_several_short_rails_on_a_switch():
    question = campaign(1024, 128, {"gpus_per_server": 64, "servers_per_rack": 1})
    for name, switches in ("rail-only:sw:1x400G:per-gpu", 64), ("rail-only:sw:1x400G:shared", 8):
        assert named_baseline(name, question).candidate.bill.switches == switches
    found = {b.candidate.bill.switches for b in baselines(question) if b.family == "rail-only"}
    assert {8, 64} <= found


def racks(number, radix=64, size=72, **limits):
    return campaign(
        number * size, radix, {"gpus_per_server": size, "servers_per_rack": 1}, **limits
    )


def test_eight_racks_of_72_have_four_rails_and_a_leaf_for_each_rail_of_a_rack():
    hardware = {
        "switches": [{"name": "sw", "price": 20000, "ports": {400: 64}}],
        "nics": [{"name": "nic", "ports": 1, "gbps": 400, "price": 1500}],
        "cables": [
            {"name": "copper", "gbps": 400, "max_m": 3, "price": 150},
            {"name": "optic", "gbps": 400, "max_m": 100, "price": 1200},
        ],
    }
    question = racks(8, hardware=hardware)
    design, _, bill, *_ = named_baseline("rail-optimized", question).candidate
    assert design == Genome((Attached(400, 18, stride=4), Upper(0, 400, 18, 9)))
    assert (bill.switches, bill.cost) == (41, 2_386_000)
    assert named_baseline("rail-optimized:sw:nic:packed", question).candidate.bill.switches == 36
    assert named_baseline("rail-only", question).candidate.bill.switches == 32 + 4 * 3


@pytest.mark.parametrize(
    ("number", "radix", "size"),
    [(8, 64, 72), (128, 64, 72), (9, 144, 72), (20, 64, 36), (4, 64, 576)],
)
def test_the_leaves_of_racks_hold_one_of_four_rails_of_whole_racks_or_even_parts(
    number, radix, size
):
    question, families = racks(number, radix, size), set()
    for build in textbook_builds(question):
        leaves = build.genome.tiers[0]
        if build.family in ("rail-optimized", "multi-plane", "hpn") and build.genome.tiers[1:]:
            assert leaves.stride in ((1, 4) if build.family == "multi-plane" else (4,))
            if leaves.stride == 4 and not build.variant:
                families.add(build.family)
                assert leaves.group * 4 % size == 0 or size % (leaves.group * 4) == 0
    assert families == {"rail-optimized", "multi-plane", "hpn"}


def test_9216_gpus_in_racks_take_no_more_switches_than_a_superpod():
    """NVIDIA's DGX GB200 design has 32 leaves and 24 spines for every eight racks, and cores."""
    bill = named_baseline("rail-optimized", racks(128)).candidate.bill
    assert (bill.switches, bill.links) == (16 * 32 + 16 * 18 + 144, 3 * 9216)


def test_two_one_port_nics_make_a_two_port_design():
    question = campaign(256, hardware={"nics": NICS[:1]}, max_nics_per_gpu=2)
    assert {"zcube", "multi-plane"} <= set(families_that_fit(question))


@pytest.mark.parametrize(
    ("name", "limits", "message"),
    [
        ("torus", {}, "not a textbook design: fat-tree"),
        ("zcube:big:2x200G", {}, "such as 'zcube:sw:2x200G'"),
        ("bcube", {}, "needs limits.gpu_forwarding: true"),
        ("fat-tree", {"survive_any_switch": True}, "cuts 16 GPUs off"),
        ("fat-tree:sw:1x400G", {"max_tiers": 2}, r"3 tiers of switches, over limits.max_tiers"),
    ],
)
def test_a_name_that_does_not_fit_says_why(name, limits, message):
    with pytest.raises(InputError, match=message):
        named_baseline(name, campaign(1024, **limits))


def test_a_wiring_is_known_by_its_key():
    question = campaign(1016, gpu_forwarding=True)
    known, found = KnownWirings(question), list(baselines(question))
    assert len({baseline.candidate.wiring.key for baseline in found}) == len(found) > 20
    for baseline in found:
        assert known.family_of(baseline.candidate.wiring) == baseline.family
    other = assemble(Genome((Attached(400, 31), Upper(0, 200, 1, 1))), question)
    assert known.family_of(other.wiring) is None


@pytest.mark.parametrize("reach_m", [8, 20, 40, 500])
@pytest.mark.parametrize("classes", [0, 1, 2])
def test_a_quick_check_of_fit_refuses_just_what_assembling_does(reach_m, classes):
    cables = [{"name": f"c{n}", "gbps": n, "max_m": reach_m, "price": 1} for n in (200, 400)]
    question = campaign(192, 64, hardware={"cables": cables}, lossless_classes=classes)
    rng, catalogue = np.random.default_rng(reach_m), Catalogue(question)

    def limit(check, genome):
        try:
            check(genome, question, catalogue)
        except Unbuildable as error:
            return error.limit

    genomes = [random_genome(rng) for _ in range(60)]
    genomes += [build.genome for build in textbook_builds(question)]
    limits = [limit(assemble, genome) for genome in genomes]
    assert [limit(check_fit, genome) for genome in genomes] == limits
    assert None in limits
