"""Hand etcd's lead away from a slow disk. A slow follower delays nobody, but a leader all."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable

from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy.address import Member
from fabricsearch.service.node.policy.report import SLOW_SYNC_S, Report
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Unavailable

ROUND_S = 0.5
TRIES, RETRY_S = 5, 0.1
log = logging.getLogger(__name__)


def successor(me: Report, peers: Iterable[Report]) -> Member | None:
    """The voter with the quickest disk, if a majority of much quicker ones would then commit."""
    voters = {voter.peer_url: voter for voter in me.roster.voters}
    quicker = [p for p in peers if p.led and p.peer_url in voters and me.is_much_slower_than(p)]
    if len(quicker) < me.roster.majority:
        return None
    return me.roster.find(min(quicker, key=lambda peer: peer.sync_s).name)


async def change_leader(remote: Remote, agreement: Agreement, peers: Iterable[Report]) -> None:
    """Have another voter lead, which begins with no notion of where any member's log ends.

    `peers` may be as few as the one that answered first, so each further try asks all the voters.
    """
    for _ in range(TRIES):
        try:
            await _end_term(remote, agreement, peers)
            return
        except Unavailable as error:
            failure = error
        await asyncio.sleep(RETRY_S)
        peers = (await remote.reports(each.address for each in agreement.roster.voters)).values()
        if (running := [x for x in peers if not x.stopped]) and not any(x.led for x in running):
            break  # The term is over, and they may need this member to elect a leader.
    log.warning("the lead was not handed over, so the leader may send its copy: %s", failure)


async def _end_term(remote: Remote, agreement: Agreement, peers: Iterable[Report]) -> None:
    status, roster = await remote.status(agreement.via), agreement.roster
    if status.header.raft_term > agreement.term or len(roster.voters) == 1:
        return
    ready = sorted(
        (peer for peer in peers if peer.serving or peer.led),
        key=lambda x: (not x.serving, x.sync_s > SLOW_SYNC_S, x.address != agreement.via),
    )
    heirs = (roster.find(peer.name) for peer in ready)
    heir = next((each for each in heirs if each and each.id != status.leader), None)
    leader = next((each for each in roster.voters if each.id == status.leader), None)
    if not (leader and heir):
        raise Unavailable("no other voter is ready to lead")
    await remote.hand_lead_over(leader.address, heir)


async def yield_while_slow(site: Site, remote: Remote, report: Callable[[], Report]) -> None:
    """Until the process ends."""
    while True:
        await STRAIN.rest(ROUND_S)
        if (me := report()).led and me.sync_s > SLOW_SYNC_S:
            with contextlib.suppress(Unavailable):
                await _yield(site, remote, me)


async def _yield(site: Site, remote: Remote, me: Report) -> None:
    status = await remote.status(site.nearest)
    if status.leader == status.header.member_id:
        peers = await remote.reports(v.address for v in me.roster.voters if v.name != me.name)
        if member := successor(me, peers.values()):
            log.warning("a sync takes %.2f s here, so %s is to lead", me.sync_s, member.name)
            await remote.hand_lead_over(site.nearest, member)
