"""An operator who takes backups while the faults come, and restores some of them at the end."""

import asyncio
import json
from urllib.error import HTTPError

from validation.history.rig.cluster import Cluster

PAUSE_S = 12
RESTORES = 3
OFFER_STEP = 7


async def back_up(clients):
    cluster, record = clients.cluster, clients.record
    while not clients.stopping:
        await asyncio.sleep(clients.dice.uniform(0, 2 * PAUSE_S))
        file, began = cluster.folder / f"backup-{next(clients.numbers)}.zip", record.now()
        done = await asyncio.to_thread(cluster.operate, "backup", "--out", str(file))
        line = {"op": "backup", "file": file.name, "code": done.returncode, "said": done.stderr}
        clients.backups.append(record.add(line | {"t0": began, "t1": record.now()}))


def restore_some(clients, options):
    """Each on one node with no workers, so that its logs stay as the backup has them."""
    taken = [line for line in clients.backups if not line["code"]]
    for line in clients.dice.sample(taken, min(RESTORES, len(taken))):
        file = clients.cluster.folder / line["file"]
        with Cluster(file.with_suffix(""), options, private=False, backup=file) as restored:
            logs = {
                status["id"]: None
                if status["archived"]
                else _log(restored, clients.record, status["id"])
                for status in json.loads(restored.call("/v1/campaigns"))
            }
            offers = {
                c.id: [(at, _offer(restored, c, cursor)) for at, cursor in c.cursors[::OFFER_STEP]]
                for c in clients.campaigns
                if logs.get(c.id) is not None
            }
        clients.record.add(line | {"op": "restored", "logs": logs, "offers": offers})


def _offer(cluster, c, cursor):
    """The status with which it answers a reader who resumes from there."""
    try:
        cluster.call(f"{c.path}/results?stage=final&after={cursor}")
    except HTTPError as error:
        return error.code
    return 200


def _log(cluster, record, campaign):
    rows = cluster.call(f"/v1/campaigns/{campaign}/results?stage=all").splitlines()
    return [record.number(json.loads(row)) for row in rows]
