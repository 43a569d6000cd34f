"""Give a stopped member the entries that its leader no longer has in memory, from a peer's disk.

With no majority, a copy of the store would have no second one to be checked against. A log has
checksums, and the member applies it to its own store, which so stays a witness.
"""

import asyncio

from fabricsearch.service.node.catch_up.log_tail import PATIENCE_S
from fabricsearch.service.node.etcd_files.etcd_log import LogPlace, Stretch
from fabricsearch.service.node.etcd_files.gap import Gap
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.storage.disk import Disk


async def fill_gap(remote: Remote, peer: Address, disk: Disk) -> None:
    """Extend the disk's log from a peer's. Raises Withheld if that peer's log is of no use."""
    own = disk.log
    assert own
    gap = Gap(own)
    place, has_more = LogPlace(gap.settled), True
    while has_more:
        records, place, has_more = await remote.fetch(peer, "entries", place, Stretch, PATIENCE_S)
        if gained := await asyncio.to_thread(gap.filling, records):
            await asyncio.to_thread(disk.extend_log, gained)
    if not disk.log or disk.log.end == own.end:
        raise Withheld("the peer's log has nothing more")
