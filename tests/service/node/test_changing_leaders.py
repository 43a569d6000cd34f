"""A node that was far behind has another lead, or the old leader would send it the whole store."""

import contextlib
from types import SimpleNamespace

from fabricsearch.service.node.peers.leadership import change_leader
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.report import Report, Roster
from fabricsearch.store.base import Unavailable
from tests.service.node.test_fetching import leader_first


async def test_the_lead_changes_though_only_the_leader_has_answered_or_a_call_is_lost(
    cluster, caplog
):
    nodes = await cluster()
    leader, _, away = await leader_first(nodes)
    nodes.kill(away)

    class Lossy(Remote):
        to_lose = 0

        async def hand_lead_over(self, via, member):
            if self.to_lose:
                self.to_lose -= 1
                raise Unavailable("the call was lost")
            await super().hand_lead_over(via, member)

    async with contextlib.aclosing(Lossy(nodes.plan, nodes.folder)) as remote:
        for has_heard, remote.to_lose in ([leader], 0), (nodes.processes, 1):
            before = await nodes.agreement()
            peers = [await nodes.reaches(name, lambda each: each.serving) for name in has_heard]
            await change_leader(remote, before, peers)
            assert (await nodes.agreement()).term > before.term
        nodes.kill()
        await change_leader(remote, before, peers)
    assert caplog.text.count("the lead was not handed over") == 1


async def test_no_more_tries_hold_up_a_member_that_the_others_need_for_a_leader():
    at = [Address("127.0.0.1", 10 * number) for number in (1, 2, 3)]
    roster = Roster(9, tuple(Member.of(f"n{x.port // 10}", "life", x, tls=False) for x in at))
    asked = []

    class Leaderless:
        async def status(self, via):
            asked.append(via)
            raise Unavailable("the leader hangs")

        async def reports(self, _):
            return {at[1]: Report(cluster="c", name="n2", roster=roster, address=at[1], held=False)}

    await change_leader(Leaderless(), SimpleNamespace(via=at[0], roster=roster), [])
    assert asked == at[:1]
