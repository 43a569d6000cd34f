"""Automorphisms of a wiring, each looked for when it first promises to be of use, and verified.

The candidates are rotations of servers within blocks and of GPUs within parts of servers, and
swaps of leaves that have the same GPUs, as two planes do. One counts if some renaming of the
switches then restores every link. If it keeps a load's traffic too, the switches that it exchanges
are alike for that load.

Where ports pair by position, a leaf's colour has its ports' positions too, as `Rails` counts them.
The only swap is then one that shifts the ports of every GPU alike.
"""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    clear,
    copied,
    empty,
    new,
    nones,
    release,
    zeros,
)
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    counting,
    find,
    grouped,
    members_of,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.wiring.network import (
    Network,
    link_keys,
    numbered,
    own_colours,
    refine,
)
from fabricsearch.simulate.screen.wiring.rails import Rails
from fabricsearch.simulate.screen.wiring.servers import Servers

_MOST_GUESSES = 64
MOST_SWAPS, _MOST_FAILED_SWAPS = 64, 2
_UNTRIED, _GUESSED, _DECIDED = range(3)
_EDGE_NS = 4


class Rotation(Struct):
    """Move each server `step` on within its block, and each GPU `turn` on among `width` GPUs."""

    block: int
    step: int
    width: int
    turn: int


class Automorphism(Struct):
    """One that is known, or a candidate."""

    state: int
    colours: Vector[int]
    """Of the nodes, after a rotation."""
    image: Vector[Int32]
    """Where it takes each node, or while it is only guessed each leaf. Empty if it is none."""


class Symmetries(Struct):
    """The symmetries of one merged network."""

    workspace: Workspace
    network: Network
    servers: Servers
    colours: Vector[int]
    """A key for each node's size and widest trunk, and for each leaf's GPUs."""
    refined: Vector[int]
    swaps: Vector[Automorphism]
    rotations: Vector[Rotation]
    candidates: Vector[Automorphism]
    """By rotation."""
    rails: Rails


@helper
def symmetries_of(
    workspace: Workspace,
    network: Network,
    servers: Servers,
    rails: Rails,
    rotations: Vector[Rotation],
) -> Symmetries:
    """Find the swaps. Rotations wait until they are asked for."""
    lasting, scratch = workspace.lasting, workspace.scratch
    found = new(lasting, Symmetries)
    found.workspace, found.network, found.servers = workspace, network, servers
    found.rotations, found.candidates = rotations, zeros(lasting, Automorphism, len(rotations))
    found.rails, unmoved = rails, counting(scratch, len(servers.classes))
    found.colours = _colours_after(found, unmoved, counting(scratch, servers.gpus), 0)
    found.refined = copied(lasting, found.colours)
    refine(scratch, network, found.refined, 0)
    numbering, orbit = new_numbering(scratch, network.leaves), counting(scratch, len(network.size))
    example, swaps = empty(scratch, np.int32, len(orbit)), zeros(lasting, Automorphism, MOST_SWAPS)
    swaps[0].image = _cycling(found)
    count, failed = int(join(orbit, swaps[0].image)), 0
    for leaf in range(network.leaves):
        known, like = numbering.count, number_of(numbering, found.refined[leaf])
        example[like] = leaf if like == known else example[like]
        if orbit[leaf] != orbit[example[like]] and count < MOST_SWAPS:
            image = exchanging(workspace, network, found.refined, example[like], leaf)
            swaps[count].image = copied(lasting, image)
            count, failed = (count + 1, failed) if join(orbit, image) else (count, failed + 1)
            if failed == _MOST_FAILED_SWAPS:
                break
    for shift in range(1, servers.ports * servers.by_position):
        if not count and servers.ports % shift == 0:
            swaps[0].image = _shifting(found, shift)
            count = int(len(swaps[0].image) > 0)
    found.swaps = swaps[:count]
    return found


@helper
def _cycling(symmetries: Symmetries) -> Vector[Int32]:
    """An automorphism that takes every leaf to the next of its colour, or an empty vector.

    It does the work of all swaps at once, and folds traffic even where each would move few leaves.
    """
    workspace, network, refined = symmetries.workspace, symmetries.network, symmetries.refined
    scratch, colour = workspace.scratch, empty(workspace.scratch, np.int32, network.leaves)
    colours = numbered(scratch, refined[: network.leaves], colour)
    if colours == network.leaves:
        return colour[:0]
    alike = grouped(scratch, colour, counting(scratch, network.leaves), colours)
    before, after = copied(scratch, refined), copied(scratch, refined)
    for number in range(colours):
        leaves = members_of(alike, number)
        for place, leaf in enumerate(leaves):
            before[leaf] = after[leaves[(place + 1) % len(leaves)]] = mix(refined[leaf], place)
    refine(scratch, network, before, network.leaves)
    refine(scratch, network, after, network.leaves)
    return copied(workspace.lasting, _automorphism(workspace, network, before, after))


