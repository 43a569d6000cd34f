"""Find which of each node's links lead toward each of some leaves, which are the *rows*.

Rows are searched 64 at a time: a set of rows is a string of bits.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.routing.keys import Keys, Numbered, empty_table, mix, number_keys, whole
from fabricsearch.simulate.routing.network import UNREACHABLE, Distances, Indices, Network

SIZE, TOTAL_GBPS, TOP_GBPS, NEXT_TWIN, HEADER = range(5)
"""A set of links starts with its size, its total speed, its fastest link's speed (0 if all are
alike), and how much further on the set is that leads to the next twin (0 if it is the same). The
total is unsigned: the largest switch allowed needs all 32 bits."""
WORD = 64
_FEW = 4
"""A node with at most so many neighbours gets a set for every choice of them."""
_CHOICES = np.array([0xAAAA, 0xCCCC, 0xF0F0, 0xFF00])
"""For each of those neighbours, the choices that have it."""
Rows = NDArray[np.int64]


class Links(NamedTuple):
    """Directed physical links. Those out of node u are first[u] to first[u + 1] - 1."""

    first: Indices
    head: Indices
    gbps: Indices


class Twins(NamedTuple):
    """Rows are numbered as their first leaves come."""

    row: Indices
    """Of each leaf."""
    rank: Indices
    """Of each leaf in its row."""
    place: Indices
    """Of each leaf, if the rows follow each other."""
    first: Indices
    """Each row's first leaf."""
    size: Indices
    """Of each row."""


class Ways(NamedTuple):
    """From one node most rows lie the same way, so they share its sets of links."""

    way: NDArray[np.uint16]
    """Indexed by node and row: which of the node's sets leads to the row's first leaf, or from
    that leaf to its twins."""
    first_way: Indices
    """Of each node, in `starts`."""
    starts: Indices
    """Of each set, in `sets`."""
    sets: Indices


class Reach(NamedTuple):
    """What a search from the rows has found."""

    distance: Distances
    """Indexed by row and node."""
    thirds: Rows
    """Indexed by node, remainder and word: the rows whose distance has that remainder by 3."""


class _Room(NamedTuple):
    """For one node."""

    first_link: Indices
    """To each neighbour that leads anywhere."""
    end_link: Indices
    leads: Rows
    """Indexed by such a neighbour and word: the rows that it is nearer to."""
    key: Keys
    table: Indices
    numbered: Numbered
    examples: Rows
    """One row of each way."""
    end: Indices
    """Of each of its sets."""


