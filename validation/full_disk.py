"""Fill a real cluster's disk, and then its quota. New campaigns must be refused while reads go on.

    unshare --map-root-user --mount python -m validation.full_disk

The disk is a 3 GiB tmpfs that only this command sees.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from fabricsearch.cli.client.remote import Client
from fabricsearch.cli.errors import Failure
from fabricsearch.service.node.deploy import layout, local
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.store.base import StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.etcd import EtcdStore
from tests.cli.support import small
from tests.waiting import until


def fill_disk(filler: Path) -> None:
    with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(2**20))


async def change_store(folder: Path, *, fill: bool) -> None:
    store = EtcdStore(Admin(folder).plan.etcd_config(folder))
    while True:
        puts = [(b"~filler/" + os.urandom(8), os.urandom(200_000))]
        try:
            await store.commit(
                Transaction(puts=puts) if fill else Transaction(deletes=[prefix(b"~filler/")])
            )
        except StoreFull:
            break
        except Unavailable:
            continue
        if not fill:
            break
    await store.close()


def check_while_full(folder: Path, campaign: str, spare: str, front: object) -> None:
    plan = Admin(folder).plan
    time.sleep(5)
    try:
        Client(plan.server_urls(), plan.admin_token, patience_s=3).submit(small())
    except Failure as error:
        print(f"  a new campaign is refused: {str(error).splitlines()[-1]}")
    else:
        raise SystemExit("a new campaign was accepted")
    os.killpg(local.Running.load(folder).nodes[0].pid, signal.SIGKILL)
    time.sleep(1)
    running = local.up(folder, plan, None, 60)
    for url in running.servers:
        found = Client(url, running.token).campaign(campaign).front().members
        assert found == front, url
    print("  every server gives the same front, even on a node that restarted meanwhile")
    client = Client(running.servers, running.token)
    client.campaign(spare).delete()
    assert spare not in [status.id for status in client.campaigns()]
    print("  a campaign can be deleted")


def check_resumes(client: Client) -> str:
    began = time.monotonic()

    def submit():
        with contextlib.suppress(Failure):
            return client.submit(small(30))

    campaign = until(submit, 120)
    print(f"  with room again, a campaign is accepted after {time.monotonic() - began:.0f} s")
    status = campaign.wait()
    assert status.state == "done"
    return status.id


def check(disk: Path) -> None:
    folder = disk / "cluster"
    settings = layout.Settings(tls=False, local=True, servers=1, quota_mib=64)
    running = local.up(folder, local.prepare(folder, 3, None, settings), 2, 120)
    client = Client(running.servers, running.token)
    kept, spare = (client.submit(small(30)).wait().id for _ in range(2))
    front = client.campaign(kept).front().members
    busy = client.submit(small(2000))
    print("The disk is full to the last byte:")
    fill_disk(disk / "filler")
    check_while_full(folder, kept, spare, front)
    (disk / "filler").unlink()
    spare = check_resumes(client)
    print(f"  the campaign that was running ends as {busy.wait().state}")
    print("The store is at its quota:")
    asyncio.run(change_store(folder, fill=True))
    check_while_full(folder, kept, spare, front)
    asyncio.run(change_store(folder, fill=False))
    check_resumes(client)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "full-disk", name], check=True)
        try:
            check(Path(name))
        finally:
            local.down(Path(name) / "cluster")
            subprocess.run(["umount", name], check=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
