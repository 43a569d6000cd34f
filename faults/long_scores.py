"""A wiring whose scores are divided into pieces, so that a fault can hit those who work on them."""

import asyncio
import secrets
from typing import NamedTuple

import psutil

from faults.machines import Program
from faults.record import Json, Note
from faults.rig import PATIENCE_S, Rig

CAMPAIGN: Json = {
    "cluster": {"gpus": 1024, "gpus_per_server": 4, "nic_failover": "server"},
    "hardware": {
        "switches": [{"name": "6.4T", "price": 7000, "ports": {"200": 32}}],
        "nics": [{"name": "2x200G", "ports": 2, "gbps": 200, "price": 1800}],
        "cables": [{"name": "optic-200", "gbps": 200, "max_m": 500, "price": 700}],
    },
    "workloads": [
        {
            "name": "moe",
            "model": {"layers": 16, "hidden": 4096, "seq_len": 2048}
            | {"experts": 1024, "top_k": 8, "expert_hidden": 2048},
            "parallel": {"pp": 2, "ep": 512},
            "global_batch": 4096,
            "dispatcher": "deepep",
            "ep_overlap": 1,
        }
    ],
    "routing": "ecmp",
    "limits": {"gpu_forwarding": True, "max_nics_per_gpu": 2, "lossless_classes": 2},
    "search": {"evaluations": 1, "start_from_known": False},
}
DESIGN: Json = {
    "kind": "genome",
    "tiers": [
        {"kind": "attached", "gbps": 200, "group": group, "stride": stride}
        for group, stride in ((10, 1), (10, 10), (11, 100))
    ],
}
"""An uneven BCube, which takes about ten core-seconds at each stage."""
STAGES = ("screen", "fine")
LENT_AGAIN_S = 2
LONGEST_S = 5 * PATIENCE_S


class Crew(NamedTuple):
    """Those who are at work on a score, and its caller."""

    holder: Program
    helper: Program
    answer: asyncio.Task[None]


async def score(rig: Rig, stage: str) -> None:
    """Evaluates the wiring in a new campaign. `same_scores` compares all of those."""
    persist, text = rig.clients.persist, CAMPAIGN | {"name": secrets.token_hex(8)}
    async with rig.patience("a long score", LONGEST_S):
        campaign = await persist(rig.api.submit, text, "")
        await persist(rig.api.call, campaign, "POST cancel")
        await persist(rig.api.evaluate, campaign, stage, {"design": DESIGN}, True)


async def under_way(rig: Rig, stage: str) -> Crew:
    """Returns while a helper that has already given outcomes works on a further piece."""
    async with rig.patience("a lent piece", LONGEST_S):
        while True:
            answer = asyncio.create_task(score(rig, stage))
            if ports := await _ports_at_work(rig, answer):
                holder, helper = (_worker_at(rig, port) for port in ports)
                if holder and helper:
                    return Crew(holder, helper, answer)
            await answer


async def _ports_at_work(rig: Rig, answer: asyncio.Task[None]) -> tuple[int, int] | None:
    last: dict[tuple[int, str], int] = {}
    with rig.workers_news() as news:
        while not answer.done():
            await asyncio.sleep(0.02)
            for note in (event for event in news() if isinstance(event, Note)):
                last[note.task, note.kind] = note.port
                if (
                    note.kind == "keep"
                    and {(note.task, "lend"), (note.task, "done")} <= last.keys()
                ):
                    return last[note.task, "lend"], note.port
    return None


def _worker_at(rig: Rig, port: int) -> Program | None:
    users = {link.pid for link in psutil.net_connections("tcp") if link.laddr[1:] == (port,)}
    found = (each for each in rig.workers if users & {process.pid for process in each.processes()})
    return next(found, None)
