"""The operator's command on which a restored cluster starts from its backup.

Nodes cannot tell a first start from one on new machines, after every disk was lost. So they wait
for the command, and the operator's folder records it and does not give it twice. A copy of that
folder may lack the record, so it needs the operator's word.
"""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import TypeVar

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import majority_of
from fabricsearch.service.system.files import pretty_json, write_private
from fabricsearch.store.base import Unavailable

RECORD = layout.FOUNDED
"""Names the processes that were told, so that an interrupted command can be run again."""
_LOOK_S = 0.2
Value = TypeVar("Value")


class _Unformed(msgspec.Struct):
    backup: str
    """In words."""
    inodes: list[int]
    """Of the folder and some of its files. They outlast `mv` and `chown`, but not a copy."""


def await_command(folder: Path, backup: str) -> None:
    """Mark the folder that a restore has just written as the one which knows of any founding."""
    write_private(folder / layout.UNFORMED, pretty_json(_Unformed(backup, _inodes(folder))))


def backup_of(folder: Path) -> str:
    """What a restored cluster that has yet to form starts from, in words."""
    unformed = _read(folder / layout.UNFORMED, _Unformed)
    return unformed.backup if unformed else "its backup"


async def found(
    remote: Remote, plan: ClusterPlan, folder: Path, timeout_s: float, never_ran: bool
) -> str | None:
    """Start a restored cluster from its backup.

    Returns once a majority works, with the backup if this call started it from that. Raises
    InputError if the cluster may have been founded before.
    """
    give_up, has_told, backup = time.monotonic() + timeout_s, False, backup_of(folder)
    while True:
        reports, agreement = await remote.survey(plan.nodes.values())
        if agreement:
            layout.drop_seeds(folder)
            return backup if has_told else None
        silent = [name for name, address in plan.nodes.items() if address not in reports]
        is_asked = any(each.needs_founding for each in reports.values())
        able = sum(not each.bad_seed for each in reports.values())
        if is_asked and able >= majority_of(len(plan.nodes)) and not (has_told or silent):
            _record(folder, {each.name: each.run for each in reports.values()}, never_ran)
            has_told = True
        if has_told:
            await tell(remote, plan)
        if time.monotonic() > give_up:
            lines = [f"{name}: it does not answer" for name in silent]
            lines += [f"{each.name}: {each.awaiting}" for each in reports.values()]
            raise Unavailable("\n".join(["the cluster has not formed yet", *sorted(lines)]))
        await asyncio.sleep(_LOOK_S)


async def tell(remote: Remote, plan: ClusterPlan) -> None:
    """Send the founding command to the nodes that wait for it."""
    for address, report in (await remote.reports(plan.nodes.values())).items():
        if report.needs_founding:
            with contextlib.suppress(Unavailable):
                await remote.supervisor(address, "POST", "found")


def _record(folder: Path, runs: dict[str, str], never_ran: bool) -> None:
    """Note that these processes are told, unless the cluster may have formed before."""
    unformed = _read(folder / layout.UNFORMED, _Unformed)
    if (folder / RECORD).exists():
        told = _read(folder / RECORD, dict[str, str]) or {}
        # Any majority has a process that would remember the cluster, and keep the others from this.
        is_safe = len(runs.items() - told.items()) < majority_of(len(runs))
        doubt = "most of its nodes were restarted after an earlier `cluster found`"
        if not (is_safe or unformed):
            raise InputError(
                "this cluster was founded before, and would now lack all that it has saved since. "
                "Put its disks back, or run `fabricsearch cluster restore` on the latest backup"
            )
    else:
        is_safe = unformed is not None and unformed.inodes == _inodes(folder)
        doubt = f"{folder} is a copy, or is of an earlier release"
    if not (is_safe or never_ran):
        raise InputError(
            f"nothing shows whether this cluster has run before, since {doubt}. If it has, it "
            f"would lack all that it saved after {backup_of(folder)}: put its disks back, or run "
            "`fabricsearch cluster restore` on the latest backup. If not, add --never-ran"
        )
    write_private(folder / RECORD, pretty_json(runs))


def _inodes(folder: Path) -> list[int]:
    paths = folder, folder / ClusterPlan.FILE, folder / "ca.key", folder / "node.key"
    return [path.stat().st_ino for path in paths if path.exists()]


def _read(path: Path, kind: type[Value]) -> Value | None:
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=kind)
    return None
