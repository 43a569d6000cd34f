"""A campaign and all that derives from it are one unit, and no outdated part of it answers."""

import io
import json
import shutil
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from fabricsearch.cli.local.service import local_service
from fabricsearch.client import Saved
from fabricsearch.report.firmness import saved_firmness
from tests.cli.support import command as command
from tests.cli.support import service_in, write_campaign
from tests.service.web.test_bids import signed_in as signed_in
from tests.service.web.test_capped_orders import SAVING, totals, with_cool_optics
from tests.service.web.test_picks import get
from tests.service.web.test_verdicts import cable_list
from tests.service.web.test_verdicts import service as service

FASTER = {"name": "faster", "cluster": {"gpu_tflops": 900}}
DEARER_POWER = {"name": "dearer power", "hardware": {"price_per_watt": 20}}


def finished(service, evaluations=8):
    """Return a campaign with running costs, and a cap that its pick keeps only with other parts."""
    campaign = service.client.submit(with_cool_optics() | {"search": {"evaluations": evaluations}})
    campaign.wait()
    return campaign, int(campaign.pick().pick.order_cost) - SAVING


def send(service, method, campaign, path="", start="v1", **query):
    url, token = f"{service.url}/{start}/campaigns/{campaign.id}{path}", service.admin_token
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.request(method, url, params=query, headers=headers, trust_env=False, timeout=120)


def until(condition):
    while not (found := condition()):
        time.sleep(0.05)
    return found


def without_workers(folder):
    return local_service(folder / "store.sqlite", folder / "service.log", 0)


def test_a_refused_delete_changes_nothing_and_an_accepted_one_takes_all(tmp_path):
    with service_in(tmp_path) as service:
        campaign, most = finished(service)
        campaign.whatif(FASTER, max_order=most)
        assert [each.id for each in service.client.campaigns()] == [campaign.id]
    with without_workers(tmp_path) as service:
        client, campaign = service.client, service.client.campaign(campaign.id)
        before = [each.status().all_saved for each in campaign.futures()]
        assert len(before) == 2
        for earlier in campaign, campaign.futures()[0]:
            quote = client.submit(with_cool_optics(), reuse=earlier.id)
            assert send(service, "DELETE", campaign).json()["in_use"]
            assert [each.status().all_saved for each in campaign.futures()] == before
            quote.delete()
        campaign.delete()
        assert not client.campaigns(futures=True)
        assert send(service, "GET", campaign, "/whatif").status_code == 404


def test_a_refused_order_counts_toward_the_backlog(tmp_path):
    with service_in(tmp_path) as service:
        campaign, _ = finished(service, 40)
        key = min({r.key for r in campaign.results("all")} - {r.key for r in campaign.orders()})
    with without_workers(tmp_path) as service:
        assert send(service, "POST", campaign, f"/results/{key}/order").status_code == 503
        until(lambda: service.client.metrics()["fabricsearch_backlog_core_seconds"])


@pytest.mark.usefixtures("signed_in")
def test_an_archive_keeps_every_settled_answer_and_saved_order(service, command, tmp_path):
    campaign, most = finished(service)
    outdated = campaign.pick(max_order=most)
    bought = campaign.bill(outdated.pick)
    campaign.score({"kind": "cables", "csv": cable_list(16, 2)})
    what_if = campaign.whatif(DEARER_POWER, max_order=most)
    answer = campaign.pick(max_order=most)
    assert service.client.campaign(outdated.capped_copy).status().archived
    assert campaign.bill(outdated.pick) == bought
    orders = {each.id: each.orders() for each in campaign.futures()}
    assert command("audit", campaign.id, "--rescore").status == 0
    campaign.archive(file := tmp_path / "all.zip")
    assert all(each.status().archived for each in campaign.futures())
    for source in campaign, Saved(file):
        kept = source.pick(max_order=most)
        assert kept.settled and totals(kept.pick) == totals(answer.pick)
        assert {each.status().id: each.orders() for each in source.futures()} == orders
        assert float(source.bill(what_if.safest).order_cost) == what_if.safest.order_cost <= most
        assert source.bill(outdated.pick) == bought
    assert "audited likewise: 2" in command("audit", file).out
    bill = "--format", "bom", "--out", tmp_path / "bom.csv"
    assert command("export", kept.capped_copy, kept.pick.key, *bill).status == 0


