"""A key, a role or a textbook name stands for one wiring, in every command."""

import csv
import json
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.cli.arguments import open_saved
from fabricsearch.client import Saved
from fabricsearch.decision.shortlist import LEANINGS, shortlist
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.search.front import front_of
from tests.cli.support import small, spawn, write_campaign
from tests.cli.test_client_commands import vendor_cable_list
from tests.report import samples
from tests.report.test_verdicts import folder_of

ONE_PORT = {
    "switches": [{"name": "sw", "price": 20000, "ports": {"400": 64}}],
    "nics": [{"name": "nic", "ports": 1, "gbps": 400, "price": 1500}],
    "cables": [{"name": "optic", "gbps": 400, "max_m": 100, "price": 1200}],
}


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    place = tmp_path_factory.mktemp("names")
    file = write_campaign(place / "campaign.json", small(60))
    with spawn("run", file, "--out", place / "out", "--workers", 1) as run:
        _, errors = run.communicate()
    assert run.returncode == 0, errors
    return place / "out"


def test_export_orders_what_shortlist_picks_with_the_same_options(command, out, tmp_path):
    cheapest, picks = Saved(out).front().members[0], set()
    for options in [
        (),
        ("--max-cost", cheapest.cost),
        ("--gpu-price", "1M"),
        ("--min-resilience", 0, "--stage", "screen"),
    ]:
        finalists = command("shortlist", out, *options, "--json").json
        [pick] = (each["result"] for each in finalists if "recommended" in each["roles"])
        bom = tmp_path / "bom.csv"
        done = command("export", out, "recommended", "--format", "bom", "--out", bom, *options)
        assert f"recommended is wiring {pick['key'][:8]}" in done.err
        lines = csv.DictReader(bom.read_text().splitlines())
        assert sum(float(line["total"]) for line in lines) == pytest.approx(pick["cost"])
        picks.add(pick["key"])
    assert len(picks) > 1
    refused = command("export", out, cheapest.key, "--format", "bom", "--out", bom, "--max-cost", 1)
    assert (refused.status, "need a role" in refused.err) == (2, True)


def test_an_export_by_key_says_whose_names_it_lacks(command, out, tmp_path):
    key, cables = Saved(out).front().members[0].key, tmp_path / "acme.csv"
    assert command("export", out, key, "--format", "cables", "--out", cables).status == 0
    assert command("score", out, cables, "--json").json["key"] == key
    done = command("export", out, key, "--format", "dot", "--out", tmp_path / "order.dot")
    assert "was proposed as acme.csv" in done.err


def test_explain_and_compare_show_a_proposal_s_name(command, out, tmp_path):
    folder, cables = shutil.copytree(out, tmp_path / "out"), vendor_cable_list(tmp_path / "v.csv")
    key = command("score", folder, cables, "--name", "Zenith", "--json").json["key"]
    for line in [
        ("explain", folder, key),
        ("compare", folder, "recommended", cables),
        ("explain", folder / "campaign.json", f"{folder}/{key}"),
    ]:
        done = command(*line)
        assert (done.status, "Zenith" in done.out) == (0, True), done.err


def test_digits_that_a_wiring_off_the_front_shares_are_refused(tmp_path):
    member, beaten = samples.result(1, 100, 1.0, 0.5), samples.result(2, 200, 2.0, 0.5)
    results = [replace(each, position=1) for each in (member, beaten)]
    saved = Saved(folder_of(tmp_path, "done", results, [], front_of=front_of))
    with pytest.raises(InputError, match=f"2 keys begin with 0000.*{beaten.key}"):
        saved.design("0000")
    assert saved.named("00000002").key == beaten.key


def test_every_role_names_its_wiring_unless_several_have_it(tmp_path):
    tied = [samples.result(1, 100, 1.0005, 0.5), samples.result(2, 200, 1.0, 0.5)]
    alike = [samples.result(n, 100, 1.0, 0.5) for n in range(5)]
    named, refused = set(), set()
    for members in [tied, alike, *map(samples.random_members, range(20))]:
        saved = Saved(folder_of(tmp_path, "done", members, []))
        finalists = shortlist(saved.overview().ranking)
        for role in {role for each in finalists for role in each.roles}:
            holders = [each.result for each in finalists if role in each.roles]
            for typed in (role, "-".join(role.replace(",", "").split())):
                if len(holders) == 1:
                    assert open_saved(typed, saved)[:2] == (saved, holders[0])
                    named.add(role)
                else:
                    with pytest.raises(InputError, match=f"Give one's key: {holders[0].key}"):
                        open_saved(typed, saved)
                    refused.add(role)
    assert named >= {"likely best value", "as fast, for less"} and named & set(LEANINGS)
    assert refused == {"alternative"}


