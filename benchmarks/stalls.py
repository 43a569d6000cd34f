"""Whether one team can stall another: a small campaign beside each of four heavy loads.

    python -m benchmarks.stalls [--workers 8] [--evaluations 2000] [LOAD ...]

It starts one node with real workers. The small campaign runs alone, and then beside each load of
another team. A fair share is half of the workers, so twice its time on that is four times its time
alone. Meanwhile its team submits, and asks for its status, its front and its list.
"""

import argparse
import contextlib
import itertools
import json
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import httpx

from benchmarks.service.cluster import EXAMPLES, milliseconds
from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.client import Client
from fabricsearch.service.node.deploy import layout, local

HERE = Path(__file__).parent
FULL_CATALOGUE = HERE / "teams/09-everything-on-offer.yaml"
SETTLE_S = 5
QUOTED_RESULTS = 5000


def values_of(path, evaluations=MAX_EVALUATIONS, **search):
    values = load_campaign(path).model_dump(mode="json")
    values["search"] |= {"evaluations": evaluations, **search}
    return values


def ordinary(team, post):
    """For comparison: an ordinary large campaign."""
    team.submit(values_of(EXAMPLES / "16k.yaml"))


def slow_wirings(team, post):
    """Four callers who each wait for a slow wiring's re-check."""
    campaign = team.submit(values_of(HERE / "teams/10-small-switches.yaml"))
    campaign.cancel()
    for path in sorted(HERE.glob("slow-wirings/small-switches-*.json"))[:4]:
        body = {"design": json.loads(path.read_text()), "stage": "fine"}
        post(f"/v1/campaigns/{campaign.id}/evaluations", body)


def slow_wirings_deleted(team, post):
    """The same, after the campaign has been deleted under them."""
    slow_wirings(team, post)
    time.sleep(SETTLE_S)
    team.campaign(team.campaigns()[0].id).delete()


def quotes(team, post):
    """Four new quotes of a full catalogue, with a new floor so that every wiring is built again."""
    earlier = team.submit(values_of(FULL_CATALOGUE, start_from_known=False))
    while earlier.status().spent < QUOTED_RESULTS:
        time.sleep(0.5)
    earlier.cancel()

    def submit(number):
        quote, began = values_of(FULL_CATALOGUE), time.monotonic()
        quote["cluster"]["racks_per_row"] += 1 + number
        team.submit(quote, reuse=earlier.id)
        return round(time.monotonic() - began, 2)

    with ThreadPoolExecutor(4) as threads:
        return {"accepted_s": list(threads.map(submit, range(4)))}


def many_campaigns(team, post):
    for seed in range(64):
        team.submit(values_of(EXAMPLES / "16k.yaml", seed=seed))


def huge_campaign(team, post):
    team.submit(values_of(HERE / "128k.yaml"))


LOADS = [ordinary, slow_wirings, slow_wirings_deleted, quotes, many_campaigns, huge_campaign]


def run_small(team, evaluations):
    """Its time, and that of its team's requests."""
    values, taken_s = values_of(EXAMPLES / "256.yaml", evaluations), []

    def timed(request):
        began = time.monotonic()
        answer = request()
        taken_s.append(time.monotonic() - began)
        return answer

    campaign = timed(partial(team.submit, values))
    others = itertools.cycle([partial(campaign.front, "screen"), team.campaigns])
    while (status := timed(campaign.status)).active:
        timed(next(others))
        time.sleep(0.1)
    campaign.delete()
    assert status.state == "done"
    return status.finished_at - status.submitted_at, milliseconds(taken_s)


@contextlib.contextmanager
def loaded(load, url, token):
    """Gives the load's own figures. Its requests that are still waiting end with its campaigns."""
    ended = []

    def post(path, body):
        def send():
            headers = {"Authorization": f"Bearer {token}"}
            answer = httpx.post(
                url + path, json=body, headers=headers, timeout=None, trust_env=False
            )
            ended.append(answer.status_code)

        threading.Thread(target=send, daemon=True).start()

    with Client(url, token) as team:
        figures = load(team, post) or {}
        time.sleep(0 if load is quotes else SETTLE_S)
        yield figures
        figures |= {"its_requests_ended": list(ended)} if ended else {}
        statuses = team.campaigns()
        figures |= (
            {"still_reusing": sum(bool(s.reusing) for s in statuses)} if load is quotes else {}
        )
        for status in reversed(statuses):
            team.campaign(status.id).delete()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="*", help=", ".join(load.__name__ for load in LOADS))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--evaluations", type=int, default=2000, help="of the small campaign")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        folder = Path(scratch) / "cluster"
        plan = local.prepare(folder, 1, None, layout.Settings(tls=False, local=True))
        stack.callback(local.down, folder)
        running = local.up(folder, plan, options.workers, 900)
        admin = stack.enter_context(Client(running.servers, running.token))
        ours, theirs = (admin.create_token(name).secret for name in ("small", "heavy"))
        team = stack.enter_context(Client(running.servers, ours))
        run_small(team, 200)
        alone_s, requests_ms = run_small(team, options.evaluations)
        print(json.dumps({"alone_s": round(alone_s, 1), "requests_ms": requests_ms}), flush=True)
        for load in (each for each in LOADS if each.__name__ in (options.loads or [each.__name__])):
            with loaded(load, running.servers[0], theirs) as figures:
                taken_s, requests_ms = run_small(team, options.evaluations)
            row = {"beside": load.__name__, "small_s": round(taken_s, 1)}
            row |= {"of_fair_share": round(taken_s / (2 * alone_s), 2), "requests_ms": requests_ms}
            print(json.dumps(row | figures), flush=True)


if __name__ == "__main__":
    main()
