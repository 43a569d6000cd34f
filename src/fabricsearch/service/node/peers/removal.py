"""Take a node out of the cluster, as the operator has asked: now, or once its successor votes."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Sequence

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Agreement, Remote, as_answered
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.decide import unaware_voters
from fabricsearch.service.node.policy.report import Roster, majority_of
from fabricsearch.store.base import Unavailable

ROUND_S = 0.1
PROMOTION_S = 30.0
log = logging.getLogger(__name__)


async def remove_node(
    remote: Remote, cluster: str, agreement: Agreement, name: str, size: int
) -> None:
    """`size` is the least number of nodes that the operator means to have afterwards.

    A majority of the other voters must hold all that is saved, and be a majority of that number.
    One whose successor votes is about to go, and does not count toward the number.
    """
    via, roster, is_short = agreement.via, agreement.roster, False
    if roster.find(name) in roster.voters:
        left = [voter.address for voter in roster.voters if voter.name != name]
        successions = await Ledger(remote, cluster, via).successions()
        votes = {voter.name for voter in roster.voters} - {name}
        staying = len(votes - {old for old, new in successions if new in votes})
        is_short = majority_of(staying) < majority_of(size)
        frees_a_vote = is_short and await _holds_back_a_vote(remote, roster, name)
        if majority_of(staying + frees_a_vote) < majority_of(size):
            raise InputError(
                f"without {name}, too few nodes would be working: start or remove the nodes that "
                "were added, and wait until `fabricsearch cluster status` shows them serving"
            )
        if not await _majority_confirms(remote, left):
            raise Unavailable(
                f"without {name}, too few nodes would be working: mend the others first"
            )
    await Ledger(remote, cluster, via).retire(name)
    if is_short:
        await _until_grown(remote, agreement)
    while member := (await remote.confirm(via)).roster.find(name):  # It may just have joined.
        await remote.remove(via, member)


async def _holds_back_a_vote(remote: Remote, roster: Roster, name: str) -> bool:
    """Whether a learner has caught up, and would vote if that node were retired."""
    reports = await remote.reports(voter.address for voter in roster.voters)
    learner = next((each for each in roster.members if each.learner), None)
    if learner and unaware_voters(roster, reports.values()) == {name}:
        with contextlib.suppress(Unavailable):
            await remote.status(learner.address)
            return True
    return False


async def _until_grown(remote: Remote, before: Agreement) -> None:
    """Nothing is to be saved by a smaller majority in between."""
    give_up = time.monotonic() + PROMOTION_S
    while len((await remote.confirm(before.via)).roster.voters) <= len(before.roster.voters):
        if time.monotonic() > give_up:
            raise Unavailable("the node that was added has yet to vote: run this again")
        await asyncio.sleep(ROUND_S)


async def _majority_confirms(remote: Remote, voters: Sequence[Address]) -> bool:
    """Whether a quorum of the voters confirm. It waits for no more of them than that."""
    confirmed = 0
    async with as_answered(remote.agreement([at]) for at in voters) as calls:
        for call in calls:
            if (confirmed := confirmed + bool(await call)) >= majority_of(len(voters)):
                return True
        return False


async def succeed(site: Site, remote: Remote, is_serving: Callable[[], bool]) -> None:
    """Once this node votes, remove the one that it was added to replace, if there is one."""
    while True:
        await asyncio.sleep(ROUND_S)
        if is_serving():
            try:
                return await _remove_predecessors(site, remote)
            except Unavailable as error:
                log.info("looking for a node that this one replaces: %s", error)


async def _remove_predecessors(site: Site, remote: Remote) -> None:
    cluster = site.plan.cluster
    for name, successor in await Ledger(remote, cluster, site.nearest).successions():
        if successor == site.name:
            agreement = await remote.confirm(site.nearest)
            if agreement.roster.find(name):
                log.info("this node votes, so %s is removed", name)
                await remove_node(remote, cluster, agreement, name, size=1)
