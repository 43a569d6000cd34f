"""Hosts whose ports have other names, and answers about ports that are not the hosts'."""

import pytest

from fabricsearch.importing.mapping import as_yaml
from tests.importing.hall import DOWN, PORTS, ROWS, STORAGE, UP
from tests.importing.readings import built, confirmed, design_of, draft, refusal_of, sheet
from tests.importing.test_formats import MEANT, ibnetdiscover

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
