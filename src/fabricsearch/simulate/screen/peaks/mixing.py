"""The share of several loads at once is the sum of theirs, each scaled by its messages' size."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.moments import moments
from fabricsearch.kernels.structs import Struct, Vector
from fabricsearch.kernels.tables import bits_of, mix, plus
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.convoy import Spreader, add_to_slot
from fabricsearch.simulate.screen.loads.profiles import Sum, unloaded_profiles
from fabricsearch.simulate.screen.loads.share import Share, take_links
from fabricsearch.simulate.screen.peaks.loaded import Loaded, server_loads, server_tokens
from fabricsearch.simulate.screen.wiring.servers import Servers

_ROW_NS = 5


class Part(Struct):
    """A load whose messages have size 1, and the size that they are to have."""

    loaded: Loaded
    size: float


@helper
def mixed_share(arena: Arena, spreader: Spreader, servers: Servers, parts: Vector[Part]) -> Share:
    """The parts must have the spreader's folding. The share has a member for each server."""
    scratch, share, slots = spreader.workspace.scratch, new(arena, Share), spreader.folding.slots
    tokens, width = zeros(scratch, np.int64, len(servers.class_of)), servers.width
    for index, part in enumerate(parts):
        own, size, salt = part.loaded.share, part.size, mix(bits_of(part.size), index) | 1
        scale = moments(size, size, size * size, size * size)
        for row, slot in enumerate(own.slots):
            load = own.loads[row] * scale * (1 / slots[slot].per_link)
            add_to_slot(spreader.sums, slot, load, own.stages[row])
        for server, token in enumerate(server_tokens(scratch, part.loaded)):
            tokens[server] = plus(tokens[server], token, salt)
        share.longest, share.relayed = max(share.longest, own.longest), share.relayed | own.relayed
        share.indirect |= own.indirect
        spreader.workspace.work_ns += _ROW_NS * (len(own.slots) + len(tokens))
    take_links(arena, spreader, share)
    share.profiles, loads = (
        unloaded_profiles(arena, scratch, tokens, width),
        empty(scratch, np.int64, width),
    )
    for server, number in enumerate(share.profiles.example_of):
        for part in parts[: len(parts) * (number != NONE)]:
            server_loads(part.loaded, empty(scratch, Sum, 0), server, loads)
            for column in range(width):
                share.profiles.loads[number * width + column] += int(
                    loads[column] * part.size + 0.5
                )
    return share