def search_from(network: Network, failed: int, leaves: Indices, kept: int) -> Reach:
    """Distances are kept for the first so many nodes. A failed leaf does not even reach itself."""
    thirds = np.zeros((len(network.first) - 1, 3, -(-len(leaves) // WORD)), np.int64)
    reach = Reach(np.full((len(leaves), kept), UNREACHABLE, np.int16), thirds)
    _search(network.first, network.head, failed, leaves, reach)
    return reach


@kernel
def _search(first: Indices, head: Indices, failed: int, leaves: Indices, out: Reach) -> None:
    (distance, thirds), nodes = out, len(first) - 1
    frontier, arriving = np.zeros(nodes, np.int64), np.zeros(nodes, np.int64)
    for start in range(0, len(leaves), WORD):
        seen = np.zeros(nodes, np.int64)
        for row in range(start, min(start + WORD, len(leaves))):
            arriving[leaves[row]] = 1 << (row - start)
        for length in range(UNREACHABLE):
            frontier, arriving, growing = arriving, frontier, False
            for node in range(nodes):
                news, frontier[node] = frontier[node] & ~seen[node], 0
                if news == 0 or node == failed:
                    continue
                seen[node], growing = seen[node] | news, True
                thirds[node, length % 3, start // WORD] |= news
                for edge in range(np.uint32(first[node]), np.uint32(first[node + 1])):
                    arriving[np.uint32(head[edge])] |= news
                while news and node < distance.shape[1]:
                    distance[np.uint32(start + lowest_bit(news)), node] = length
                    news &= news - 1
            if not growing:
                break


def find_ways(links: Links, twins: Twins, thirds: Rows) -> tuple[Ways, bool]:
    """Also whether the links of each set are all of one speed."""
    nodes, _, words = thirds.shape
    rows, most = words * WORD, int(np.diff(links.first).max()) + 1
    (first, end), leads = np.empty((2, most), np.int32), np.empty((most, words), np.int64)
    (number, example, ends), key = np.empty((3, rows), np.int32), np.empty(rows, np.uint64)
    numbers, examples = Numbered(number, example), np.empty(words, np.int64)
    room = _Room(first, end, leads, key, empty_table(rows), numbers, examples, ends)
    way, size = np.empty((nodes, rows), np.uint16), 32 * (len(links.head) + 4 * nodes)
    while True:
        starts, sets = np.empty(size // HEADER, np.int32), np.empty(size, np.int32)
        ways = Ways(way, np.zeros(nodes + 1, np.int32), starts, sets)
        used, even = _find_ways(links, twins, thirds, room, ways)
        if used <= size:
            return ways._replace(starts=starts[: ways.first_way[-1]], sets=sets[:used]), even
        size *= 8


@kernel
def _find_ways(
    links: Links, twins: Twins, thirds: Rows, room: _Room, out: Ways
) -> tuple[int, bool]:
    """Returns the room that the sets need, or more than there is."""
    end, even = whole(0), True
    for node in range(len(thirds)):
        count, base = _list_neighbours(links, twins, thirds, node, room), out.first_way[node] + 0
        if count <= _FEW:
            ways = _number_choices(count, room, out.way[node])
        else:
            ways = _number_rows(count, room, out.way[node])
        for way in range(ways):
            room.end[way] = 0
        _add_links(count, room, out.sets[:0])
        most = end + (HEADER + 1) * (links.first[node + 1] - links.first[node])
        for way in range(ways):
            most += HEADER + room.end[way]
        if most > len(out.sets):
            return most, even
        for way in range(ways):
            out.starts[base + way], size = end, room.end[way] + 0
            room.end[way], end = end + HEADER, end + HEADER + size
        _add_links(count, room, out.sets)
        for way in range(ways):
            even &= _close_set(links, out.sets, out.starts[base + way], room.end[way])
        out.first_way[node + 1] = base + ways
        end = _add_sets_to_twins(links, twins, node, end, out)
    return end, even


@inner_kernel
def _list_neighbours(links: Links, twins: Twins, thirds: Rows, node: int, room: _Room) -> int:
    """A neighbour is at most one link farther or nearer, so remainders by 3 tell which."""
    own, count, link, last = thirds[node], whole(0), links.first[node] + 0, links.first[node + 1]
    while link < last:
        start, head = link, links.head[link]
        while link < last and links.head[np.uint32(link)] == head:
            link += 1
        other, leads, some = thirds[np.uint32(head)], room.leads[np.uint32(count)], 0
        for word in range(len(leads)):
            nearer = own[0, word] & other[2, word] | own[1, word] & other[0, word]
            leads[word] = nearer = nearer | own[2, word] & other[1, word]
            some |= nearer
        if node < len(twins.row):
            word, bit = divmod(twins.row[node], WORD)
            leads[word] |= other[1, word] & 1 << bit
            some |= leads[word]
        room.first_link[count], room.end_link[count] = start, link
        count += some != 0
    return count


@inner_kernel
def _number_choices(count: int, room: _Room, way: NDArray[np.uint16]) -> int:
    """A row's way has a bit for each neighbour that leads to it. The ways then pose as rows."""
    for row in range(len(way)):
        way[row] = 0
    for neighbour in range(count):
        for word in range(len(room.examples)):
            leads, first = room.leads[neighbour, word], np.uint64(word * WORD)
            for bit in range(WORD):
                way[first + np.uint64(bit)] |= np.uint16((leads >> bit & 1) << neighbour)
        room.leads[neighbour, 0] = _CHOICES[neighbour]
    for word in range(len(room.examples)):
        room.examples[word] = 0 if word else (1 << (1 << count)) - 1
    for choice in range(1 << count):
        room.numbered.number[choice] = choice
    return 1 << count


@inner_kernel
def _number_rows(count: int, room: _Room, way: NDArray[np.uint16]) -> int:
    """Rows to which the same neighbours lead get the same way."""
    key, leads, (number, example) = room.key, room.leads, room.numbered
    for row in range(len(key)):
        key[row] = 0
    for neighbour in range(count):
        differs = whole(neighbour == 0)
        for word in range(leads.shape[1] if neighbour else 0):
            differs |= leads[neighbour, word] ^ leads[np.uint32(neighbour - 1), word]
        mark = mix(np.uint64(0), neighbour)
        for word in range(leads.shape[1] if differs else 0):
            rows, first = leads[neighbour, word], np.uint64(word * WORD)
            if rows & rows - 1:
                for bit in range(WORD):
                    key[first + np.uint64(bit)] += mark if rows >> bit & 1 else np.uint64(0)
            elif rows:
                key[first + np.uint64(lowest_bit(rows))] += mark
    for slot in range(len(room.table)):
        room.table[slot] = 0
    ways = number_keys(key, room.table, room.numbered)
    for row in range(len(way)):
        way[row] = number[row]
    for word in range(len(room.examples)):
        room.examples[word] = 0
    for one in range(ways):
        room.examples[np.uint32(example[one] // WORD)] |= 1 << (example[one] & WORD - 1)
    return ways


@inner_kernel
def _add_links(count: int, room: _Room, sets: Indices) -> None:
    """Move the end of each set past its links, and write them if there are `sets`."""
    for neighbour in range(count):
        first, last = room.first_link[neighbour], room.end_link[neighbour]
        for word in range(len(room.examples)):
            rows = room.leads[neighbour, word] & room.examples[word]
            while rows:
                way = np.uint32(room.numbered.number[np.uint32(word * WORD + lowest_bit(rows))])
                for link in range(first, last if len(sets) else first):
                    sets[np.uint32(room.end[way] + link - first)] = link
                room.end[way], rows = room.end[way] + last - first, rows & rows - 1


@inner_kernel
def _close_set(links: Links, sets: Indices, start: int, end: int) -> bool:
    """Write its header, and say whether its links are all of one speed."""
    size, total_gbps, top_gbps = end - start - HEADER, 0, 0
    for place in range(np.uint32(start + HEADER), np.uint32(end)):
        gbps = links.gbps[np.uint32(sets[place])]
        total_gbps, top_gbps = total_gbps + gbps, max(top_gbps, gbps)
    alike = bool(total_gbps == size * top_gbps)
    sets[start + SIZE], sets[start + TOTAL_GBPS] = size, total_gbps
    sets[start + TOP_GBPS], sets[start + NEXT_TWIN] = 0 if alike else top_gbps, 0
    return alike


@inner_kernel
def _add_sets_to_twins(links: Links, twins: Twins, node: int, end: int, out: Ways) -> int:
    """Last links to twins get a way of their own, with a set for each. Returns where those end."""
    link, last, base = links.first[node] + 0, links.first[node + 1], out.first_way[node]
    while link < last and links.head[link] < len(twins.row):
        first, leaf = link, links.head[link]
        while link < last and links.head[link] == leaf:
            link += 1
        row, rank, room = twins.row[leaf], twins.rank[leaf], HEADER + link - first
        if twins.size[row] == 1:
            continue
        if not rank:
            way = out.first_way[node + 1]
            out.starts[way], out.way[node, row], out.first_way[node + 1] = end, way - base, way + 1
            end += twins.size[row] * room
        start = out.starts[base + out.way[node, row]] + rank * room
        for place in range(link - first):
            out.sets[start + HEADER + place] = first + place
        _close_set(links, out.sets, start, start + room)
        out.sets[start + NEXT_TWIN] = room
    return end
