"""A list with a mistake gives the clean list's wiring, or a refusal that names the rows."""

from contextlib import suppress

import msgspec
import numpy as np
import pytest

from fabricsearch.decision.point import points
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.notes import inferred
from fabricsearch.importing.resolve import design_from_json
from fabricsearch.report.as_saved import design_as_saved
from fabricsearch.report.exports.formats import export
from fabricsearch.simulate.result import Result
from tests.fabric.campaigns import cable_list, campaign, random_genome

QUESTION = campaign(32, cluster={"gpus_per_server": 4})
DOWN = [(f"gpu{n}", "1", f"lf0{n % 4}", f"p{n // 4}") for n in range(32)]
UP = [
    (f"lf0{leaf}", f"p{8 + link}", f"sp0{link % 2}", f"p{leaf * 4 + link // 2}")
    for leaf in range(4)
    for link in range(8)
]
"""Lines 34 to 65."""


def with_ports(rows):
    return "a,a_port,b,b_port,gbps\n" + "".join(",".join(row) + ",400\n" for row in rows)


def plain(rows):
    return "a,b,gbps\n" + "".join(f"{row[0]},{row[2]},400\n" for row in rows)


def counted(column, one="1", four="4"):
    rows = [f"{a},{b},400,{one}" for a, _, b, _ in DOWN]
    rows += [f"lf0{leaf},sp0{spine},400,{four}" for leaf in range(4) for spine in range(2)]
    return "\n".join([f"a,b,gbps,{column}", *rows, ""])


def reverse(rows):
    return [(*row[2:], *row[:2]) for row in rows]


def host(name, *switches):
    return [(name, f"ib{port}", switch, f"to-{name}") for port, switch in enumerate(switches)]


def read(text, question=QUESTION):
    _, wiring, bill, *_ = assemble(CableList(text), question)
    return wiring.key, bill


def exported(design, question, format="cables"):
    return export(question, design, format).packed()[1].decode()


CLEAN = with_ports(DOWN + UP)
SAME_AS_CLEAN = [
    plain(DOWN + UP),
    plain(reverse(DOWN) + UP),
    *map(counted, ("quantity", "Qty.", "COUNT", "# of links", "Cable count", "num_cables")),
    counted("quantity", one="", four="4.0") + "lf00,sp09,400,0\n",
    with_ports(DOWN + UP + reverse(UP)),
    with_ports(DOWN + UP + reverse(DOWN + UP)).replace("a_port,b,b_port", "A-Port,b,Port B"),
    with_ports([(a, "-", b, "?") for a, _, b, _ in DOWN + UP]),
    CLEAN + "lf00,p30,None,,\n",
]


@pytest.mark.parametrize("text", SAME_AS_CLEAN, ids=range(len(SAME_AS_CLEAN)))
def test_other_ways_to_say_the_same_give_the_clean_lists_result(text):
    key, bill = read(text)
    assert (key, bill) == read(CLEAN) and (bill.switches, bill.links) == (6, 64)


MISTAKES = [
    (counted("fibre count"), "line 1: the column 'fibre count' may be"),
    (counted("qty,count"), "line 1: there are two columns named quantity"),
    (counted("quantity").replace(",quantity", ""), "line 2: '1' stands in a column that"),
    (counted("quantity", four="2.5"), "line 34: quantity is '2.5'"),
    (counted("quantity", four="-4"), "line 34: quantity is '-4'"),
    (counted("quantity", four="999999999"), "line 34: there are more than 2,097,152 links"),
    (with_ports(DOWN[:16] + UP), r"16 GPUs \(gpu16 to gpu31\) have no cable"),
    (with_ports(DOWN[::2] + UP), r"16 GPUs \(gpu1, gpu3, .* and 10 more\) have no cable"),
    (CLEAN.replace("gpu7,", "node-2,"), "gpu7 has no cable"),
    (plain(DOWN + UP).replace("gpu17,", "gpu1,"), "gpu17 has no cable"),
    (CLEAN + "gpu3,,none,,\n", "line 66 joins gpu3 to none, but it has a cable"),
    (CLEAN.replace("lf01,p1,", "lf01,P00,"), "line 7: port 'p0' of 'lf01' is used twice.* line 3"),
    (CLEAN + "gpu0,1,lf01,,400\n", "line 66: port '1' of gpu0 is used twice, here and on line 2"),
    (CLEAN + "sp00,p0,lf00,p8,200\n", "line 66: port 'p0' of 'sp00' is used twice"),
    (plain(DOWN + UP + reverse(UP)), "every link between switches appears in both directions"),
    (plain(DOWN + UP + reverse(DOWN + UP)), "every link appears in both .* line 2 .* line 66"),
    (plain(DOWN + UP + reverse(UP[:1])), "5 rows appear in both .* line 34 .* line 66"),
    (CLEAN + "sp00,,lf00,,400\n", "both directions, such as 'sp00' to 'lf00' on line 66"),
    ("A-Node,A-Port,Z-Node,Z-Port\nnode-1,mlx5_0,lf00,swp1\n", "begins 'A-Node,.* by its rank"),
]


@pytest.mark.parametrize(("text", "message"), MISTAKES, ids=range(len(MISTAKES)))
def test_a_doubtful_list_is_refused_and_the_rows_are_named(text, message):
    with pytest.raises(Unbuildable, match=message):
        read(text)


