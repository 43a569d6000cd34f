"""A store and a log from a running etcd alone, for a node whose peers give it neither.

Those of 0.3.0 do not. The log is what etcd's leader would leave after sending its copy: a snapshot
of Raft's at the file's position, and no entry. So the member never runs on less than it confirmed.
"""

import asyncio
import json
import os
import struct
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

import google_crc32c

from fabricsearch.service.node.etcd_files import bolt, etcd_log
from fabricsearch.service.node.etcd_files.etcd_log import (
    NewLog,
    Snapshot,
    field,
    numbers,
    store_file,
)
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy.address import ETCD, Member
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_grpc import snapshot_of

PATIENCE_S = 20.0
PIECE_BYTES = 2 * 2**20


async def copy_whole(
    site: Site, remote: Remote, before: Agreement, folder: Path, member: Member
) -> None:
    """Into a draft's folder, from a write that follows the agreement."""
    via, path = before.via, store_file(folder)
    await remote.note_place(via)
    async with snapshot_of(via.url(ETCD, site.plan.tls), site.tls, PATIENCE_S) as read_more:
        piece = bytearray(await read_more())
        after = await remote.confirm(via)
        if (after.term, after.roster.members) != (before.term, before.roster.members):
            raise Unavailable("the leader or the members changed as the copy began")
        meta = bolt.newest_meta(lambda size, at: bytes(piece[at : at + size]))
        left = meta.pages * meta.page_bytes
        with open(path, "wb", opener=partial(os.open, mode=0o600)) as file:
            while left:
                while len(piece) < min(left, PIECE_BYTES):
                    piece += await read_more()
                left -= await asyncio.to_thread(file.write, piece[:left])
                piece.clear()
    try:
        snapshot = await asyncio.to_thread(_snapshot_for, path, before, site.plan.tls)
    except (ValueError, LookupError, struct.error) as error:
        raise Withheld(f"the store at {via} is damaged: {error}") from error
    await asyncio.to_thread(_write_log, folder, member.id, site.plan.etcd_cluster_id, snapshot)


def _snapshot_for(path: Path, before: Agreement, tls: bool) -> Snapshot:
    with path.open("rb", buffering=0) as file:
        os.fsync(file.fileno())
        read = partial(os.pread, file.fileno())
        tree = bolt.Tree(read, bolt.newest_meta(read))
        all(tree.nodes(bolt.HISTORY))
        position = int.from_bytes(dict(tree.pairs(b"meta"))[b"consistent_index"])
        if position <= before.roster.position:  # Then its term is not known.
            raise Unavailable("the peers' store is full, and can give no copy until it has room")
        cluster = {
            "version": tree.cluster_version(),
            "members": {f"{each.id:x}": _attributes(each, tls) for each in before.roster.members},
            "removed_members": {key.decode(): "" for key, _ in tree.pairs(b"members_removed")},
        }
    state = json.dumps({"Root": _node("/", {"0": cluster, "1": {}})}).encode()
    end = LogEnd(before.term, position)
    return Snapshot(end, _encoded(state, before.roster.members, end))


def _attributes(member: Member, tls: bool) -> dict[str, str]:
    raft = {"peerURLs": [member.peer_url], "isLearner": member.learner}
    other = {"name": member.name, "clientURLs": [member.address.url(ETCD, tls)]}
    return {"raftAttributes": json.dumps(raft), "attributes": json.dumps(other)}


def _node(path: str, content: object) -> dict[str, object]:
    """Of the tree in which etcd keeps its members."""
    if not isinstance(content, Mapping):
        return {"Path": path, "Value": content}
    children = {name: _node(f"{path.rstrip('/')}/{name}", x) for name, x in content.items()}
    return {"Path": path, "Children": children}


def _encoded(state: bytes, members: Sequence[Member], end: LogEnd) -> bytes:
    """The file: a checksum, and Raft's message with the state, the members and the place."""
    listed = b"".join(field(2 if each.learner else 1, each.id) for each in members)
    place = field(1, listed) + field(2, end.position) + field(3, end.term)
    message = field(1, state) + field(2, place)
    return field(1, google_crc32c.value(message)) + field(2, message)


def _write_log(folder: Path, member_id: int, cluster_id: int, snapshot: Snapshot) -> None:
    term, position = snapshot.end
    new = NewLog(folder, member_id, cluster_id, snapshot)
    new.add(
        [(etcd_log.SNAPSHOT, numbers(position, term)), (etcd_log.STATE, numbers(term, 0, position))]
    )
    new.finish()
