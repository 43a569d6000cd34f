"""Hand etcd's lead away from a slow disk or link, since every commit waits for the leader."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable

from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy.address import Member
from fabricsearch.service.node.policy.report import SLOW_S, Report, is_much_longer
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Unavailable

ROUND_S = 0.5
TRIES, RETRY_S = 5, 0.1
BACKOFF_S, REMEMBERED_S = 10.0, 3600.0
log = logging.getLogger(__name__)


def successor(me: Report, peers: Iterable[Report]) -> Member | None:
    """Choose the quickest voter that would commit much sooner, and leave no voter without a leader.

    It must be heard by the other quick voters, and by every voter that hears this leader.
    """
    voters = _led_voters(me, peers)
    quicker = _quicker_majority(me, voters)
    followers = [peer for peer in voters if peer in quicker or me.address in peer.links]
    for heir in sorted(quicker, key=lambda peer: peer.worst_commit_s):
        if all(heir.address in peer.links for peer in followers if peer is not heir):
            return me.roster.find(heir.name)
    return None


def _led_voters(me: Report, peers: Iterable[Report]) -> list[Report]:
    voters = {voter.peer_url for voter in me.roster.voters}
    return [peer for peer in peers if peer.led and peer.peer_url in voters]


def _quicker_majority(me: Report, voters: Iterable[Report]) -> list[Report]:
    """Find the voters that are much quicker than this leader, if they are a majority.

    The leader at its best is held against each peer at its worst, so noise moves nothing. Disk and
    links count as one sum, so two nodes cannot each be the slower.
    """
    quicker = [peer for peer in voters if is_much_longer(me.best_commit_s, peer.worst_commit_s)]
    return quicker if len(quicker) >= me.roster.majority else []


def may_yield(yielded_ago_s: Iterable[float]) -> bool:
    """Each recent handover doubles the wait for the next, as leading may be what slows a node."""
    recent = [ago_s for ago_s in yielded_ago_s if ago_s < REMEMBERED_S]
    return not recent or min(recent) >= BACKOFF_S * 2 ** (len(recent) - 1)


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
        key=lambda x: (not x.serving, x.best_commit_s > SLOW_S, x.address != agreement.via),
    )
    heirs = (roster.find(peer.name) for peer in ready)
    heir = next((each for each in heirs if each and each.id != status.leader), None)
    leader = next((each for each in roster.voters if each.id == status.leader), None)
    if not (leader and heir):
        raise Unavailable("no other voter is ready to lead")
    await remote.hand_lead_over(leader.address, heir)


async def yield_while_slow(site: Site, remote: Remote, report: Callable[[], Report]) -> None:
    """Until the process ends."""
    yielded_at: dict[int, float] = {}
    while True:
        await STRAIN.rest(ROUND_S)
        if (me := report()).led and me.best_commit_s > SLOW_S:
            with contextlib.suppress(Unavailable):
                await _yield(site, remote, me, yielded_at)


async def _yield(site: Site, remote: Remote, me: Report, yielded_at: dict[int, float]) -> None:
    """`yielded_at` goes by the term, so a handover that fails is tried again at once."""
    status = await remote.status(site.nearest)
    term, now = status.header.raft_term, time.monotonic()
    ago_s = [now - at for earlier, at in yielded_at.items() if earlier != term]
    if status.leader != status.header.member_id or not may_yield(ago_s):
        return
    others = [voter.address for voter in me.roster.voters if voter.name != me.name]
    if not _quicker_majority(me, _led_voters(me, (await remote.reports(others)).values())):
        return  # Trying Raft's links would only add to the load of nodes that are all slow.
    if member := successor(me, (await remote.reports(others, with_links=True)).values()):
        words = "a sync takes %.2f s here and reaching a majority %.2f s, so %s is to lead"
        log.warning(words, me.sync_s, min(me.reach_s), member.name)
        yielded_at[term] = now
        await remote.hand_lead_over(site.nearest, member)
