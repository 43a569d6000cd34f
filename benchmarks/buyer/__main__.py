"""Answer a buyer's questions on a service on this machine, and time each.

python -m benchmarks.buyer small|large [future] [layouts] [tenants] [outages] [cap] [--workers N]

The cluster has about 256 or 16,384 GPUs, and the three bids of `quote.yaml`.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import httpx
from ruamel.yaml import YAML

from fabricsearch.campaign.layouts import in_words
from fabricsearch.cli.local.service import local_service
from fabricsearch.decision.downtime import downtime
from fabricsearch.service.system.resources import usable_cores

QUOTE = YAML(typ="safe").load(Path(__file__).with_name("quote.yaml"))
MOE = QUOTE["workloads"][0]


@contextmanager
def timed(what):
    said, started_s = [], time.monotonic()
    yield said.append
    print(f"{what:22}{time.monotonic() - started_s:7.2f} s ", *said, flush=True)


def finished(client, **sections):
    campaign = client.submit(QUOTE | sections)
    assert campaign.wait().state == "done"
    return campaign, campaign.pick().pick


def todays(client, is_large):
    job = MOE | {"gpus": 256, "global_batch": 2048, "parallel": {"pp": 4, "ep": 64}}
    small = {"cluster": QUOTE["cluster"] | {"gpus": 288}, "workloads": [job]}
    with timed("today's campaign") as say:
        campaign, pick = finished(client, **{} if is_large else small)
        say(f"the pick costs {pick.cost / 1e6:.1f}M")
    return campaign


def future(campaign, is_large):
    """Twice the experts in groups four times as wide, half the overlap, and faster GPUs."""
    job = {"name": "moe", "dispatcher": "deepep", "ep_overlap": 0.5, "gpu_tflops": 1800}
    job["model"] = {"experts": 512, "expert_groups": 1, "top_groups": 1}
    job["parallel"] = {"pp": 4 if is_large else 1, "ep": 256}
    with timed("next year's model") as say:
        [then] = campaign.whatif({"workloads": [job]}).futures
        say(f"regret {then.regret:.1%}, against {then.best.cost / 1e6:.1f}M")


def b300s(is_large):
    return {"gpus": 16_384 if is_large else 256, "gpu": "b300", "gpu_price": 60_000}


def layouts(client, is_large):
    cluster, first = b300s(is_large), {"pp": 8 if is_large else 4, "ep": 64}
    job = MOE | {"gpus": cluster["gpus"], "global_batch": 8 * cluster["gpus"], "ep_overlap": 0}
    for what, listed in ("one layout", [first]), ("two layouts", [first, {"pp": 16, "ep": 8}]):
        with timed(what) as say:
            _, pick = finished(client, cluster=cluster, workloads=[job | {"parallel": listed}])
            say(f"{pick.cost / 1e6:.1f}M, {pick.step_time_s:.3f} s")
            say(in_words(pick.layouts.get("moe", first)))


def tenants(client, is_large):
    cluster, gpus = b300s(is_large), 1024 if is_large else 64
    moe = {"name": "moe", "model": {"preset": "qwen3-235b", "seq_len": 4096}, "ep_overlap": 0}
    moe |= {"parallel": {"pp": 2 if is_large else 1, "ep": 64}, "dispatcher": "deepep"}
    dense = {"name": "dense", "model": "llama3-70b", "parallel": {"tp": 4, "pp": 4}}
    jobs = [job | {"gpus": gpus, "global_batch": 2 * gpus} for job in (moe, dense)]
    each = cluster["gpus"] // gpus // 2
    mix = {"name": "mix", "weight": 10, "together": ["moe"] * each + ["dense"] * each}
    for what, workloads in ("each job alone", jobs), ("tenants together", [*jobs, mix]):
        with timed(what) as say:
            _, pick = finished(client, cluster=cluster, workloads=workloads)
            say(f"{pick.cost / 1e6:.1f}M")
            for name, score in pick.workloads.items():
                say(f"{name} {score.slowdown - 1:+.1%}" if score.slowdown else "")


def outages(campaign, service):
    pick, down = campaign.pick().pick, "leaf001"
    for what in "outage, first", "outage, client":
        with timed(what) as say:
            say(f"slowdown {campaign.outage(down, pick).slowdown}")
    for what, items in ("a rack", "rack:row01-rack01"), ("1% of links", "links:1%"):
        with timed(what) as say:
            say(f"{campaign.outage(items, pick).gpus_cut_off} GPUs cut off")
    with timed("worst pairs") as say:
        found = campaign.worst_pairs(pick)
        say(f"tried {found.tried} of {found.pairs}")
    with timed("outage, page"):
        page = f"{service.url}/ui/campaigns/{campaign.id}/designs/{pick.key}/outage"
        token = {"Authorization": f"Bearer {service.admin_token}"}
        httpx.get(page, params={"down": down}, headers=token, timeout=60).raise_for_status()
    named = {"FABRICSEARCH_SERVERS": service.url, "FABRICSEARCH_TOKEN": service.admin_token}
    for verb in "evaluate", "explain":
        with timed(f"{verb} --down"):
            line = sys.executable, "-m", "fabricsearch", verb, campaign.id, pick.key, "--down", down
            subprocess.run(line, env=os.environ | named, stdout=subprocess.DEVNULL, check=True)
    flaps = {"flaps": {"per_year": 4, "seconds": 10}}
    with timed("flaps as a future") as say:
        [then] = campaign.whatif({"failures": flaps}).futures
        lost = downtime(pick, campaign.input().varied(failures=flaps)).lost
        say(f"the pick loses {lost:.1%}, with regret {then.regret:.1%}")


def cap(campaign):
    usual = campaign.pick().pick.order_cost
    for what, share in ("a cap on the order", 0.99), ("the same again", 0.99), ("a lower cap", 0.8):
        most = int(share * usual)
        with timed(what) as say:
            answer = campaign.pick(max_order=most)
            say(f"{answer.pick and answer.pick.order_cost} of {most}, {answer.settled=}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=["small", "large"])
    parser.add_argument("cases", nargs="*", default=["future", "outages", "layouts", "tenants"])
    parser.add_argument("--workers", type=int, default=usable_cores())
    options = parser.parse_args()
    is_large, cases = options.size == "large", options.cases
    with (
        tempfile.TemporaryDirectory() as name,
        local_service(Path(name, "store"), Path(name, "log"), workers=options.workers) as service,
    ):
        service.wait_for_worker()
        campaign = {"future", "outages", "cap"} & {*cases} and todays(service.client, is_large)
        work = {
            "future": lambda: future(campaign, is_large),
            "outages": lambda: outages(campaign, service),
            "cap": lambda: cap(campaign),
            "layouts": lambda: layouts(service.client, is_large),
            "tenants": lambda: tenants(service.client, is_large),
        }
        for case in cases:
            work[case]()


if __name__ == "__main__":
    main()
