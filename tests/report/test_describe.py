import random

import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.cable_list import read_cable_list
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.report.anatomy import dissect
from fabricsearch.report.describe import describe
from fabricsearch.report.diagram import MOST_IN_A_ROW, WIDTH, tier_diagram
from fabricsearch.search.family import family_of

HPN = Genome((Attached(200, 128, 2, 8), Upper(0, 400, uplinks=64, switches=64, planes=2)))
ZCUBE = Genome((Attached(200, 128), Attached(200, 128, stride=128)), (Bundle(0, 1, 200, 128),))
CLOS = Genome(
    (
        Attached(400, 64),
        Upper(0, 400, uplinks=32, switches=32, pod_size=64),
        Upper(1, 400, uplinks=16, switches=16, planes=32),
    )
)
TWO_SPEEDS = Genome((Attached(400, 64), Upper(0, 400, 2, 1)), (Bundle(0, 1, 200, 1),))
RING = Genome((Attached(400, 4, dimensions=(Dimension("ring", 400, 4096),)),))


def anatomy(design, gpus=16384, gpus_per_server=8):
    if isinstance(design, Genome):
        return dissect(build_graph(design, gpus), gpus_per_server)
    return dissect(read_cable_list(design.csv, gpus, design.literal), gpus_per_server)


def test_a_family_has_side_links_only_if_they_join_switches_of_one_level():
    assert family_of(ZCUBE).endswith("side links")
    assert family_of(TWO_SPEEDS).endswith("further uplinks")


def irregular(seed):
    draw = random.Random(seed)
    links = [(f"gpu{draw.randrange(48)}", f"s{draw.randrange(20)}") for _ in range(80)]
    links += [(f"s{n}", f"s{draw.randrange(n)}") for n in range(20, 60)]
    rows = (f"{a},{b},{draw.choice([200, 400])}\n" for a, b in links)
    return anatomy(
        CableList("a,b,gbps\n" + "".join(rows), literal=True), 48, draw.choice([1, 6, 48])
    )


def test_two_planes():
    assert describe(anatomy(HPN)) == [
        "Each GPU has 2 x 200G into a fabric of 384 switches.",
        "They form 2 separate planes of 128 leaves and 64 spines. Each GPU is on every plane.",
        "256 leaves, each with 128 x 200G to 128 GPUs (a rail: the same GPU of 128 servers) and "
        "64 x 400G to 64 spines. They are not oversubscribed.",
        "128 spines, each with 128 x 400G to 128 leaves.",
    ]


@pytest.mark.parametrize(
    ("design", "phrase"),
    [
        (ZCUBE, "128 A leaves, each with 128 x 200G to 128 GPUs (16 whole servers) and 128 x 200G"),
        (ZCUBE, "the same GPU of 128 servers, not side by side"),
        (CLOS, "Below the cores are 4 pods of 64 leaves and 32 spines."),
        (CLOS, "32 x 400G to 32 spines. They are oversubscribed 2:1."),
        (CLOS, "16 x 400G to 16 cores. They are oversubscribed 4:1."),
        (RING, "4 GPUs (all in one server) and 2 x 400G to 2 other leaves."),
        (RING, "The links among them form 1 ring of 4,096."),
        (
            Genome((Attached(400, 64, dimensions=(Dimension("mesh", 400, 8),)),)),
            "32 full meshes of 8",
        ),
        (TWO_SPEEDS, "1 x 200G + 2 x 400G to 1 spine."),
        (Genome(ZCUBE.tiers), "No switch is linked to another."),
    ],
)
def test_structures_are_named(design, phrase):
    assert phrase in " ".join(describe(anatomy(design)))


def test_a_partly_filled_leaf_stays_in_its_tier():
    design = Genome((Attached(400, 32), Upper(0, 400, uplinks=8, switches=8)))
    assert "32 leaves, each with 24-32 x 400G" in describe(anatomy(design, 1016))[1]


@pytest.mark.parametrize("wiring", [HPN, ZCUBE, CLOS, RING, *range(20)], ids=lambda w: str(w)[:24])
def test_a_diagram_is_small_and_draws_exactly_the_real_links(wiring):
    whole = irregular(wiring) if isinstance(wiring, int) else anatomy(wiring)
    assert all(describe(whole))
    diagram = tier_diagram(whole, list(map(str, range(len(whole.tier)))))
    assert all(0 < len(row.boxes) <= MOST_IN_A_ROW for row in diagram.rows)
    drawn = {int(box.name): (box.x, row.y) for row in diagram.rows for box in row.boxes}
    assert len(set(drawn.values())) == len(drawn)
    assert all(0 < x < WIDTH and 0 < y < diagram.height for x, y in drawn.values())
    pairs = set(zip(whole.arcs.source.tolist(), whole.arcs.target.tolist(), strict=True))
    real = [(drawn[a], drawn[b]) for a, b in sorted(pairs) if a < b and {a, b} <= drawn.keys()]
    paths = [link.path for link in diagram.links]
    assert len(paths) == len(real)
    for (xa, ya), (xb, yb) in real:
        assert any(p.startswith(f"M{xa} {ya}") and p.endswith(f"{xb} {yb}") for p in paths)