def test_a_half_made_copy_never_answers(tmp_path):
    with service_in(tmp_path) as service:
        campaign, most = finished(service)
    with without_workers(tmp_path) as service, ThreadPoolExecutor(1) as thread:
        campaign = service.client.campaign(campaign.id)
        asked = thread.submit(send, service, "POST", campaign, "/question", max_order=most)
        [copy] = until(campaign.futures)
        assert campaign.cancel().state == "done" and copy.status().state == "cancelled"
        last = json.loads(asked.result().text.splitlines()[-1])
        assert "cancelled" in last["problem"] and not last["left"]
    with service_in(tmp_path) as service:
        campaign, copy = (service.client.campaign(each.id) for each in (campaign, copy))
        archival = {"upto": campaign.status().cursor, "results": len([*campaign.results("all")])}
        campaign._post("/archive", **archival)
        assert not campaign.pick(max_order=most).settled and copy.status().state == "cancelled"
        copy.extend(1)
        assert copy.wait().state == "done" and not campaign.pick(max_order=most).settled


def test_a_cancelled_what_if_stays_so_and_resumes_on_the_budget_that_is_asked(service):
    campaign, _ = finished(service)
    settled = campaign.whatif({"cluster": {"gpu_price": 500}})
    with ThreadPoolExecutor(1) as thread:
        asked = thread.submit(campaign.whatif, FASTER, evaluations=100_000)
        [future] = until(campaign.futures)
        until(lambda: future.status().budget == 100_000)
        campaign.cancel()
        answer = asked.result()
    assert answer.stopped and not answer.today and future.status().state == "cancelled"
    assert campaign.last_whatif().futures == settled.futures
    assert campaign.whatif(FASTER).settled and future.status().budget < 100_000


def test_a_what_if_whose_futures_are_cleared_away_begins_again(service):
    campaign, most = finished(service)
    with ThreadPoolExecutor(1) as thread:
        asked = thread.submit(campaign.whatif, FASTER, evaluations=100_000)
        [first] = until(campaign.futures)
        campaign.score({"kind": "cables", "csv": cable_list(16, 2)})
        assert campaign.pick(max_order=most).settled

        def has_begun_again():
            statuses = (each.status() for each in campaign.futures())
            return any(s.budget == 100_000 and s.id != first.id for s in statuses)

        until(lambda: asked.done() or has_begun_again())
        assert not asked.done()
        campaign.cancel()
        assert asked.result().stopped


def test_a_pick_that_only_a_capped_copy_has_is_saved_in_the_campaign(service):
    file = with_cool_optics() | {"search": {"evaluations": 1, "start_from_known": False}}
    campaign, future = service.client.submit(file), {"cluster": {"gpu_price": 10**6}}
    campaign.wait()
    copy = service.client.campaign(campaign.whatif(future, max_order="9M").today.campaign)
    better = copy.score("hpn", "fine")
    assert better.key not in {result.key for result in campaign.results("all")}
    answer = campaign.whatif(future, max_order="9M", min_resilience=0)
    assert answer.settled and answer.today.campaign != copy.id
    assert answer.pick.key == better.key == campaign.pick(min_resilience=0).pick.key


def test_a_new_cap_leaves_the_futures_of_a_current_copy(service):
    campaign, most = finished(service, 1)
    copy = service.client.campaign(campaign.pick(max_order=most).capped_copy)
    future = service.client.campaign(copy.whatif(FASTER).futures[0].campaign)
    assert campaign.pick(max_order=most - 100).settled and not future.status().archived


def test_asking_again_gives_what_a_first_request_would(service):
    def gist(answer):
        assert answer.settled
        return [totals(r) for r in (answer.pick, answer.safest, answer.futures[0].best)]

    def is_out_of_date():
        saved = saved_firmness(campaign.overview(), campaign.last_whatif()).sentences[0]
        page = send(service, "GET", campaign, "/firmness", start="ui").text
        return ["out of date" in each for each in (saved, page)]

    campaign, _ = finished(service, 1)
    dear = {"hardware": {"price_per_watt": 5000}}
    first = campaign.whatif(dear).futures[0].campaign
    campaign.extend(40), campaign.wait()
    assert is_out_of_date() == [True, True]
    extended = campaign.whatif(dear)
    assert is_out_of_date() == [False, False]
    future = service.client.campaign(extended.futures[0].campaign)
    assert {r.key for r in campaign.results("all")} <= {r.key for r in future.results("all")}
    assert service.client.campaign(first).status().archived
    own = campaign.score({"kind": "cables", "csv": cable_list(16, 2)}, name="vendor")
    again = campaign.whatif(dear)
    future = service.client.campaign(again.futures[0].campaign)
    assert future.proposals() == campaign.proposals()
    assert own.key in {result.key for result in future.marked("screen")}
    assert campaign.whatif(dear).scored == 0
    for each in campaign.futures():
        each.delete()
    assert gist(campaign.whatif(dear)) == gist(again)


