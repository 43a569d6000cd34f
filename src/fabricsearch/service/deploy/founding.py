"""The operator's command on which a restored cluster starts from its backup.

Nodes cannot tell a first start from one on new machines, after every disk was lost. So they wait
for the command, and the operator's folder records it and does not give it twice.
"""

import asyncio
import contextlib
import time
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.deploy import layout
from fabricsearch.service.node.host.bundle import Plan
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.system.files import pretty_json, write_private
from fabricsearch.store.base import Unavailable

RECORD = "founded.json"
"""Names the processes that were told, so that an interrupted command can be run again."""
_LOOK_S = 0.2


async def found(remote: Remote, plan: Plan, folder: Path, timeout_s: float) -> None:
    """Start a restored cluster from its backup.

    Returns once a majority works. Raises InputError if the cluster was founded before.
    """
    give_up, has_told = time.monotonic() + timeout_s, False
    while True:
        reports, agreement = await remote.survey(plan.nodes.values())
        if agreement:
            layout.drop_seeds(folder)
            return
        silent = [name for name, address in plan.nodes.items() if address not in reports]
        if not (has_told or silent) and any(each.needs_founding for each in reports.values()):
            _record(folder / RECORD, {each.name: each.run for each in reports.values()})
            has_told = True
        if has_told:
            await tell(remote, plan)
        if time.monotonic() > give_up:
            lines = [f"{name}: it does not answer" for name in silent]
            lines += [f"{each.name}: {each.awaiting}" for each in reports.values()]
            raise Unavailable("\n".join(["the cluster has not formed yet", *sorted(lines)]))
        await asyncio.sleep(_LOOK_S)


async def tell(remote: Remote, plan: Plan) -> None:
    """Send the founding command to the nodes that wait for it."""
    for address, report in (await remote.reports(plan.nodes.values())).items():
        if report.needs_founding:
            with contextlib.suppress(Unavailable):
                await remote.supervisor(address, "POST", "found")


def _record(path: Path, runs: dict[str, str]) -> None:
    if path.exists() and path.read_bytes() != pretty_json(runs):
        raise InputError(
            "this cluster was founded before, and would now lack all that it has saved since. Put "
            "its disks back, or run `fabricsearch cluster restore` on the latest backup"
        )
    write_private(path, pretty_json(runs))
