"""The site: its halls, the cable routes between them, and what a rack can hold."""

import re
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import Annotated

from pydantic import Field

from fabricsearch.campaign.checks import check_names
from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.fields import Count, Metres, Section
from fabricsearch.campaign.hardware import Cluster

MAX_HALLS = 16
SITE_M = 2000
"""Halls that routes of at most this length join are one site. Data-centre optics reach so far."""
_PLAIN_NAME = re.compile(r"\w([\w .-]*\w)?")

HallName = Annotated[str, Field(min_length=1, max_length=32, coerce_numbers_to_str=True)]


class Hall(Section):
    """A room of rows of racks. Servers fill the halls in the order in which they are listed."""

    name: HallName
    """Its racks' names begin with it."""
    racks: Annotated[int, Field(ge=0, le=1_000_000)]
    """Its server racks. 0 makes it a room for switches alone."""
    network_racks: Annotated[int, Field(ge=0, le=4096)] | None = None
    """Shared evenly between the ends of its rows. Default: up to 32 at each end."""


class Route(Section):
    """A duct or tray between two halls."""

    between: tuple[HallName, HallName]
    metres: Metres
    """From the first rack of one hall to the first rack of the other."""
    max_links: Count | None = None
    """The most links that it holds. Default: any number."""


class Rack(Section):
    """What one rack has for switches and their optics."""

    kw: Annotated[float, Field(ge=0.001, le=1000)] | None = None
    """Power. Default: 20 in a network rack, and a network rack's in a server rack."""
    u: Annotated[int, Field(ge=0, le=1000)] | None = None
    """Rack units. Default: the cluster's network_rack_u or switch_space_u."""


class Site(Section):
    """Where the cluster is built. A wiring that does not fit is never scored."""

    halls: Annotated[tuple[Hall, ...], Field(max_length=MAX_HALLS)] = ()
    """Default: one hall that holds every server."""
    routes: Annotated[tuple[Route, ...], Field(max_length=MAX_HALLS * (MAX_HALLS - 1) // 2)] = ()
    """A link between two halls takes the shortest way along these."""
    network_rack: Rack = Rack()
    server_rack: Rack = Rack()
    leaves_stay_in_hall: bool = True
    """True refuses a wiring in which a GPU's link leaves its hall."""
    planes_in_separate_racks: bool = True
    """True gives each rack the switches of one plane, so that no rack has two of a GPU's leaves."""

    def starts(self, cluster: Cluster) -> tuple[int, ...]:
        """The first GPU of each hall that is at another site than the servers before it."""
        site_of = {hall.name: {hall.name} for hall in self.halls}
        for route in self.routes:
            if route.metres <= SITE_M:
                joined = set().union(*(site_of.get(name, ()) for name in route.between))
                site_of |= dict.fromkeys(joined, joined)
        halls = [hall for hall in self.halls if hall.racks]
        rack_gpus = cluster.gpus_per_server * cluster.servers_per_rack
        ends = accumulate(hall.racks * rack_gpus for hall in halls)
        return tuple(
            end
            for (hall, later), end in zip(pairwise(halls), ends, strict=False)
            if later.name not in site_of[hall.name] and end < cluster.gpus
        )


def check_site(site: Site, cluster: Cluster) -> Iterator[Problem]:
    """Halls have plain names of their own and room for every server, and routes join them all."""
    names = [hall.name for hall in site.halls]
    yield from check_names(("site", "halls"), names)
    needed = -(-cluster.gpus // (cluster.gpus_per_server * cluster.servers_per_rack))
    if site.halls and (racks := sum(hall.racks for hall in site.halls)) < needed:
        text = (
            f"they have {racks:,} racks in all, and {cluster.gpus:,} GPUs take {needed:,} at "
            f"cluster.servers_per_rack ({cluster.servers_per_rack}); add racks or a hall"
        )
        yield Problem(("site", "halls"), text)
    for index, hall in enumerate(site.halls):
        if not _PLAIN_NAME.fullmatch(hall.name):
            text = "use only letters and digits, with any spaces, points or hyphens between them"
            yield Problem(("site", "halls", index, "name"), text)
        if not hall.racks and hall.network_racks is None:
            text = "is needed in a hall with no server racks; add it"
            yield Problem(("site", "halls", index, "network_racks"), text)
    pairs = [set(route.between) for route in site.routes]
    for index, pair in enumerate(pairs):
        path = "site", "routes", index, "between"
        if unknown := sorted(pair.difference(names)):
            yield Problem(path, f"no hall is named {unknown[0]!r}")
        elif len(pair) == 1:
            yield Problem(path, "must name two different halls")
        elif pair in pairs[:index]:
            yield Problem(path, "these halls have a route already; give one, with all its links")
    joined = set(names[:1])
    for _ in names:
        joined = joined.union(*(pair for pair in pairs if pair & joined))
    if apart := [name for name in names if name not in joined]:
        yield Problem(("site", "routes"), f"none leads from {names[0]!r} to {apart[0]!r}; add one")
