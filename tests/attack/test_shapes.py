"""Small versions of `validation.attack.shapes`."""

import pytest

from tests.cli.support import write_campaign
from validation.attack.shapes import (
    EXPERTS,
    FORMATS,
    ONLY_144_PORTS,
    SHAPES,
    SMALL_SWITCHES,
    campaign,
    check_design,
    check_run,
)

FEW_PORTS = {"switches": SMALL_SWITCHES}
RACK_SCALE = {"gpus_per_server": 72, "servers_per_rack": 1}
SMALL = {
    "a prime number of servers": campaign(56, {"tp": 8}, hardware=FEW_PORTS),
    "domains of 4": campaign(60, {"tp": 2, "pp": 3}, {"gpus_per_server": 4}, FEW_PORTS),
    "domains of 6": campaign(54, {"tp": 3, "pp": 2}, {"gpus_per_server": 6}, FEW_PORTS),
    "domains of 72, 144 ports": campaign(216, {"tp": 8, "pp": 3}, RACK_SCALE, ONLY_144_PORTS),
    "straddling experts": campaign(48, {"pp": 2, "ep": 12}, (), FEW_PORTS, {"model": EXPERTS}),
    "tenants and spares": campaign(72, {"pp": 2}, (), FEW_PORTS, {"gpus": 60, "copies": 5}),
    "no usable copper": campaign(32, {"tp": 8}, {"cable_slack_m": 4}, FEW_PORTS),
    "one server": SHAPES["one-server"],
    "no fabric traffic": campaign(32, {"tp": 8}, (), FEW_PORTS, {"copies": 4}),
    "never scattered": campaign(
        32, {"pp": 2}, {"scattered_share": 0, "drained_share": 0}, FEW_PORTS
    ),
    "always scattered": campaign(32, {"pp": 2}, {"scattered_share": 1}, FEW_PORTS),
}


@pytest.fixture
def ask(command):
    def run(*arguments):
        outcome = command(*arguments)
        assert outcome.status == 0, outcome.err
        return outcome.json if "--json" in arguments else None

    return run


@pytest.mark.parametrize("shape", SMALL)
def test_a_shape_is_checked_scored_and_exported(shape, ask, tmp_path):
    file = write_campaign(tmp_path / "campaign.yaml", SMALL[shape])
    families = ask("check", file, "--json")["textbook"]
    for family, formats in (families[0], FORMATS), (families[-1], FORMATS[:2]):
        screen, fine = check_design(ask, file, family, formats)
        close_s = 0.1 * fine["step_time_s"] + 2 * fine["step_time_error_s"]  # Their draws differ.
        assert screen["step_time_s"] == pytest.approx(fine["step_time_s"], abs=close_s)


def test_every_textbook_name_works(ask, tmp_path):
    limits = {"gpu_forwarding": True, "lossless_classes": 2}
    document = SHAPES["64"] | {"limits": limits, "routing": "spray"}
    file = write_campaign(tmp_path / "campaign.yaml", document)
    families = ask("check", file, "--json")["textbook"]
    assert len(families) == 8
    assert len({check_design(ask, file, name, FORMATS[:2])[0]["key"] for name in families}) == 8


def test_a_search_ends_on_an_awkward_shape(ask, tmp_path):
    job = {"gpus": 48, "copies": 2, "model": EXPERTS}
    document = campaign(54, {"pp": 2, "ep": 4}, {"gpus_per_server": 6}, FEW_PORTS, job)
    document["search"] = {"evaluations": 40, "start_from_known": False}
    status = check_run(ask, write_campaign(tmp_path / "campaign.yaml", document))
    assert status["wirings"] == 40
