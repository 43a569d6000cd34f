"""Which GPUs' ports carry a message, and whom a failure cuts off, written plainly.

Both stages' twins use these, and docs/screen.md says the same in words.
"""

from collections import Counter, defaultdict
from functools import cache
from itertools import combinations, count
from math import ceil, inf

import networkx as nx

from fabricsearch.fabric.graph import node_tiers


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


def ports_in_order(graph):
    """For each GPU and position, its link as (GPU, leaf, Gbps, which parallel one), or None."""
    links = defaultdict(list)
    for a, b, gbps, copies in zip(*(column.tolist() for column in graph[2:]), strict=True):
        links[a] += [(a, b, gbps, copy) for copy in range(copies)]
    links = [links[gpu] for gpu in range(graph.gpus)]
    leaves, width, usual = [{link[1] for link in own} for own in links], max(map(len, links)), {}
    switches, tier = _switches(graph, False, None), node_tiers(graph)
    of_leaf, (of_plane, _) = _colours(leaves), _part_colours(switches, leaves)
    of_wing, most = defaultdict(int), max(of_leaf.values(), default=0)
    for top in range(2, tier.max()) if max(of_plane.values()) < most else ():
        below = switches.subgraph(switch for switch in switches if tier[switch] <= top)
        colours, parted = _part_colours(below, leaves)
        of_wing = colours if parted and max(colours.values()) <= most else of_wing
    for own in links:
        own.sort(key=lambda link: (link[2], *(of[link[1]] for of in (of_plane, of_wing, of_leaf))))
    for own in links:
        for position in reversed(range(width if len(own) == width else 0)):
            usual[own[position][1]] = position
    for own in links:
        for position in range(width):
            early = position < len(own) and usual.get(own[position][1], 0) > position
            if len(own) < width and (early or position == len(own)):
                own.insert(position, None)
    return links


def shares_by_position(outs, intos, joined):
    """For two GPUs' `ports_in_order`, each pair of links that is used and its share, or nothing."""
    pairs = [pair for pair in zip(outs, intos, strict=True) if any(pair)]
    shares = defaultdict(float)
    for place in range(len(pairs)):
        for pair in pairs[place:] + pairs[:place]:
            if all(pair) and joined(*pair):
                shares[pair] += 1 / len(pairs)
                break
    return shares


def is_crossed(graph, size):
    """Whether two GPUs share an island, and have ports of one position in different islands."""
    island = _island_numbers(graph, None)
    rows = {tuple(link and island[link[1]] for link in own) for own in ports_in_order(graph)}
    return graph.gpus > size and any(
        (set(one) & set(other)) - {None}
        and any(None not in pair and pair[0] != pair[1] for pair in zip(one, other, strict=True))
        for one, other in combinations(rows, 2)
    )


def stock_route_exists(apart, live, size, message, group):
    """Whether `nic_failover: port` lets a message through.

    NCCL gives a GPU that never had a cable another NIC of its host when it starts.
    """
    sender, receiver = message
    senders = {sender} | {gpu for gpu in group if gpu // size == sender // size}
    into = _stand_in(live, size, receiver)
    return any(apart(_stand_in(live, size, out), into) < inf for out in senders)


def servers_lost(graph, size, forwarding, failed, by_position=False):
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
    if by_position and not forwarding:
        whole = [own for own in ports_in_order(graph) if all(own)]
        before, after = (_joined_in_position(graph, whole, down) for down in (None, failed))
        parted.add_edges_from((a // size, b // size) for a, b in before - after)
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


def _part_colours(switches, leaves):
    """For each leaf its connected part's colour, and whether no GPU has two leaves in one part."""
    every, part = set().union(*leaves), {}
    for island in nx.connected_components(switches):
        part |= dict.fromkeys(island & every, min(island & every, default=None))
    parts = [{part[leaf] for leaf in own} for own in leaves]
    colour = _colours(parts)
    return {leaf: colour[part[leaf]] for leaf in every}, [*map(len, parts)] == [*map(len, leaves)]


def _colours(sets):
    """Breadth first, the lowest number that nothing has yet with which a thing shares a set."""
    meetings = nx.Graph(pair for own in sets for pair in combinations(own, 2))
    colour = {}
    for first in sorted(meetings):
        for thing in [first, *(b for _, b in nx.bfs_edges(meetings, first, sort_neighbors=sorted))]:
            taken = {colour.get(other) for other in meetings[thing]}
            colour.setdefault(thing, next(number for number in count() if number not in taken))
    return defaultdict(int, colour)


def _joined_in_position(graph, ports, failed):
    island, gpus = _island_numbers(graph, failed), defaultdict(list)
    for own in ports:
        for position, (gpu, leaf, *_) in enumerate(own):
            gpus[position, island.get(leaf)] += [gpu] * (leaf != failed)
    return {(a, b) for own in gpus.values() for a in own for b in own}


def _island_numbers(graph, failed):
    islands = enumerate(nx.connected_components(_switches(graph, False, failed)))
    return {switch: number for number, island in islands for switch in island}


def _switches(graph, forwarding, failed):
    links = zip(graph.a.tolist(), graph.b.tolist(), strict=True)
    links = [link for link in links if failed not in link]
    fabric = nx.Graph(link for link in links if forwarding or link[0] >= graph.gpus)
    fabric.add_nodes_from({*range(graph.gpus, graph.gpus + graph.switches)} - {failed})
    return fabric


def _islands(graph, forwarding, failed):
    """For each connected set of switches, the GPUs that have a port on it."""
    links = [*zip(graph.a.tolist(), graph.b.tolist(), strict=True)]
    return [
        {a for a, b in links if a < graph.gpus and b in island}
        for island in nx.connected_components(_switches(graph, forwarding, failed))
    ]


class Spraying:
    """The weights of sprayed traffic. A link begins with its tail, its head and its speed.

    `links_from` gives a node's live links, and `every` lists the whole wiring's.
    """

    def __init__(self, links_from, distance_to, every, leaves):
        self._links_from, self._distance_to, self._leaves = links_from, distance_to, leaves
        self._trunks = defaultdict(Counter)
        for tail, head, gbps in every:
            self._trunks[tail][head] += gbps
        self._ahead = cache(self._ahead)

    def weights(self, node, target):
        """Those of the node's links that lead nearer, in their order."""
        links, length = self._nearer(node, target), self._distance_to(target)[node]
        if length <= 1:
            return [link[2] for link in links]
        ahead = {link[1]: self._ahead(link[1], target) for link in links}
        if node not in self._leaves:
            return [gbps * ahead[head] / self._widest(head) for _, head, gbps, *_ in links]
        scale = 1 if length == 2 else max(map(self._widest, ahead)) / max(ahead.values())
        trunk = self._trunks[node]
        return [gbps * min(1, scale * ahead[head] / trunk[head]) for _, head, gbps, *_ in links]

    def _nearer(self, node, target):
        distance = self._distance_to(target)
        return [link for link in self._links_from(node) if distance[link[1]] < distance[node]]

    def _widest(self, node):
        trunks = self._trunks[node]
        return max([trunks[head] for head in trunks if head in self._leaves] or trunks.values())

    def _ahead(self, node, target):
        return sum(
            gbps if head == target else gbps * self._ahead(head, target) / self._widest(head)
            for _, head, gbps, *_ in self._nearer(node, target)
        )
