"""Run ten teams' campaigns at once on a cluster, then audit them.

    python -m benchmarks.whole_job --cores 1000 [--evaluations 100000] [CAMPAIGN ...]

The cluster is the one that FABRICSEARCH_SERVERS names, and FABRICSEARCH_TOKEN must be an admin's.
Times run from the first submission until a campaign's final front has been read.
"""

import argparse
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from fabricsearch.campaign.load import load_campaign
from fabricsearch.cli.client.audit import audit
from fabricsearch.cli.client.remote import Client, Remote
from fabricsearch.report.records import Status

PROGRESS_INTERVAL_S = 15


class Outcome(NamedTuple):
    campaign: Remote
    status: Status
    screened_s: float
    finished_s: float
    front_size: int


def run_campaign(client: Client, path: Path, evaluations: int, started: float) -> Outcome:
    """Submit one team's campaign and wait for its front."""
    values = load_campaign(path).model_dump(mode="json")
    values["search"]["evaluations"] = evaluations
    campaign = client.submit(values)
    screened_s = shown_s = 0.0

    def follow(status: Status) -> None:
        nonlocal screened_s, shown_s
        elapsed_s = time.monotonic() - started
        if status.saved["screen"] < evaluations:
            screened_s = elapsed_s
        if elapsed_s >= shown_s + PROGRESS_INTERVAL_S:
            shown_s = elapsed_s
            print(f"{elapsed_s:4.0f} s {status.name} {status.saved}", file=sys.stderr)

    status = campaign.wait(follow)
    front_size = len(campaign.front().members)
    return Outcome(campaign, status, screened_s, time.monotonic() - started, front_size)


def figures(outcome: Outcome) -> dict[str, object]:
    """One campaign's row."""
    status = outcome.status
    return {
        "name": status.name,
        "id": status.id,
        "stopped_because": status.stopped_because,
        "screened_s": round(outcome.screened_s, 1),
        "finished_s": round(outcome.finished_s, 1),
        "saved": status.saved,
        "core_seconds": {kind: round(used) for kind, used in status.core_seconds.items()},
        "failed": status.failed,
        "repeated": status.repeated,
        "disagreements": status.disagreements,
        "front": outcome.front_size,
        "audit": audit(outcome.campaign).problems or "exact",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="*")
    parser.add_argument("--cores", type=int, required=True, help="evaluators in the cluster")
    parser.add_argument("--evaluations", type=int, default=100_000)
    arguments = parser.parse_args()
    paths = arguments.campaigns or sorted(Path(__file__).with_name("teams").glob("*.yaml"))
    with Client() as admin:
        teams = [Client(token=admin.create_token(path.stem).secret) for path in paths]
    started = time.monotonic()
    with ThreadPoolExecutor(len(paths)) as threads:
        runs = [
            threads.submit(run_campaign, team, path, arguments.evaluations, started)
            for team, path in zip(teams, paths, strict=True)
        ]
    outcomes = [run.result() for run in runs]
    slowest_s = max(outcome.finished_s for outcome in outcomes)
    used_s = sum(sum(outcome.status.core_seconds.values()) for outcome in outcomes)
    efficiency = round(used_s / (arguments.cores * slowest_s), 3)
    total = {"slowest_s": round(slowest_s, 1), "core_s": round(used_s), "efficiency": efficiency}
    print(json.dumps(total), flush=True)
    for outcome in outcomes:
        print(json.dumps(figures(outcome)), flush=True)


if __name__ == "__main__":
    main()