ODD_SWITCHES = [
    (CLEAN.replace("gpu5,1,lf01", "gpu5,1,fl01"), "fl01"),
    (counted("qty").replace("lf03,sp01", "lf03,spp01"), "spp01"),
    (CLEAN.replace("\nlf02,", "\nlf-2,"), "lf-2"),
    (CLEAN.replace("\nlf02,", "\nleaf02,"), "leaf02"),
    (CLEAN.replace("gpu1,1,lf01", "gpu1,1,lfo1").replace("gpu5,1,lf01", "gpu5,1,lfo1"), "lfo1"),
    (with_ports(DOWN + UP + host("ufm", "lf00", "lf01")), "ufm"),
    (with_ports(DOWN + UP + host("ufm", "sp00", "sp01")), "ufm"),
    (with_ports(DOWN + UP + host("spare", "lf00", "lf01", "lf02", "lf03")), "spare"),
    (with_ports(DOWN + host("store", "lf00", "lf01")), "store"),
]


@pytest.mark.parametrize(("text", "name"), ODD_SWITCHES, ids=range(len(ODD_SWITCHES)))
def test_a_mistyped_switch_is_pointed_out_and_the_true_counts_block_it(text, name):
    if name in ("fl01", "spp01", "lfo1"):  # These join only one other switch, or only GPUs.
        said = inferred(design_from_json(text, QUESTION))[0]
    else:
        with pytest.raises(Unbuildable, match="more than one reading") as question:
            design_from_json(text, QUESTION)
        said = str(question.value)
    assert repr(name) in said.partition("unlike their peers")[2]
    design = {"kind": "cables", "csv": text, "mapping": "expect: {switches: 6, links: 64}"}
    with pytest.raises(Unbuildable, match="switches where 6 are expected"):
        design_from_json(design, QUESTION)


def test_gpus_that_no_workload_needs_may_lack_a_cable_and_the_name_says_so():
    job = QUESTION.workloads[0].model_copy(update={"gpus": 30})
    roomy = QUESTION.model_copy(update={"workloads": [job]})
    fewer = with_ports(DOWN[:30] + UP)
    key, bill = read(fewer, roomy)
    assert (key, bill) == read(fewer + "gpu*,,none\n")
    scores = {"cost": bill.cost, "step_time_s": 1.0, "resilience": 1.0, "needs": bill.needs}
    result = Result(key=key, stage="screen", simulator="", design=CableList(fewer), **scores)
    assert points([result])[0].name.endswith("; 2 GPUs with no cable)")
    with pytest.raises(Unbuildable, match="3 GPUs"):
        read(with_ports(DOWN[:29] + UP), roomy)
    with pytest.raises(Unbuildable, match="2 GPUs"):
        read(fewer, roomy.model_copy(update={"workloads": [job, *QUESTION.workloads]}))


def test_a_list_can_say_that_what_is_odd_is_meant():
    fewer = with_ports(DOWN[:30] + UP)
    assert read(fewer + "gpu30,,none\nnone,,gpu31\n") == read(fewer + "gpu*,,none\n")
    assert read(fewer + "gpu*,,none\n")[1].links == 62
    small = plain(DOWN + UP).replace("gbps", "gbps,Known switch") + "x,lf00,400,X\nx,lf01,400\n"
    assert read(small)[1].switches == 7
    assert read(plain(DOWN + host("spine", "lf00", "lf01")))[1].switches == 5


@pytest.mark.parametrize("gpus", [64, 200, 1016])
def test_no_textbook_design_is_doubted_under_other_names(gpus):
    question = campaign(gpus, 16)
    for _, _, (_, wiring, bill, *_) in baselines(question):
        rows = [row for row in cable_list(wiring.graph).splitlines() if "none" not in row]
        assert read("\n".join(rows), question) == (wiring.key, bill)


def test_an_exported_list_reads_back_however_odd():
    rng, count = np.random.default_rng(4), 0
    question = campaign(48, 64, gpu_forwarding=True, lossless_classes=0, max_nics_per_gpu=4)
    while count < 60:
        with suppress(Unbuildable):
            design, wiring, bill, *_ = assemble(random_genome(rng), question)
            count += 1
            text = exported(design, question)
            try:
                assert read(text, question) == (wiring.key, bill)
            except Unbuildable as refusal:
                pytest.fail(f"{design}: {refusal}")


@pytest.mark.parametrize(
    ("text", "switches", "links"),
    [
        (counted("quantity"), 6, 40),
        (CLEAN.replace("gpu7,", "node-2,"), 7, 64),
        (CLEAN.replace("lf01,p1,", "lf01,p0,").replace("sp00", "none"), 6, 64),
        (plain(DOWN + UP + reverse(UP)), 6, 96),
    ],
    ids=range(4),
)
def test_a_list_that_an_earlier_release_scored_keeps_its_wiring(text, switches, links):
    _, wiring, bill, *_ = assemble(CableList(text, literal=True), QUESTION)
    assert (bill.switches, bill.links) == (switches, links)
    saved = Result(
        key=wiring.key, stage="screen", simulator="screen-2", cost=bill.cost, design=CableList(text)
    )
    design = design_as_saved(QUESTION, saved)
    assert assemble(design, QUESTION).bill == bill
    assert read(exported(design, QUESTION)) == (wiring.key, bill)
    with suppress(Unbuildable):
        assert not design_from_json(msgspec.to_builtins(design), QUESTION).literal
