"""A filter that is typed with a decimal comma is not taken for a thousand times its figure."""

import json

import pytest

from tests.cli.support import small, spawn, write_campaign


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    place = tmp_path_factory.mktemp("amounts")
    file = write_campaign(place / "campaign.json", small(20))
    with spawn("run", file, "--out", place / "out", "--workers", 1) as run:
        _, errors = run.communicate()
    assert run.returncode == 0, errors
    return place / "out"


@pytest.mark.parametrize("point", [".", ","])
def test_a_bound_on_the_step_is_kept_or_refused(command, folder, point):
    members = json.loads((folder / "front.json").read_text())["members"]
    bound_s = round(max(member["step_time_s"] for member in members) - 0.002, 3)
    assert 0 < bound_s < 1
    outcome = command(
        "front", folder, "--max-step-time", f"{bound_s:.3f}".replace(".", point), "--json"
    )
    if outcome.status != 2:
        assert all(member["step_time_s"] <= bound_s for member in outcome.json["members"])


@pytest.mark.parametrize("typed", ["35.000", "€35.500", " 35.000 "])
def test_a_price_with_two_readings_orders_nothing(command, folder, tmp_path, typed):
    out = tmp_path / "bom.csv"
    arguments = "export", folder, "recommended", "--format", "bom", "--out", out, "--gpu-price"
    refused = command(*arguments, typed)
    assert refused.status == 2 and "two readings" in refused.err and not out.exists()
    for plain in ("35,000", "35.500k", "35.5", "0.028"):
        assert command(*arguments, plain).status == 0


@pytest.mark.parametrize(
    ("option", "typed"),
    [("--max-watts", "35.000"), ("--max-watts", "35.000 W"), ("--max-cost", "€350.000")],
)
def test_nor_is_a_filter_with_two_readings_answered(command, folder, option, typed):
    refused = command("front", folder, option, typed)
    assert refused.status == 2 and "two readings" in refused.err
