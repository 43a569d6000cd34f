"""Faults of the network."""

from validation.history.rig.cluster import PORTS_A_NODE
from validation.history.rig.network import HUB


async def _for_a_while(striker, undo, lonely=()):
    """`lonely` nodes have no majority from `cut_at` to `mended_at`."""
    urls, cut_at = [url for node in lonely for url in node.urls], striker.record.now()
    await striker.hold()
    mended_at = striker.record.now()
    undo()
    return {"lonely": urls, "cut_at": cut_at, "mended_at": mended_at}


def _hosts(programs):
    return [program.host for program in programs]


def _hosts_but(striker, nodes):
    return _hosts(node for node in striker.cluster.nodes if node not in nodes)


async def cut_node(striker):
    """From the other nodes. Clients and workers still reach it."""
    nodes = await striker.some()
    undo = striker.cluster.network.cut(_hosts(nodes), _hosts_but(striker, nodes))
    return await _for_a_while(striker, undo, nodes)


async def isolate_node(striker):
    nodes = await striker.some()
    others = [*_hosts_but(striker, nodes), HUB, *_hosts(striker.cluster.workers)]
    return await _for_a_while(striker, striker.cluster.network.cut(_hosts(nodes), others), nodes)


async def cut_link(striker):
    a, b = await striker.some(2)
    return await _for_a_while(striker, striker.cluster.network.cut([a.host], [b.host]))


async def deafen_node(striker):
    """Its peers cannot call it, but it can call them."""
    [node] = await striker.some(1)
    pairs = [(host, node.host) for host in _hosts_but(striker, [node])]
    ports = node.port, node.port + PORTS_A_NODE - 1
    return await _for_a_while(striker, striker.cluster.network.block(pairs, ports))


async def cut_all(striker):
    hosts = _hosts(striker.cluster.nodes)
    undo = striker.cluster.network.block([(a, b) for a in hosts for b in hosts if a != b])
    return await _for_a_while(striker, undo, striker.cluster.nodes)


async def cut_worker(striker):
    worker, nodes = striker.dice.choice(striker.cluster.workers), striker.cluster.nodes
    hosts = _hosts(striker.dice.choice([nodes, nodes[:1]]))
    return await _for_a_while(striker, striker.cluster.network.cut([worker.host], hosts))


CUTS = (cut_node, isolate_node, cut_link, deafen_node, cut_all, cut_worker)
