"""Time the report, the service's page and the exports on a finished run.

    python -m benchmarks.pages out [--workers 8]

Given the folder of a `cluster up`, time each of its campaigns' pages instead. To fill one quickly:

    python -m benchmarks.service flood --data DIR --campaigns 1 --rate 10000 --seconds 100
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import get_args

from fabricsearch.cli.client.remote import Client
from fabricsearch.cli.file_names import STORE
from fabricsearch.cli.local.report import write_report_file
from fabricsearch.cli.local.saved import Saved
from fabricsearch.cli.local.service import local_service
from fabricsearch.report.exports.options import ExportFormat
from tests.report.browser import chromium, tab

LOADS = 5
CLUSTER = "cluster.json"


def load_s(browser, url, token=""):
    """From the start of navigation, with an empty cache, until the plot has been painted."""
    with tab(browser) as page:
        page.add_init_script(f"sessionStorage.setItem('token', '{token}')")
        page.goto(url)
        page.wait_for_selector("#plot .member")
        painted = "new Promise(done => requestAnimationFrame(() => done(performance.now())))"
        return page.evaluate(painted) / 1000


def time_loads(what, browser, url, token=""):
    first_s, *others_s = (load_s(browser, url, token) for _ in range(LOADS))
    print(f"{what}: first {first_s:.2f} s, then a median of {statistics.median(others_s):.2f} s")


def time_report(run, scratch, browser, workers):
    overview, path = run.whole_overview(), scratch / "report.html"
    started_s = time.monotonic()
    write_report_file(overview, path, workers)
    taken_s, megabytes = time.monotonic() - started_s, path.stat().st_size / 1e6
    print(f"writing report.html on {workers} workers: {taken_s:.1f} s, {megabytes:.1f} MB")
    time_loads("loading report.html", browser, path.as_uri())


def time_service(folder, campaign, scratch, browser):
    """The first load finds a server that has not yet read the campaign."""
    for file in folder.glob(f"{STORE}*"):
        shutil.copy(file, scratch)
    with local_service(scratch / STORE, scratch / "service.log", workers=0) as service:
        service.client.campaigns()
        url = f"{service.url}/#/campaigns/{campaign}"
        time_loads("loading the service's page", browser, url, service.admin_token)


def time_cluster(folder, browser):
    """The last server is the least likely to have read a campaign already."""
    cluster = json.loads((folder / CLUSTER).read_text())
    with Client(cluster["servers"][0], cluster["token"]) as client:
        statuses = client.campaigns()
    for status in statuses:
        url = f"{cluster['servers'][-1]}/#/campaigns/{status.id}"
        what = f"{status.name}, {status.state}, {status.all_saved.total():,} results"
        time_loads(what, browser, url, cluster["token"])


def time_exports(folder, largest, scratch):
    for format in get_args(ExportFormat):
        arguments = [folder, largest.key, "--format", format, "--out", scratch / format]
        started_s = time.monotonic()
        command = [sys.executable, "-m", "fabricsearch", "export", *arguments]
        subprocess.run(command, check=True, capture_output=True)
        print(f"export {format}, {largest.links:,} cables: {time.monotonic() - started_s:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    options = parser.parse_args()
    if (options.folder / CLUSTER).exists():
        with chromium() as browser:
            time_cluster(options.folder, browser)
        return
    run = Saved(options.folder)
    status, members = run.status(), run.front().members
    print(f"{status.all_saved.total():,} results, {len(members):,} on the front")
    with tempfile.TemporaryDirectory() as scratch, chromium() as browser:
        time_report(run, Path(scratch), browser, options.workers)
        time_service(options.folder, status.id, Path(scratch), browser)
        time_exports(options.folder, max(members, key=lambda r: r.links), Path(scratch))


if __name__ == "__main__":
    main()