@helper
def _shifting(symmetries: Symmetries, shift: int) -> Vector[Int32]:
    """An automorphism that moves every port so many positions on, or an empty vector."""
    workspace, network = symmetries.workspace, symmetries.network
    scratch, leaves = workspace.scratch, network.leaves
    unmoved = counting(scratch, len(symmetries.servers.classes))
    before = _colours_after(symmetries, unmoved, counting(scratch, symmetries.servers.gpus), shift)
    image = _matched(scratch, before[:leaves], symmetries.colours[:leaves])
    if len(image):
        refine(scratch, network, before, 0)
        image = _automorphism(workspace, network, before, copied(scratch, symmetries.refined))
    return copied(workspace.lasting, image)


@helper
def join_orbits(symmetries: Symmetries, rotations: Vector[Int32], orbit: Vector[Int32]) -> None:
    """Join the nodes that the swaps and some of the rotations exchange."""
    for swap in symmetries.swaps:
        join(orbit, swap.image)
    for turn in turns_among(symmetries, rotations):
        join(orbit, image_under(symmetries, turn))
    for rotation in rotations:
        guess = _guessed(symmetries, rotation) if symmetries.rotations[rotation].step else orbit[:0]
        for node in range(len(guess)):
            if orbit[node] != orbit[guess[node]]:
                join(orbit, image_under(symmetries, rotation))
                break


@helper
def turns_among(symmetries: Symmetries, rotations: Vector[Int32]) -> Vector[Int32]:
    """Those that are automorphisms, and exchange GPUs that the earlier ones do not."""
    scratch, gpus, count = symmetries.workspace.scratch, symmetries.servers.gpus, 0
    turns, orbit = empty(scratch, np.int32, len(rotations)), counting(scratch, gpus)
    for number in rotations:
        rotation = symmetries.rotations[number]
        if rotation.turn and (symmetries.rails.are_joined or rotation.width == gpus):
            image = _turned(scratch, gpus, rotation)
            if join(copied(scratch, orbit), image) and len(image_under(symmetries, number)):
                turns[count], count = number, count + 1
                join(orbit, image)
    return turns[:count]


@helper
def _turned(arena: Arena, gpus: int, rotation: Rotation) -> Vector[Int32]:
    """Where it takes each GPU of a server."""
    image, width = empty(arena, np.int32, gpus), rotation.width
    for gpu in range(gpus):
        image[gpu] = gpu - gpu % width + (gpu + rotation.turn) % width
    return image


@helper
def image_under(symmetries: Symmetries, rotation: int) -> Vector[Int32]:
    """Where a rotation takes each node. Empty if it is not found to be an automorphism."""
    candidate, workspace = symmetries.candidates[rotation], symmetries.workspace
    if len(_guessed(symmetries, rotation)) and candidate.state != _DECIDED:
        network, top = symmetries.network, workspace.scratch.top
        refine(workspace.scratch, network, candidate.colours, 0)
        after = copied(workspace.scratch, symmetries.refined)
        image = _automorphism(workspace, network, candidate.colours, after)
        candidate.state, candidate.image = _DECIDED, copied(workspace.lasting, image)
        release(workspace.scratch, top)
    return candidate.image


@helper
def exchanging(
    workspace: Workspace, network: Network, refined: Vector[int], node: int, other: int
) -> Vector[Int32]:
    """An automorphism that keeps the colours and takes one node to another, or an empty vector."""
    before, after = copied(workspace.scratch, refined), copied(workspace.scratch, refined)
    before[node] = after[other] = mix(refined[node], NONE)
    refine(workspace.scratch, network, before, 0)
    refine(workspace.scratch, network, after, 0)
    return _automorphism(workspace, network, before, after)


@helper
def join(orbit: Vector[Int32], image: Vector[Int32]) -> bool:
    """Put each item that has an image in that image's orbit. Says whether any were apart."""
    joined = False
    for item in range(len(image)):
        one, other = item, image[item]
        while orbit[one] != one or orbit[other] != other:
            one, other = orbit[one], orbit[other]
        if one != other:
            orbit[max(one, other)], joined = min(one, other), True
        orbit[item] = orbit[image[item]] = min(one, other)
    for item in range(len(orbit)):
        orbit[item] = orbit[orbit[item]]
    return joined


@helper
def _guessed(symmetries: Symmetries, number: int) -> Vector[Int32]:
    """Where the leaves' GPUs suggest that a rotation takes each leaf."""
    candidate, rotation = symmetries.candidates[number], symmetries.rotations[number]
    if candidate.state == _UNTRIED:
        scratch, leaves = symmetries.workspace.scratch, symmetries.network.leaves
        candidate.state, top = _GUESSED, scratch.top
        moved = nones(scratch, np.int32, len(symmetries.servers.classes))
        turned = _turned(scratch, symmetries.servers.gpus, rotation)
        moves = (
            _moves_classes(symmetries.servers.class_of, rotation, moved)
            if rotation.step
            else _keeps_places(scratch, symmetries.servers, turned)
        )
        if moves:
            moved = moved if rotation.step else counting(scratch, len(moved))
            candidate.colours = _colours_after(symmetries, moved, turned, 0)
            guess = _matched(scratch, candidate.colours[:leaves], symmetries.colours[:leaves])
            candidate.image = copied(symmetries.workspace.lasting, guess)
        release(scratch, top)
    return candidate.image


