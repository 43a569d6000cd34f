"""Hold finished campaigns' fronts against that of ordering every re-checked wiring afresh.

python -m validation.quotes.fronts --quotes 300
python -m validation.quotes.fronts --cluster    # the one that FABRICSEARCH_SERVERS names

Each random quote is searched on a service, which is read before and after archiving, and so is the
archive's file. Some are also searched by `run`, whose folder is read.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

from fabricsearch.cli.client.audit import audit
from fabricsearch.cli.local.service import local_service
from fabricsearch.client import Client, Saved
from fabricsearch.fabric.errors import SolverFault, Undecided
from fabricsearch.kernels.loops import compile_loops
from fabricsearch.simulate.evaluator import Evaluator
from validation.quotes.cases import case


def campaign_of(seed, evaluations):
    """A rich quote, which may also have running costs and parts with failure rates of their own."""
    values, rng = case(seed, rich=True)[0], Random(f"front {seed}")
    values["cluster"]["gpu_price"] = rng.choice([3000, 30_000])
    if rng.random() < 0.3:
        values["ownership"] = {"years": 5, "price_per_kwh": 0.2, "pue": 1.3}
    for kind in ("switches", "modules") if rng.random() < 0.3 else ():
        for part in values["hardware"][kind]:
            part["failures_per_year"] = rng.choice([0.005, 0.05])
    if any("protocol" in switch for switch in values["hardware"]["switches"]):
        values["routing"] = rng.choice(["ecmp", "spray"])
    return json.loads(json.dumps(values | {"search": {"evaluations": evaluations, "seed": seed}}))


def figures_by_ordering_all(source):
    """By key, each re-checked wiring that can be bought: its cost, step, fragility and power."""
    evaluator, found = Evaluator(source.input()), {}
    for fine in (each for each in source.results("fine") if each.outcome == "scored"):
        try:
            order = evaluator.score(evaluator.rebuild(fine.design), "order")
        except SolverFault as fault:
            if not isinstance(fault.__cause__, Undecided):
                raise
            continue  # It has no verdict, so a front that holds it is reported.
        if order.outcome == "scored":
            found[fine.key] = order.cost, fine.step_time_s, -fine.resilience, order.watts
    return found


def unbeaten(figures):
    def beats(one, other):
        return one != other and all(a <= b for a, b in zip(one, other, strict=True))

    return {
        key: own
        for key, own in figures.items()
        if not any(beats(other[:3], own[:3]) for other in figures.values())
    }


def problems_of(where, source, due):
    members = source.front().members
    shown = {m.key: (m.cost, m.step_time_s, -m.resilience, m.watts) for m in members}
    for key in sorted(key for key in {*shown, *due} if shown.get(key) != due.get(key)):
        yield f"{where}, {key[:8]} is {shown.get(key)} and should be {due.get(key)}"
    for member in members + source.front("screen").members:
        if member.may_cost_more:
            yield f"{where}, the cost of {member.key[:8]} is only a floor"


def on_a_service(client, values, folder, counts):
    """The client follows the front with `after` while the campaign runs."""
    campaign = client.submit(values)
    status = campaign.wait(lambda _: campaign.front())
    if status.state != "done":
        yield f"it ended as {status.state}: {status.message}"
    due = unbeaten(figures_by_ordering_all(campaign))
    yield from problems_of("on the service", campaign, due)
    yield from audit(campaign).problems
    prices = {each.key: each for each in campaign.results("fine") if each.outcome == "scored"}
    by_price = unbeaten({k: (r.cost, r.step_time_s, -r.resilience) for k, r in prices.items()})
    counts["quotes whose front by prices has other members"] += by_price.keys() != due.keys()
    counts["quotes with floors"] += any(each.may_cost_more for each in prices.values())
    counts["failed orders"] += sum(each.outcome == "failed" for each in campaign.orders())
    counts.update({f"{stage} results": number for stage, number in status.all_saved.items()})
    counts.update({f"{stage} core-seconds": round(s) for stage, s in status.core_seconds.items()})
    campaign.archive(folder / "archive.zip")
    yield from problems_of("after archiving", client.campaign(campaign.id), due)
    yield from problems_of("in the archive", Saved(folder / "archive.zip"), due)


def in_a_folder(values, folder, workers):
    (file := folder / "campaign.json").write_text(json.dumps(values))
    run = "run", file, "--out", folder / "run", "--workers", str(workers)
    subprocess.run([sys.executable, "-m", "fabricsearch", *run], check=True, capture_output=True)
    due = unbeaten(figures_by_ordering_all(saved := Saved(folder / "run")))
    yield from problems_of("in the folder", saved, due)
    yield from audit(saved).problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quotes", type=int, default=300)
    parser.add_argument("--first-seed", type=int, default=810_000)
    parser.add_argument("--evaluations", type=int, default=60)
    parser.add_argument("--run-every", type=int, default=1, help="0 for no folders")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--cluster", action="store_true")
    arguments, counts, wrong = parser.parse_args(), Counter(), 0
    compile_loops()
    with contextlib.ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if arguments.cluster:
            client = stack.enter_context(Client())
        else:
            service = local_service(top / "store.sqlite", top / "service.log", arguments.workers)
            client = stack.enter_context(service).client
        for number in range(arguments.quotes):
            seed, began_s = arguments.first_seed + number, time.monotonic()
            values = campaign_of(seed, arguments.evaluations)
            (folder := top / str(seed)).mkdir()
            problems = list(on_a_service(client, values, folder, own := Counter()))
            counts += own
            if arguments.run_every and not number % arguments.run_every:
                problems += in_a_folder(values, folder, arguments.workers)
            wrong += bool(problems)
            verdict = "; ".join(problems) or "exact"
            print(f"seed {seed}, {time.monotonic() - began_s:.0f} s: {verdict}", +own, flush=True)
    print(f"{arguments.quotes - wrong} of {arguments.quotes} are exact. In all: {dict(counts)}")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
