"""Time each command as a user runs it, and how long the server's event loop stalls meanwhile.

python -m benchmarks.commands RUN_FOLDER [--results 100000]

The run's results are repeated under made-up keys up to that number, and served from SQLite.
"""

import argparse
import asyncio
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.requote import padded, store_campaign
from fabricsearch.cli.local.service import local_service
from fabricsearch.client import Client, Saved

COMMANDS = """
--help
check {file}
evaluate {file} zcube
evaluate {file} zcube --stage fine
export {file} zcube --format bom --out bom.csv
export {file} zcube --format cables --out cables.csv
evaluate {file} cables.csv
explain {file} zcube
list
status {id}
front {id}
front {id} --stage screen --json
shortlist {id}
results {id}
audit {id}
score {id} vendor.csv
score {id} vendor.csv
submit {file} --from {id}
archive {id} --out archive.zip
front archive.zip
delete {id}
"""


class Pinger(threading.Thread):
    """Asks the server something trivial a hundred times a second."""

    def __init__(self, client: Client) -> None:
        super().__init__(daemon=True)
        self.client, self.longest_s, self.done = client, 0.0, threading.Event()

    def run(self) -> None:
        while not self.done.wait(0.01):
            started_s = time.monotonic()
            self.client.whoami()
            self.longest_s = max(self.longest_s, time.monotonic() - started_s)


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_command(line: str, values: dict[str, object], folder: Path, pinger: Pinger) -> None:
    if "vendor.csv" in line:  # A wiring that the campaign has not seen: one cable is left out.
        rows = (folder / "cables.csv").read_text().splitlines(keepends=True)
        (folder / "vendor.csv").write_text("".join(rows[:-1]))
    arguments = [word.format(**values) for word in line.split()]
    pinger.longest_s, cpu_before_s, started_s = 0, children_cpu_s(), time.monotonic()
    command = [sys.executable, "-m", "fabricsearch", *arguments]
    subprocess.run(command, cwd=folder, stdout=subprocess.DEVNULL, check=True)
    wall_s, cpu_s = time.monotonic() - started_s, children_cpu_s() - cpu_before_s
    print(f"{line:58}{wall_s:8.2f}{cpu_s:8.2f}{pinger.longest_s * 1000:10.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--results", type=int, default=100_000)
    options = parser.parse_args()
    run = Saved(options.run)
    with tempfile.TemporaryDirectory() as name:
        folder, results = Path(name), padded(list(run.results()), options.results)
        stored = asyncio.run(store_campaign(folder / "store.sqlite", run.input(), results))
        del results  # Collecting these would pause the pinger.
        with local_service(folder / "store.sqlite", folder / "service.log", workers=1) as service:
            service.wait_for_worker()
            os.environ.update(
                FABRICSEARCH_SERVERS=service.url, FABRICSEARCH_TOKEN=service.admin_token
            )
            pinger = Pinger(Client())
            pinger.start()
            print(f"{'command':58}{'wall s':>8}{'CPU s':>8}{'stall ms':>10}")
            values = {"file": (options.run / "campaign.json").resolve(), "id": stored}
            for line in COMMANDS.strip().splitlines():
                time_command(line, values, folder, pinger)
            pinger.done.set()
            pinger.join()


if __name__ == "__main__":
    main()
