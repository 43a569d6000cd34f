"""Faults that nobody mends for over a minute. Every campaign must go on meanwhile."""

import asyncio
import contextlib

import psutil

LASTS_S = 75
"""Longer than a node waits for its member to catch up."""
PEER_PORT = 2


async def _outlast(striker, *undoings):
    began = striker.record.now()
    await asyncio.sleep(LASTS_S)
    lasted = [began, striker.record.now()]
    for undo in undoings:
        undo()
    return {"lasted": lasted}


def _stop(processes):
    """Returns what undoes it."""

    def send(signal):
        for process in processes:
            with contextlib.suppress(psutil.Error):
                signal(process)

    send(psutil.Process.suspend)
    return lambda: send(psutil.Process.resume)


async def hang_members(striker):
    members = [process for node in await striker.some() for process in node.etcd()]
    return await _outlast(striker, _stop(members))


async def hang_servers(striker):
    servers = [process for node in await striker.some() for process in node.servers()]
    return await _outlast(striker, _stop(servers))


async def hang_forks(striker):
    """Every template, with its breeders, evaluators and readers of uploads."""
    programs = striker.cluster.nodes + striker.cluster.workers
    forks = [process for each in programs for process in each.children("system.template")]
    return await _outlast(striker, _stop(forks))


async def lose_leader_s_link(striker):
    cluster = striker.cluster
    leader = await asyncio.to_thread(cluster.leader) or cluster.nodes[0]
    other = striker.dice.choice([node for node in cluster.nodes if node is not leader])
    return await _outlast(striker, cluster.network.cut([leader.host], [other.host]))


async def keep_only_the_leader(striker):
    """A minority reaches the leader and no other node. Of five nodes, that is no majority."""
    cluster = striker.cluster
    leader = await asyncio.to_thread(cluster.leader) or cluster.nodes[0]
    hosts = [node.host for node in cluster.nodes if node is not leader]
    striker.dice.shuffle(hosts)
    cuts = [cluster.network.cut([hosts[n]], hosts[n + 1 :]) for n in range(len(hosts) // 2)]
    return await _outlast(striker, *cuts) | {"on": hosts[: len(cuts)]}


async def lose_raft(striker):
    """One node's member reaches no other. Its supervisor and its servers do."""
    network, [node] = striker.cluster.network, await striker.some(1)
    others = [each for each in striker.cluster.nodes if each is not node]
    ways = [(node, other) for other in others] + [(other, node) for other in others]
    blocks = [network.block([(a.host, b.host)], [b.port + PEER_PORT] * 2) for a, b in ways]
    return await _outlast(striker, *blocks)


async def part_workers(striker):
    """Each worker is cut from another node."""
    cluster = striker.cluster
    pairs = zip(cluster.workers, await striker.some(len(cluster.workers)), strict=False)
    return await _outlast(striker, *(cluster.network.cut([w.host], [n.host]) for w, n in pairs))


HANGS = (hang_members, hang_servers, hang_forks)
CUTS = (lose_leader_s_link, keep_only_the_leader, lose_raft, part_workers)