@helper
def _keeps_places(scratch: Arena, servers: Servers, turned: Vector[Int32]) -> bool:
    """Whether, in every class, a turn takes the GPUs of each leaf to those of some leaf."""
    keys, shape = empty(scratch, np.int64, 2 * servers.most_places), 0
    for own in servers.classes:
        if own.shape != shape:
            shape, balance = own.shape, 0
            clear(keys)
            for gpu, image in enumerate(turned):
                for place in own.place[gpu * servers.ports :][: servers.ports]:
                    if place != NONE:
                        keys[2 * place] = plus(keys[2 * place], mix(gpu, 0), 1)
                        keys[2 * place + 1] = plus(keys[2 * place + 1], mix(image, 0), 1)
            for index, key in enumerate(keys):
                balance = plus(balance, mix(key, 0), 1 - 2 * (index & 1))
            if balance:
                return False
    return True


@helper
def _moves_classes(class_of: Vector[Int32], rotation: Rotation, moved: Vector[Int32]) -> bool:
    """Whether a rotation takes every class of servers into one class, and some into another."""
    moves, block, step = False, rotation.block, rotation.step
    for start in range(0, len(class_of), block):
        for place in range(block):
            old = class_of[start + place]
            class_there = class_of[start + place + step - block * (place + step >= block)]
            if moved[old] != class_there:
                if moved[old] != NONE:
                    return False
                moved[old], moves = class_there, moves or old != class_there
    return moves


@helper
def _colours_after(
    symmetries: Symmetries, moved: Vector[Int32], turned: Vector[Int32], shift: int
) -> Vector[int]:
    """The colours when each class has been moved, its GPUs turned, and their ports shifted."""
    network, servers = symmetries.network, symmetries.servers
    colours = empty(symmetries.workspace.lasting, np.int64, len(network.size))
    for node in range(len(colours)):
        kind = 2 * network.size[node] + (node < network.switches)
        colours[node] = mix(kind, network.widest_gbps[node])
    tokens = empty(symmetries.workspace.scratch, np.int64, servers.gpus * servers.ports)
    for gpu, offset in enumerate(symmetries.rails.offset):
        for port in range(servers.ports):
            position = (port + offset + shift) % servers.ports * servers.by_position
            tokens[gpu * servers.ports + port] = turned[gpu] << 40 | position << 24
    for number, own in enumerate(servers.classes):
        for port, place in enumerate(own.place):
            if place != NONE:
                token = mix(moved[number], tokens[port] | own.gbps[port])
                colours[own.leaves[place]] = plus(colours[own.leaves[place]], token, 1)
    return colours


@helper
def _matched(scratch: Arena, before: Vector[int], after: Vector[int]) -> Vector[Int32]:
    """Map the k-th node of each colour in `before` to the k-th in `after`. Empty if none does."""
    numbering, image = new_numbering(scratch, len(after)), empty(scratch, np.int32, len(after))
    waiting, behind = nones(scratch, np.int32, len(after)), empty(scratch, np.int32, len(after))
    for node in range(len(after) - 1, -1, -1):
        colour = number_of(numbering, after[node])
        behind[node], waiting[colour] = waiting[colour], node
    for node in range(len(before)):
        colour = find(numbering, before[node])
        if colour == NONE or waiting[colour] == NONE:
            return image[:0]
        image[node], waiting[colour] = waiting[colour], behind[waiting[colour]]
    return image


@helper
def _automorphism(
    workspace: Workspace, network: Network, before: Vector[int], after: Vector[int]
) -> Vector[Int32]:
    """A renaming that keeps every link and takes refined colours `before` to `after`, or nothing.

    Match nodes by rank within their colours and check the links. If they differ, commit to the
    match of one node that is in doubt, refine the colours, and try again.
    """
    scratch, nodes = workspace.scratch, len(before)
    names, colour = own_colours(scratch, nodes), empty(scratch, np.int32, nodes)
    image = _matched(scratch, before, after)
    links = link_keys(scratch, network, names, 0 if len(image) else nodes)
    for guess in range(_MOST_GUESSES if len(image) else 0):
        workspace.work_ns += _EDGE_NS * len(network.head)
        for node in range(nodes):
            names[node] = image[node] + 1
        renamed, colours = link_keys(scratch, network, names, 0), 0
        wrong, doubtful = False, NONE
        numbered(scratch, before, colour)
        for node in range(nodes):
            if renamed[node] != links[image[node]]:
                wrong, doubtful = True, node if colour[node] < colours else doubtful
            colours = max(colours, colour[node] + 1)
        if not wrong:
            return image
        if doubtful == NONE:
            break
        before[doubtful] = after[image[doubtful]] = mix(before[doubtful], guess)
        refine(scratch, network, before, 0)
        refine(scratch, network, after, 0)
        image = _matched(scratch, before, after)
        if not len(image):
            break
    return image[:0]
