"""Healthy loads as plain arrays, which can be sent to other machines."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import dtype_of
from fabricsearch.simulate.routing.keys import numbered
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.failures.crossing import Listing, Row, Run
from fabricsearch.simulate.screen.loads.demands import Demand
from fabricsearch.simulate.screen.loads.profiles import Profiles
from fabricsearch.simulate.screen.loads.share import Share
from fabricsearch.simulate.workload.costs import Floats


class Needs(NamedTuple):
    """What some traffic needs of the routing. See `LoadPlan`."""

    longest: int
    relayed: int
    indirect: int


class PortableShare(NamedTuple):
    """The fields of a `Share` and of its `Profiles`."""

    slots: Indices
    stages: Indices
    loads: Floats
    of_member: Indices
    tokens: Int64s
    profiles: NDArray[np.int64]
    needs: Needs

    def share(self) -> Share:
        """The share as a struct that kernels take."""
        profiles = Profiles(
            of_member=self.of_member, tokens=self.tokens, loads=self.profiles.ravel()
        )
        links = {"slots": self.slots, "stages": self.stages, "loads": self.loads}
        return Share(profiles=profiles, **links, **self.needs._asdict())


class ShareSum:
    """Shares of one load added up. The last bits depend on their order."""

    def __init__(self, slots: int, first: PortableShare) -> None:
        self._stages, self._loads = np.zeros(slots, np.int32), np.zeros((slots, 4))
        self._tokens = np.zeros(len(first.of_member), np.int64)
        self._profiles = np.zeros((len(self._tokens), first.profiles.shape[1]), np.int64)
        self._needs = first.needs
        self.add(first)

    def add(self, share: PortableShare) -> None:
        """Add a share to the sum."""
        self._stages[share.slots] |= share.stages
        self._loads[share.slots] += share.loads
        self._tokens += share.tokens[share.of_member]
        self._profiles += share.profiles[share.of_member]
        self._needs = Needs(*map(max, self._needs, share.needs))

    def whole(self) -> PortableShare:
        """The sum of the shares that were added."""
        slots, (of_member, example) = (
            np.flatnonzero(self._stages).astype(np.int32),
            numbered(self._tokens),
        )
        links = slots, self._stages[slots], self._loads[slots]
        return PortableShare(
            *links, of_member, self._tokens[example], self._profiles[example], self._needs
        )


class PortableListing(NamedTuple):
    """The fields of a `Listing`, as words."""

    end: int
    runs: Int64s
    rows: Int64s
    kinds: Int64s

    @classmethod
    def of(cls, listing: Listing) -> "PortableListing":
        """Copy a listing into arrays that can be sent to another process."""
        vectors = listing.runs, listing.rows, listing.kinds
        return cls(listing.end, *(np.array(each).view(np.int64) for each in vectors))

    @property
    def size_bytes(self) -> int:
        """The size of its rows and kinds."""
        return self.rows.nbytes + self.kinds.nbytes

    def listing(self) -> Listing:
        """The listing as a struct that kernels take."""
        runs, rows = self.runs.view(dtype_of(Run)), self.rows.view(dtype_of(Row))
        return Listing(end=self.end, runs=runs, rows=rows, kinds=self.kinds.view(dtype_of(Demand)))


class Healthy(NamedTuple):
    """What another machine is given of a load that is too dear to route again."""

    share: PortableShare
    listings: list[PortableListing]


def portable(share: Share) -> PortableShare:
    """Copy a share into arrays that can be sent to another process."""
    profiles = share.profiles
    vectors = share.slots, share.stages, share.loads, profiles.of_member, profiles.tokens
    slots, stages, loads, of_member, tokens = map(np.array, vectors)
    needs = Needs(share.longest, share.relayed, share.indirect)
    table = np.array(profiles.loads).reshape(len(tokens), -1)
    return PortableShare(slots, stages, loads, of_member, tokens, table, needs)
