"""Read a stopped node's disk: its store, and the writes that had only reached its Raft log.

etcd's own way, `--force-new-cluster`, drops the entries after the last that the log notes as
committed. That note is written late, so acknowledged writes would be among them.
"""

import contextlib
import fcntl
import struct
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
from google.protobuf.message import DecodeError

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.deploy import history
from fabricsearch.service.deploy.history import Agreed, Copy, Spool
from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.log_entries import (
    MESSAGES,
    covers,
    entries_after,
    request_in,
)
from fabricsearch.service.node.etcd_files.raft_log import RaftLog, read_log
from fabricsearch.service.node.etcd_files.revisions import KeyValue, history_in, name_of
from fabricsearch.service.node.etcd_files.tables import place_in, tables_in
from fabricsearch.service.node.host.bundle import Plan
from fabricsearch.service.node.storage.disk import member_folders
from fabricsearch.service.node.supervise.deposed import last_acknowledged
from fabricsearch.store.etcd_messages import Message

_TARGETS = "version", "create_revision", "mod_revision", "value"
_ACTIVATE, _DEACTIVATE = 1, 2


class _Owner(msgspec.Struct):
    cluster: str


def read_disk(plan: Plan, data: Path, spool: Spool) -> Agreed:
    """Nothing on the disk is changed."""
    own, draft, _ = member_folders(data)
    folder = own if own.exists() else draft
    stores = map(etcd_log.store_file, (own, draft))  # A fetch moves the store before the log.
    if not (store := next(filter(Path.is_file, stores), None)):
        raise InputError(f"{data} is not a node's data folder, or is empty")
    if (folder / "unchecked").exists():
        raise InputError(f"{data} is of a node that had yet to catch up: use another node's")
    with store.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # etcd holds this lock as it runs.
        except BlockingIOError:
            raise InputError(f"{data} is in use: stop its node first") from None
        _check_owner(plan, data, log := read_log(folder))
        try:
            tree = tree_in(file)
            changes = [spool.add(name, value) for name, value in history_in(tree)]
            copy = Copy(str(data), changes, tables_in(tree))
            entries, doubts = _unapplied(folder, copy)
            term = log.end.term if log else 0
            last_kept = _Replay(copy, spool).run(entries, last_acknowledged(folder, term))
        except (ValueError, LookupError, struct.error, DecodeError) as error:
            raise InputError(f"{data} is damaged: {error}. Use another node's") from error
    if not (doubts or (log and log.tail)):
        doubts.append("the node's log is garbled, so its last writes may be missing")
    if store.is_relative_to(draft):
        doubts.append("the node was fetching from the others, so any record may be missing or old")
    if (folder / "damaged").exists():
        doubts.append("the node had found that its store is damaged")
    agreed = history.agree([copy])
    return agreed._replace(doubts=agreed.doubts + doubts, term=term, last_kept=last_kept)


def _check_owner(plan: Plan, data: Path, log: RaftLog | None) -> None:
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


def _unapplied(folder: Path, copy: Copy) -> tuple[list[Message], list[str]]:
    """Those that the store's file has yet to apply, and why they may not be all."""
    applied = place_in(copy.tables)
    entries = list[Message]()
    try:
        for entry in entries_after(folder, applied):
            if entry.index > applied + len(entries) + 1:
                raise ValueError(f"it lacks entry {applied + len(entries) + 1}")
            entries[entry.index - applied - 1 :] = [entry]  # A later leader's replace the rest.
        doubts = []
    except (ValueError, FileNotFoundError) as error:
        doubts = [f"the node's log cannot be read to its end, as {error}"]
    return entries, doubts


class _Replay:
    """Applies requests to a copy as etcd would. An entry may be applied before it is known to be
    committed: one that the others went on to drop was reported to nobody as refused."""

    def __init__(self, copy: Copy, spool: Spool) -> None:
        self._copy, self._spool = copy, spool
        self._revision = copy.revision
        last = {change.key: change for change in copy.changes if change.key}
        self._live = {key: change for key, change in last.items() if not change.deletes}

    def run(self, entries: list[Message], acknowledged: int | None) -> int | None:
        """Returns the revision as of the last entry that was acknowledged, if later ones follow.

        The file's alarms may be newer than its place in the log, so they are wound back.
        """
        requests, last_kept = list(map(request_in, entries)), None
        raised = [MESSAGES["Raised"].FromString(key) for key, _ in self._copy.tables[b"alarm"]]
        alarms = {each.member for each in raised}
        for request in reversed(requests):
            _switch(alarms, request.alarm, raising=_DEACTIVATE)
        for entry, request in zip(entries, requests, strict=True):
            if acknowledged and entry.index > acknowledged:
                last_kept = last_kept or self._revision
            _switch(alarms, request.alarm, raising=_ACTIVATE)
            txn = request.txn
            if alarms and any(op.HasField("put") for op in (request, *txn.success, *txn.failure)):
                continue
            branch = txn.success if all(map(self._holds, txn.compare)) else txn.failure
            self._commit([request, *branch])
        return last_kept

    def _stored(self, key: bytes) -> Message:
        change = self._live.get(key)
        return KeyValue.FromString(self._spool.read(change) if change else b"")

    def _holds(self, compare: Message) -> bool:
        target = _TARGETS[compare.target]
        if target == "value" and compare.key not in self._live:
            return False
        has, given = getattr(self._stored(compare.key), target), getattr(compare, target)
        return bool((has == given, has > given, has < given, has != given)[compare.result])

    def _commit(self, operations: list[Message]) -> None:
        revision, number = self._revision + 1, 0
        for operation in operations:
            for stored in self._writes(operation, revision):
                name = name_of(revision, number, deletes=not stored.version)
                self._copy.changes.append(
                    change := self._spool.add(name, stored.SerializeToString())
                )
                self._live[stored.key] = change
                if change.deletes:
                    del self._live[stored.key]
                self._revision, number = revision, number + 1

    def _writes(self, operation: Message, revision: int) -> Iterator[Message]:
        if operation.HasField("put"):
            old = self._stored(operation.put.key)
            yield KeyValue(
                key=operation.put.key,
                value=operation.put.value,
                create_revision=old.create_revision or revision,
                mod_revision=revision,
                version=old.version + 1,
            )
        elif operation.HasField("delete"):
            span = operation.delete
            within = filter(partial(covers, span), self._live) if span.range_end else [span.key]
            yield from (KeyValue(key=key) for key in sorted(within) if key in self._live)


def _switch(alarms: set[int], alarm: Message, *, raising: int) -> None:
    if alarm.action == raising:
        alarms.add(alarm.member)
    elif alarm.action:
        alarms.discard(alarm.member)
