"""Mistakes in what a user gave us."""

from typing import NamedTuple

FieldPath = tuple[str | int, ...]


class InputError(Exception):
    """A mistake that the user can mend: exit status 2, or HTTP 422.

    Each problem is one line that says where the mistake is and how to mend it.
    """

    def __init__(self, *problems: str) -> None:
        super().__init__(*problems)
        self.problems = problems

    def __str__(self) -> str:
        return "\n".join(self.problems)


class Problem(NamedTuple):
    """What is wrong with one field of a campaign, such as ("workloads", 0, "parallel", "tp")."""

    path: FieldPath
    text: str
