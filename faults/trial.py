"""One run on one machine: a cluster under load, faults, and the record that they leave."""

import asyncio
import json
import time
from collections.abc import Iterable
from pathlib import Path

from faults.access import REQUEST_TIMEOUT_S
from faults.backups import Restored
from faults.clients import Api, Clients, Load
from faults.record import Json, Recorder
from faults.rig import PATIENCE_S, Rig, StalledError
from faults.scenarios import Scenario

FINAL_RESULTS_PER_S = 2000
CURSORS_OFFERED = 8
FIRST_RESULT_S = 600
"""Real agents may have to compile their kernels first."""


def small_campaign() -> Json:
    return dict(json.loads(Path(__file__).with_name("campaign.json").read_text()))


async def run_trial(rig: Rig, load: Load, scenarios: Iterable[Scenario], fill: int) -> None:
    """After a stall it still reads the final log if it can, so that the record shows any loss."""
    async with rig.access.session(REQUEST_TIMEOUT_S) as session:
        api = Api(session, Recorder(rig.records / "clients.jsonl"))
        clients = Clients(api, rig.access.servers, load)
        await rig.start(clients)
        running = asyncio.create_task(clients.run())
        try:
            await rig.saving(FIRST_RESULT_S)
            if fill:
                await rig.fill(fill)
            for scenario in scenarios:
                await scenario(rig)
            print(f"{time.time():.1f} the faults are over", flush=True)
            clients.ending.set()
            async with rig.patience("the campaigns' end", FIRST_RESULT_S / 2):
                await running
        except StalledError:
            running.cancel()
            rig.heal()
            await asyncio.gather(*(node.crowd.kill() for node in rig.nodes))
        reading_s = api.spent.total() / FINAL_RESULTS_PER_S
        async with rig.patience("the final log", max(PATIENCE_S, reading_s)):
            if not clients.ended.is_set():
                await clients.abandon()
            await clients.read_everything()
    if rig.backed_up:
        await _restore(rig, api, rig.backed_up)


async def _restore(rig: Rig, api: Api, taken: tuple[float, float]) -> None:
    """Readers come back with positions and cursors that the first cluster gave them."""
    await rig.restore()
    async with rig.access.session(REQUEST_TIMEOUT_S) as session:
        restored = Restored(session, rig.access.servers[0], api.record)
        async with rig.patience("the backup"):
            active = await restored.read_backup(taken)
        rig.add_unrecorded_worker()
        async with rig.patience("saving after the restore"):
            for status in active:
                held = api.fronts.get((status["id"], "screen"))
                await restored.follow(status, held[1].upto if held else 0)
                given = [cursor for _, cursor in sorted(api.cursors[status["id"]].items())]
                await restored.offer(status["id"], given[:: -1 - len(given) // CURSORS_OFFERED])
