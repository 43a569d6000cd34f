"""The state of a campaign from which its futures are made, and the digests that name them."""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

from fabricsearch.decision.capping import Caps
from fabricsearch.decision.filters import Filters
from fabricsearch.decision.own import as_weighed
from fabricsearch.decision.records import Proposal, Status
from fabricsearch.simulate.result import Result


class Basis(NamedTuple):
    """What a campaign has searched, and what its users have proposed."""

    searched: str
    wirings: int
    """A what-if adds to these, and then scores what it adds in its own futures."""
    proposals: list[tuple[str, bool]]

    def of_future(self, digest: str) -> str:
        """Name the future whose input has that digest."""
        return f"{self.searched} {digest}"

    def of_copy(self, caps: Caps) -> str:
        """Name the capped copy that has these limits, and every wiring."""
        return f"{self.searched}+{self.wirings} {[*map(float, caps)]}"

    def of_copies(self, filters: Filters, caps: Caps) -> list[str]:
        """Name the copy for those filters' caps, first as now and then as release 0.8.0 did."""
        state = float(filters.max_order or 0), self.wirings, self.proposals
        old = [] if caps.max_watts else [hashlib.sha256(repr(state).encode()).hexdigest()]
        return [self.of_copy(caps), *old]

    def is_of(self, name: str) -> bool:
        """Tell whether a future or a copy of that name was made from this state."""
        return name.partition(" ")[0] in (self.searched, f"{self.searched}+{self.wirings}")


def basis_of(status: Status, proposals: Iterable[Proposal], marked: Iterable[Result]) -> Basis:
    """`marked` are the marked results of every scored stage."""
    weighed = as_weighed(proposals)
    own = {result.key for result in marked if result.is_own} | {key for key, _ in weighed}
    state = status.id, status.state, status.budget, status.spent, sorted(weighed), sorted(own)
    return Basis(hashlib.sha256(repr(state).encode()).hexdigest(), status.wirings, sorted(weighed))
