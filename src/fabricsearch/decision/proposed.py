"""What users call their own wirings, and whether they have checked those lists' counts."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.notes import counts_checked
from fabricsearch.simulate.result import Result

UNCHECKED = "counts not checked"
NAMES_SHOWN = 3

_BEFORE_COUNTS = {f"{stage}-{version}" for stage in ("screen", "fine") for version in range(1, 5)}
"""These simulators' campaigns were asked for no counts, and keep their picks."""


class Given(NamedTuple):
    """What users have said of one wiring. The flags are as in a `Proposal`."""

    name: str | None = None
    counts_checked: bool | None = None
    searched: bool = False


def given_names(proposals: Iterable[Proposal]) -> dict[str, Given]:
    """By key, its latest names. One proposal's counts are enough to show that a wiring is meant."""
    by_key = defaultdict(list)
    for proposal in proposals:
        by_key[proposal.key].append(proposal)
    return {key: _given(own) for key, own in by_key.items()}


def with_its_design(result: Result, others: Iterable[Result]) -> Result:
    """Give a result its key's one design: its order's, or else that of its first saved result.

    Each stage keeps the design of whoever asked for it, and a user's cable list has its own names.
    So the designs of a proposed key may differ, while its files must not.
    """
    own = (each for each in (*others, result) if each.key == result.key)
    first = min(own, key=lambda each: (each.stage != "order", each.position))
    return replace(result, design=first.design)


def _given(proposals: list[Proposal]) -> Given:
    checks = [each.counts_checked for each in proposals if each.counts_checked is not None]
    is_checked = any(checks) if checks else None
    names = [
        each.name + f" [{UNCHECKED}]" * bool(is_checked and each.counts_checked is False)
        for each in proposals
        if each.name
    ]
    return Given(
        ", ".join(names[:NAMES_SHOWN]) or None, is_checked, any(each.searched for each in proposals)
    )


def needs_counts(result: Result) -> bool:
    """Whether it is a user's list that may have lost rows, unless a proposal has checked it."""
    is_a_list = isinstance(result.design, CableList) and not result.known_as
    return is_a_list and not (result.simulator in _BEFORE_COUNTS or counts_checked(result.design))
