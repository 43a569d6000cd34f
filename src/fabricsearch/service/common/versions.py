"""Simulator versions. A campaign is searched only by servers and workers of those it began with."""

from fabricsearch.service.wire.protocol import Simulators

UPGRADE = "upgrade"
"""The `stopped_because` of a campaign that has outlived the servers of its versions."""


def is_older(simulators: Simulators, than: Simulators) -> bool:
    """Whether they come from an earlier release."""
    return simulators != than and all(
        _number(version) <= _number(than[stage]) for stage, version in simulators.items()
    )


def _number(version: str) -> int:
    return int(version.rpartition("-")[2])


class Versions:
    """This server's simulators, and those of the others, which differ during an upgrade."""

    def __init__(self, own: Simulators) -> None:
        self.own = own
        self.live: list[Simulators] = []

    def are_mixed(self) -> bool:
        """Whether a server of another release is running."""
        return any(simulators != self.own for simulators in self.live)

    def can_search(self, simulators: Simulators) -> bool:
        """Whether some live server could breed a campaign that is pinned to them."""
        return simulators == self.own or simulators in self.live

    def problem(self, simulators: Simulators) -> str | None:
        """Why such a campaign has no breeder, if it cannot have one."""
        if self.can_search(simulators):
            return None
        return f"waiting for a server that runs its simulator versions ({_names(simulators)})"

    def refusal(self, campaign: str, simulators: Simulators) -> str:
        """Why such a campaign gets no more results, and what to do."""
        reason = (
            f"campaign {campaign} is scored by {_names(simulators)}, but this service runs"
            f" {_names(self.own)}, so it can get no more results"
        )
        if not is_older(simulators, self.own):
            return f"{reason} until the upgrade is complete"
        return (
            f"{reason}. Those that it has can still be read, exported and archived. To search on"
            " from its front, start a new campaign with --from"
        )


def _names(simulators: Simulators) -> str:
    return " and ".join(simulators.values())
