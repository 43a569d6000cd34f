"""Find the members whose Raft messages reach this node's member just now.

Followers send each other nothing until an election, and etcd may take minutes to notice that a
stream has gone silent. So a peer is asked, in this member's name, for a pre-vote in the first term.
That changes nothing in Raft, but the refusal comes the way that a vote would, and etcd counts it.
"""

import asyncio
import contextlib
import re
from itertools import compress

from fabricsearch.service.node.etcd_files.etcd_log import field, numbers
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import PROBE_S, Remote
from fabricsearch.service.node.policy.address import ETCD, PEER, Address, Member
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.store.base import Unavailable

LOOK_S = 0.05
QUESTION_BYTES = 1021
"""etcd also counts the peer's own questions. They have this size, so that they prove nothing."""
_PRE_VOTE, _CONTEXT = 17, 12
_RECEIVED = re.compile(r'^etcd_network_peer_received_bytes_total\{From="(\w+)"\} (\S+)$', re.M)


async def members_heard(site: Site, remote: Remote, roster: Roster) -> tuple[Address, ...]:
    """The other voters from which a Raft message arrives within `PROBE_S`."""
    me, end_at = roster.find(site.name), asyncio.get_running_loop().time() + PROBE_S
    others = [each for each in roster.voters if each != me]
    headers = {"X-Etcd-Cluster-ID": f"{site.plan.etcd_cluster_id:x}", "X-Server-Version": "3.4.0"}

    async def received() -> dict[int, int]:
        text = await remote.http("GET", f"{site.nearest.url(ETCD, site.plan.tls)}/metrics")
        return {int(at, 16): int(float(size)) for at, size in _RECEIVED.findall(text)}

    async def is_heard(asker: Member, peer: Member, before: int) -> bool:
        url = f"{peer.address.url(PEER, site.plan.tls)}/raft"
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout_at(end_at):
                await remote.http("POST", url, question(asker.id, peer.id), headers)
                while not ((await received()).get(peer.id, 0) - before) % QUESTION_BYTES:
                    await asyncio.sleep(LOOK_S)
                return True
        return False

    try:
        async with asyncio.timeout_at(end_at):
            counts = await received()
    except (Unavailable, TimeoutError):
        return ()
    asking = (is_heard(me, each, counts.get(each.id, 0)) for each in others) if me else ()
    return tuple(compress((each.address for each in others), await asyncio.gather(*asking)))


def question(asker: int, peer: int) -> bytes:
    """Raft's message, whose first fields are its type, receiver, sender and term."""
    head = numbers(_PRE_VOTE, peer, asker, 1)
    return head + field(_CONTEXT, bytes(QUESTION_BYTES - len(head) - 3))
