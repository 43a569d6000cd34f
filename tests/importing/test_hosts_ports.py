"""Hosts whose ports have other names, and answers about ports that are not the hosts'."""

import re

import pytest

from fabricsearch.importing.mapping import as_yaml
from tests.fabric.campaigns import campaign
from tests.importing.hall import DOWN, PORTS, ROWS, STORAGE, UP, leaf
from tests.importing.readings import built, confirmed, design_of, draft, refusal_of, sheet
from tests.importing.test_formats import MEANT, ibnetdiscover

DUAL = {"nics": [{"name": "dual", "ports": 2, "gbps": 400, "price": 2000}]}
TWO_PORTS = campaign(48, cluster={"gpus_per_server": 4}, hardware=DUAL)
SHIFTED = dict(zip(PORTS, [*PORTS[1:], "mlx5_11"], strict=True)) | {"mlx5_1": "mlx5_4"}


def shifted(rows, *hosts):
    return [[a, SHIFTED[p] if a in hosts else p, *far] for a, p, *far in rows]


@pytest.mark.parametrize("hosts", [["n1"], ["n3", "n7", "n12"]])
@pytest.mark.parametrize("write", [sheet, ibnetdiscover])
def test_hosts_that_number_their_adapters_differently_are_asked_about(write, hosts):
    data = write(shifted(ROWS, *hosts))
    assert "other_nics" in refusal_of(data)
    assert built(design_of(data, confirmed(data))) == MEANT
    assert built(design_of(data, confirmed(data, confirmed(write(ROWS))))) == MEANT
    assert built(design_of(write(ROWS), confirmed(write(ROWS), confirmed(data)))) == MEANT


def test_their_ports_for_storage_are_left_out_too():
    data = sheet(shifted(DOWN + STORAGE + UP, "n3"))
    assert built(design_of(data, confirmed(data))) == MEANT


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        ({"hosts": ["n99"], "nics": PORTS}, "n99"),
        ({"hosts": ["n3"], "nics": PORTS[1:]}, "3 GPUs"),
        ({"hosts": ["n3"], "nics": PORTS}, "mlx5_0"),
    ],
)
def test_a_wrong_answer_is_refused(entry, message):
    assert message in refusal_of(sheet(shifted(ROWS, "n3")), f"other_nics: {as_yaml([entry])}")


def test_leaving_out_a_form_of_ports_keeps_the_hosts_that_have_it_too():
    first = draft(data := sheet([*ROWS, ["ufm-01", "mlx5_0", "lf0", "swp30"]]))
    [selector] = first.values["rows"]
    answers = first.values | {"rows": {selector: "skip"}, "confirmed": True}
    assert built(design_of(data, as_yaml(answers))) == MEANT


def test_nics_that_has_both_names_of_each_port_needs_no_more():
    other = dict(zip(PORTS, ["ibp9", "ibp3", "ibp4", "ibp5"], strict=True))
    data = sheet([[a, other[p] if a == "n3" else p, *far] for a, p, *far in ROWS])
    assert built(design_of(data, f"nics: {as_yaml([*other.items()])}")) == MEANT


def two_planes(name, others):
    """Each GPU has a port in both planes, and each host has `others` beside them."""
    rows = []
    for gpu in range(48):
        host, at = f"n{gpu // 4 + 1}", gpu % 4
        rows += ([host, name.format(at, n), f"pl{n}-{leaf(gpu)}", f"swp{gpu}"] for n in (0, 1))
        rows += ([host, port, f"{port}-sw", f"swp{gpu}"] for port in others if not at)
    return rows + [[f"pl{n}-{a}", p, f"pl{n}-{b}", q] for n in (0, 1) for a, p, b, q in UP]


@pytest.mark.parametrize("others", [[], ["store0"], ["a0", "front0", "front1", "store0"]], ids=str)
@pytest.mark.parametrize("name", ["gpu{0}p{1}", "p{1}-gpu{0}", "nic{0}p{1}", "p{1}n{0}"])
def test_a_gpu_s_ports_are_proposed_by_their_names_whatever_other_ports_a_host_has(name, others):
    proposed = draft(sheet(two_planes(name, others)), question=TWO_PORTS)
    wanted = [[name.format(gpu, plane) for plane in (0, 1)] for gpu in range(4)]
    assert [*map(list, proposed.values["nics"])] == wanted
    assert not others or "nics" in {question.key for question in proposed.questions}


@pytest.mark.parametrize(
    "ports",
    [["gpu1", "gpu2", "ib0", "ib1"], ["aux", "ib0", "ib1", "ib2", "ib3"]],
    ids=["the order contradicts the names", "any port may be the odd one"],
)
def test_nothing_is_proposed_where_the_ports_do_not_decide(ports):
    down = [
        [f"n{host + 1}", port, leaf(4 * host + at % 4), f"swp{20 + 5 * host + at}"]
        for host in range(12)
        for at, port in enumerate(ports)
    ]
    data = sheet(down + UP)
    assert [each.answer for each in draft(data).questions if each.key == "nics"] == [[]]
    assert "nics" in refusal_of(data, confirmed(data))


@pytest.mark.parametrize("name", ["cn{:02x}", "CN{:03X}-ib"])
@pytest.mark.parametrize(("first", "under_a_leaf"), [(0, 6), (5, 7), (8, 10), (150, 14)])
def test_hosts_with_hexadecimal_names_are_ranked_by_those_numbers(name, first, under_a_leaf):
    """The leaves split hosts, so the cables say little of their order."""

    def wiring(name, mapping=""):
        places = (divmod(gpu, under_a_leaf) for gpu in range(48))
        rows = [
            [name.format(first + gpu // 4), PORTS[gpu % 4], f"lf{low}", f"swp{port + 1}"]
            for gpu, (low, port) in enumerate(places)
        ]
        leaves = range(47 // under_a_leaf + 1)
        rows += ([f"lf{n}", f"swp2{s}", f"sp{s}", f"swp{n + 1}"] for n in leaves for s in (0, 1))
        return built(design_of(data := sheet(rows), confirmed(data, mapping)))

    assert wiring(name) == wiring("n{}")
    assert wiring(name, f"hosts: [{re.sub('{.*}', '*', name)}]") == wiring("n{}")


def test_no_second_plane_is_left_out_for_naming_no_gpu():
    rows = [
        [a, re.sub("gpu(.)p1", r"eth\1", p), *far] for a, p, *far in two_planes("gpu{0}p{1}", [])
    ]
    questions = draft(sheet(rows), question=TWO_PORTS).questions
    assert [each.answer for each in questions if each.key == "nics"] == [[]]
