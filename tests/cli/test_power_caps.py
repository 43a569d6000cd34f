"""A filter on the power picks as the same limit does, since other parts may draw less."""

import json

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.client import Question, Saved
from fabricsearch.decision.capping import Caps, caps_of
from tests.cli.support import service_in, small, spawn, write_campaign
from validation.history.load.inputs import make_spec

pytestmark = pytest.mark.xdist_group("power caps")


def with_cool_optics(**limits):
    """They cost more than the others, so no wiring's cheapest parts have them."""
    file = small(30, cluster={"gpus": 32, "gpu_price": 300_000}, limits=limits)
    hot = [each | {"watts": 16} for each in file["hardware"]["cables"][2:]]
    cool = [each | {"name": f"cool-{each['gbps']}", "price": 1400, "watts": 2} for each in hot]
    file["hardware"]["cables"] = hot + cool
    return file


def with_a_hot_cheap_switch():
    """Prices count that switch where no order can use it, so orders draw less than prices."""
    file = make_spec("hot", 30, gpus=32, feature="shuffles")
    file["cluster"]["gpu_price"], file["limits"] = 3000, {"lossless_classes": 2}
    for switch, watts in zip(file["hardware"]["switches"], (900, 400), strict=True):
        switch["watts"] = watts
    return file


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("caps")) as running:
        yield running


def totals(result):
    return result.key, result.cost, result.watts


@pytest.mark.parametrize("file", [with_cool_optics(), with_a_hot_cheap_switch()])
def test_the_filter_picks_as_the_limit_does(service, file, tmp_path):
    (campaign := service.client.submit(file)).wait()
    most = int(0.95 * campaign.pick().pick.watts)
    limits = {"limits": file["limits"] | {"max_watts": most}}
    limited = service.client.submit(
        file | limits | {"search": {"evaluations": 1}}, reuse=campaign.id
    )
    limited.wait()
    answer = campaign.pick(max_watts=most)
    assert answer.settled and answer.capped_copy and answer.pick.watts <= most
    assert answer.pick.cost == limited.pick().pick.cost == float(campaign.bill(answer.pick).cost)
    assert f"a power of at most {most:,} W" in " ".join(answer.notes)
    campaign.archive(tmp_path / "archive.zip")
    assert totals(Saved(tmp_path / "archive.zip").pick(max_watts=most).pick) == totals(answer.pick)


def test_a_folder_keeps_the_copy_that_has_cooler_parts(tmp_path, command):
    file, folder = write_campaign(tmp_path / "quote.json", with_cool_optics()), tmp_path / "run"
    run = spawn("run", file, "--out", folder, "--workers", 2)
    assert run.communicate() and run.returncode == 0
    free = Saved(folder).pick().pick
    first, *_ = command("shortlist", folder, "--max-watts", int(free.watts) - 20, "--json").json
    (folder / "store.sqlite").unlink()
    answer = Saved(folder).pick(max_watts=int(free.watts) - 20)
    assert answer.settled and answer.pick.step_time_s == pytest.approx(free.step_time_s, rel=0.005)
    assert first["result"]["watts"] <= free.watts - 20


def test_only_a_quote_with_a_choice_of_power_is_capped():
    def caps(file, **filters):
        return caps_of(parse_campaign(json.dumps(file).encode()), Question.read(**filters).filters)

    assert caps(with_cool_optics(), max_watts=4000, max_order=1e5) == Caps(max_watts=4000)
    assert caps(with_cool_optics(), max_watts="4.0 kW").max_watts == pytest.approx(4050, abs=1)
    assert not any(caps(with_cool_optics(max_watts=3000), max_watts=4000))
    assert not any(caps(small(), max_watts=4000))
