"""Read a stopped node's disk: its store, and the writes that had only reached its Raft log.

etcd's own way, `--force-new-cluster`, drops the entries after the last that the log notes as
committed. That note is written late, so acknowledged writes would be among them.
"""

import contextlib
import fcntl
import math
from functools import partial
from pathlib import Path

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import history
from fabricsearch.service.node.deploy.history import Agreed, Copy, Spool
from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.alarms import UnknownAlarms, past_cleared_alarms
from fabricsearch.service.node.etcd_files.bolt import Tree, tree_in
from fabricsearch.service.node.etcd_files.errors import GARBLED
from fabricsearch.service.node.etcd_files.raft_log import RaftLog, read_log
from fabricsearch.service.node.etcd_files.replay import Replay, alarms_in, logged_after
from fabricsearch.service.node.etcd_files.revisions import history_in, revision_in
from fabricsearch.service.node.etcd_files.tables import place_in, tables_in
from fabricsearch.service.node.host.bundle import ClusterPlan, DataFormat
from fabricsearch.service.node.storage.disk import member_folders
from fabricsearch.service.node.supervise.deposed import last_acknowledged
from fabricsearch.service.system.files import locking_in


class _Owner(msgspec.Struct):
    cluster: str


def read_disk(plan: ClusterPlan, data: Path, spool: Spool) -> Agreed:
    """Nothing on the disk is changed."""
    DataFormat.check(data)
    own, draft, _ = member_folders(data)
    folder = own if own.exists() else draft
    stores = map(etcd_log.store_file, (own, draft))  # A fetch moves the store before the log.
    if not (store := next(filter(Path.is_file, stores), None)):
        raise InputError(f"{data} is not a node's data folder, or is empty")
    if (folder / "unchecked").exists():
        raise InputError(f"{data} is of a node that had yet to catch up: use another node's")
    with store.open("rb") as file:
        try:
            with locking_in(data):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # etcd holds this as it runs.
        except BlockingIOError:
            raise InputError(f"{data} is in use: stop its node first") from None
        _check_owner(plan, data, log := read_log(folder))
        try:
            tree = tree_in(file)
            changes = [spool.add(name, value) for name, value in history_in(tree)]
            copy = Copy(str(data), changes, tables_in(tree))
            term = log.end.term if log else 0
            last_kept, doubts = _replay(folder, tree, copy, spool, term)
        except GARBLED as error:
            raise InputError(f"{data} is damaged: {error}. Use another node's") from error
    if not (doubts or (log and log.tail)):
        doubts.append("the node's log is garbled, so its last writes may be missing")
    if store.is_relative_to(draft):
        doubts.append("the node was fetching from the others, so any record may be missing or old")
    if (folder / "damaged").exists():
        doubts.append("the node had found that its store is damaged")
    agreed = history.agree([copy])
    return agreed._replace(doubts=agreed.doubts + doubts, term=term, last_kept=last_kept)


def _check_owner(plan: ClusterPlan, data: Path, log: RaftLog | None) -> None:
    """The log lies with the store and has checksums, so the record counts only without it."""
    owner = None
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        owner = msgspec.json.decode((data / "member.json").read_bytes(), type=_Owner).cluster
    is_ours = (log.cluster_id == plan.etcd_cluster_id) if log else (owner == plan.cluster)
    if is_ours:
        return
    if not (log or owner):
        raise InputError(f"neither the log in {data} nor its member.json says whose data this is")
    whose = "another cluster" if owner in (None, plan.cluster) else f"cluster {owner}"
    raise InputError(f"{data} holds the data of {whose}, and --data names {plan.cluster}")


def _replay(
    folder: Path, tree: Tree, copy: Copy, spool: Spool, term: int
) -> tuple[int | None, list[str]]:
    """Add what only the log has. Returns the last acknowledged revision if later entries follow,
    and why the copy may lack some.

    An entry may be applied before it is known to be committed: one that the others went on to drop
    was reported to nobody as refused.
    """
    place, doubts = place_in(copy.tables), []
    try:
        place = past_cleared_alarms(place, tree, folder)
    except UnknownAlarms as error:
        doubts.append(f"{error}, so it may have writes that were refused")
    entries, problem = logged_after(folder, place)
    last = {change.key: change for change in copy.changes if change.key}
    live = {key: partial(spool.read, x) for key, x in last.items() if not x.deletes}
    acknowledged, last_kept = last_acknowledged(folder, term) or math.inf, copy.revision
    replay = Replay(copy.revision, live, alarms_in(copy.tables))
    for position, name, data in replay.run(entries):
        copy.changes.append(spool.add(name, data))
        if position <= acknowledged:
            last_kept = revision_in(name)
    goes_on = entries and entries[-1].index > acknowledged
    return last_kept if goes_on else None, [*doubts, problem] if problem else doubts