@pytest.mark.parametrize(("gpus", "status"), [(248, 2), (256, 0)])
def test_no_order_is_written_for_a_wiring_with_no_route(command, tmp_path, gpus, status):
    file = small(cluster={"gpus": gpus}, hardware=ONE_PORT)
    file["workloads"][0]["global_batch"] = gpus
    path, bom = write_campaign(tmp_path / "c.json", file), tmp_path / "bom.csv"
    done = command("export", path, "rail-only", "--format", "bom", "--out", bom)
    assert (done.status, bom.exists(), "no route" in done.err) == (status, not status, bool(status))


def racks(number, **limits):
    cluster = {"gpus": 72 * number, "gpus_per_server": 72, "servers_per_rack": 1}
    file = small(cluster=cluster, hardware=ONE_PORT, limits=limits)
    file["workloads"][0] |= {"parallel": {"tp": 4, "pp": 3}, "global_batch": 72 * number}
    file["workloads"][0]["model"]["layers"] = 9
    return file


def parsed(file):
    return parse_campaign(json.dumps(file).encode())


@pytest.mark.parametrize("family", ["rail-optimized", "rail-only"])
def test_a_bare_name_means_no_variant_under_any_budget(family):
    whole = parsed(racks(8))
    plain = {build.genome for build in textbook_builds(whole, family) if not build.variant}
    outcomes = set()
    for budget in {b.candidate.bill.cost for b in baselines(whole) if b.family == family}:
        try:
            named = named_baseline(family, parsed(racks(8, max_cost=budget)))
        except (InputError, Unbuildable) as refusal:
            assert f"Name a variant: {family}:sw:nic:" in str(refusal)
        else:
            outcomes.add(named.candidate.design in plain)
    assert outcomes == {True}


@pytest.mark.parametrize("number", [8, 16])
def test_check_and_evaluate_mean_the_four_rail_build_on_racks(command, tmp_path, number):
    path = write_campaign(tmp_path / "c.json", racks(number))
    assert "rail-only" in command("check", path, "--json").json["textbook"]
    assert (
        command("evaluate", path, "rail-only", "--json").json["design"]["tiers"][0]["stride"] == 4
    )


@pytest.mark.parametrize("file", [racks(16), json.loads(samples.campaign_text(gpus=96))])
def test_each_textbook_build_has_a_name_of_its_own(file):
    campaign, genomes = parsed(file), {}
    for build in textbook_builds(campaign):
        assert genomes.setdefault(build.full_name, build.genome) == build.genome
    names = {genome: name for name, genome in genomes.items()}
    for baseline in baselines(campaign):
        design = baseline.candidate.design
        assert named_baseline(names[design], campaign).candidate.design == design


@pytest.mark.parametrize(
    "arguments", [["status"], ["front"], ["front", "--csv"], ["shortlist", "--json"], ["results"]]
)
def test_an_old_simulator_s_scores_are_marked_in_every_form(command, tmp_path, arguments):
    old = samples.result(1, 100, 1.0, 0.5, simulator="fine-2", position=1)
    done = command(arguments[0], folder_of(tmp_path, "done", [old], []), *arguments[1:])
    assert (done.status, "an old simulator with known mistakes" in done.err) == (0, True)
    assert "afresh if you have only its archive" in " ".join(done.err.split())


@pytest.mark.parametrize("archived", [False, True])
def test_a_pick_says_if_archiving_has_left_wirings_out(
    command, out, tmp_path, monkeypatch, archived
):
    monkeypatch.setattr(Saved, "contenders", lambda *_: [])
    folder = shutil.copytree(out, tmp_path / "out")
    status = replace(Saved(folder).status(), archived=archived)
    (folder / "status.json").write_bytes(msgspec.json.encode(status))
    order = "recommended", "--format", "bom", "--out", tmp_path / "bom.csv"
    for name, *options in [["shortlist"], ["shortlist", "--json"], ["export", *order]]:
        done = command(name, folder, *options)
        said = " ".join((done.out + done.err).split())
        assert (done.status, "may give another pick" in said) == (0, archived)