def test_a_future_has_its_own_price_and_warnings_even_in_a_cancelled_campaign(service):
    file = with_cool_optics() | {"search": {"evaluations": 100_000}}
    file["cluster"] |= {"gpu_memory_gb": 1000}
    campaign = service.client.submit(file)
    until(lambda: campaign.status().saved["screen"] > 5)
    campaign.cancel()
    stated = {"cluster": {"gpu_price": file["cluster"]["gpu_price"]}}
    answer = campaign.whatif(stated, {"cluster": {"gpu_memory_gb": 1.4}}, gpu_price=3000)
    assert answer.settled and [each.gpu_price for each in answer.futures] == [300_000, 3000]
    assert not answer.futures[0].notes and "may not run" in answer.futures[1].notes[0]


def test_no_file_without_prices_holds_money_or_is_empty(service):
    campaign, most = finished(service)
    for refused, status in (most, 409), (28, 422):
        assert get(service, campaign, "unpriced-report", max_order=refused).status_code == status
    answer = campaign.whatif(
        DEARER_POWER | {"name": "budget 123,456"}, max_order=most, gpu_price=312_345
    )
    files = [get(service, campaign, "unpriced-report", max_order=most).raise_for_status().content]
    secrets = {most, 123_456, 312_345}
    for case in answer.today, *answer.futures:
        holder = service.client.campaign(case.campaign)
        secrets |= {int(case.best.cost), int(case.best.order_cost)}
        files.append(get(service, holder, "unpriced-report").raise_for_status().content)
        for kind in "order", "bom", "cables", "graphml", "dot", "netbox":
            files.append(holder.export(case.best, kind, prices=False).packed()[1])
    for data in files:
        if data.startswith(b"PK"):
            data = b" ".join(map((book := zipfile.ZipFile(io.BytesIO(data))).read, book.namelist()))
        assert not [n for n in secrets for form in (f"{n}", f"{n:,}") if form.encode() in data]


def test_a_diff_under_a_cap_is_of_the_campaigns_and_prices_both_picks_under_it(service):
    campaign, most = finished(service)
    file = with_cool_optics() | {"search": {"evaluations": 8}}
    file["cluster"]["gpu_price"] = 1
    other = service.client.submit(file)
    other.wait()
    found = other.diff(campaign, max_order=most)
    assert [each.field for each in found.inputs] == ["cluster.gpu_price"]
    assert (found.first.id, found.second.id) == (other.id, campaign.id)
    assert not found.first.problem and totals(found.first.other_pick) == totals(found.second.pick)
    fresh = service.client.campaign(campaign.id)
    assert float(fresh.bill(found.second.pick).order_cost) == found.second.pick.order_cost <= most
    assert "usual parts" in " ".join(other.bill(found.first.other_pick).notes)


def test_a_folder_replaces_no_input_and_takes_no_answer_from_another_run(command, tmp_path):
    def run(file):
        file = write_campaign(tmp_path / "file.json", file | {"search": {"evaluations": 1}})
        assert command("run", file, "--out", folder, "--workers", 2).status == 0

    folder = tmp_path / "run"
    run(with_cool_optics())
    mine = write_campaign(folder / "whatif.json", FASTER).read_bytes()
    for future in folder / "whatif.json", write_campaign(tmp_path / "future.json", FASTER):
        assert command("whatif", folder, future).status == 2
        assert (folder / "whatif.json").read_bytes() == mine and not Saved(folder).last_whatif()
    (folder / "whatif.json").unlink()
    stored = (folder / "campaign.json").read_bytes()
    edited = json.loads(stored)
    edited["hardware"]["price_per_watt"] = 20
    assert command("whatif", folder, write_campaign(folder / "campaign.json", edited)).status == 2
    assert json.loads((folder / "campaign.json").read_bytes()) == edited
    (folder / "campaign.json").write_bytes(stored)

    most = int(Saved(folder).pick().pick.order_cost) - SAVING
    first = Saved(folder).pick(max_order=most)
    leftover = (path := folder / f"max-order-{most}.zip").read_bytes()
    shutil.rmtree(folder), folder.mkdir(), path.write_bytes(leftover)
    dearer = with_cool_optics()
    dearer["hardware"]["nics"] = [n | {"price": n["price"] + 1} for n in dearer["hardware"]["nics"]]
    run(dearer)
    second = Saved(folder).pick(max_order=most)
    assert second.settled and second.pick.cost != first.pick.cost
    assert second.capped_copy != str(path) and path.read_bytes() == leftover
