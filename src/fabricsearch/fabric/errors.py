"""Why a design cannot be scored."""

from fabricsearch.campaign.errors import InputError


class Unbuildable(InputError):
    """The design breaks a limit, or the catalogue cannot build it.

    `limit` is a field of the campaign's limits, or one of `genome`, `cable_list`, `size`,
    `switch_ports`, `nic_ports`, `cable_reach`, `protocol` and `connectivity`. A search may also
    give a wiring up as `beaten`, or hand it back for its `effort`. `excess` is the share by which a
    total is over its limit.
    """

    def __init__(self, limit: str, problem: str, excess: float = 0) -> None:
        super().__init__(problem)
        self.limit, self.excess = limit, excess

    def __reduce__(self) -> tuple[type["Unbuildable"], tuple[object, ...]]:
        return type(self), (self.limit, str(self), self.excess)


class Undecided(Unbuildable):
    """A search found neither an order nor a proof that there is none. This is never saved."""


class SolverFault(RuntimeError):
    """A solver failed or gave up, or its order failed the check. That is no verdict."""
