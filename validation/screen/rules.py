"""Which GPUs' ports carry a message, and whom a failure cuts off, written plainly.

Both stages' twins use these, and docs/screen.md says the same in words.
"""

from math import ceil, inf

import networkx as nx


def carriers(apart, live, size, message, group):
    """The two GPUs whose ports carry a message between servers of `size` GPUs.

    `apart(a, b)` is the length between two GPUs' nearest live ports, and `live(a)` says whether a
    GPU has one. `group` has the GPUs of the message's all-to-all. It is empty for other traffic.
    """
    sender, receiver = message

    def length(out, into):
        return apart(_stand_in(live, size, out), _stand_in(live, size, into))

    relay = sender - sender % size + receiver % size
    facing = receiver - receiver % size + sender % size
    on_rails = length(relay, receiver) + length(sender, facing) + 2
    across = length(sender, receiver) + length(relay, facing)
    options = [(relay, receiver)] if {relay, facing} <= group and on_rails < across else []
    options.append((sender, receiver))
    options += [(out, receiver) for out in _upwards(size, sender) if out in group]
    options += [(out, into) for into in _upwards(size, receiver) for out in _upwards(size, sender)]
    out, into = next(option for option in options if length(*option) < inf)
    return _stand_in(live, size, out), _stand_in(live, size, into)


def stock_route_exists(apart, live, size, message, group):
    """Whether `nic_failover: port` lets a message through.

    NCCL gives a GPU that never had a cable another NIC of its host when it starts.
    """
    sender, receiver = message
    senders = {sender} | {gpu for gpu in group if gpu // size == sender // size}
    into = _stand_in(live, size, receiver)
    return any(apart(_stand_in(live, size, out), into) < inf for out in senders)


def servers_lost(graph, size, forwarding, failed):
    """How many servers a failed switch takes with it under `nic_failover: port`.

    The most carry on among whose GPUs every route that there was remains.
    """
    servers = graph.gpus // size
    if servers == 1:
        return 0
    before, after = (
        {(a, b) for gpus in _islands(graph, forwarding, down) for a in gpus for b in gpus}
        for down in (None, failed)
    )
    parted = nx.Graph((a // size, b // size) for a, b in before - after)
    return fewest_to_lose(parted)


def fewest_to_lose(parted):
    """The fewest nodes of a graph without which it has no edge."""
    lost = set(nx.nodes_with_selfloops(parted))
    rest = nx.Graph(edge for edge in parted.edges if not lost.intersection(edge))
    return len(lost) + len(rest) - nx.max_weight_clique(nx.complement(rest), None)[1]


def _upwards(size, gpu):
    return [gpu - gpu % size + (gpu + step) % size for step in range(size)]


def _stand_in(live, size, gpu):
    """Go round the server. Each live GPU takes the latest that wait, up to its share."""
    if live(gpu):
        return gpu
    every = _upwards(size, gpu)
    share, waiting = ceil(size / len([*filter(live, every)])) - 1, []
    for one in every:
        if not live(one):
            waiting.append(one)
        elif gpu in waiting[-share:]:
            return one
        else:
            del waiting[-share:]
    raise AssertionError("the shares cover every dead GPU")


def _islands(graph, forwarding, failed):
    """For each connected set of switches, the GPUs that have a port on it."""
    links = zip(graph.a.tolist(), graph.b.tolist(), strict=True)
    links = [link for link in links if failed not in link]
    fabric = nx.Graph(link for link in links if forwarding or link[0] >= graph.gpus)
    fabric.add_nodes_from({*range(graph.gpus, graph.gpus + graph.switches)} - {failed})
    return [
        {a for a, b in links if a < graph.gpus and b in island}
        for island in nx.connected_components(fabric)
    ]
