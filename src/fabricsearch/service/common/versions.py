"""Simulator versions. A campaign is searched only by a release that has those it began with."""

from fabricsearch.service.wire.protocol import Simulators
from fabricsearch.simulate.result import SIMULATOR

UPGRADE = "upgrade"
"""The `stopped_because` of a campaign that has outlived its simulators."""


def is_outdated(pinned: Simulators) -> bool:
    """Whether this release scores differently. A stage that was added since does not count."""
    return any(SIMULATOR[stage] != version for stage, version in pinned.items())


def is_older(simulators: Simulators, than: Simulators) -> bool:
    """Whether they come from an earlier release, going by the stages that both have."""
    shared = simulators.keys() & than
    return any(_number(simulators[stage]) < _number(than[stage]) for stage in shared)


def _number(version: str) -> int:
    return int(version.rpartition("-")[2])


def refusal(campaign: str, pinned: Simulators) -> str:
    """Why an outdated campaign gets no more results, and what to do."""
    own = " and ".join(SIMULATOR[stage] for stage in pinned)
    return (
        f"campaign {campaign} is scored by {' and '.join(pinned.values())}, but this service runs"
        f" {own}, so it can get no more results. Those that it has can still be read, exported and"
        " archived. To search on from its front, start a new campaign with --from"
    )
