"""Account for the wirings that workers put off because their failures would take too long."""

from collections.abc import Iterable
from itertools import compress, islice

from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.search.evidence import Unscored
from fabricsearch.search.front import Points, as_points
from fabricsearch.search.match import matched
from fabricsearch.search.task import Task

MOST_WAITING = 500
"""With more, they are screened without waiting for a better front."""
MOST_NAMED = 400
"""Of the unmatched. The record must fit in one commit, however many wirings are slow."""


class Deferrals:
    """Each is screened after all, unless the front matches its best case.

    A front only improves, so what it matches once, the final front matches too. Such wirings are
    summed up by family, except for textbook builds, which keep their own rows.
    """

    def __init__(self) -> None:
        self._families: dict[str, Unscored] = {}
        self._builds: dict[Design, Unscored] = {}
        self._unmatched: dict[Design, Unscored] = {}
        """The oldest first, so that one that is named stays named."""
        self._released: dict[Design, Unscored] = {}
        """Those of them that are being screened."""

    def __contains__(self, design: Design) -> bool:
        """Whether the design has a row to itself."""
        return design in self._builds or design in self._unmatched

    @property
    def waiting(self) -> int:
        """How many are neither matched nor being screened."""
        return len(self._unmatched) - len(self._released)

    def rows(self) -> list[Unscored]:
        """For users and a successor: the oldest unmatched, then textbook builds, then families."""
        families = sorted(self._families.values(), key=lambda row: (-row.wirings, row.family))
        return [*islice(self._unmatched.values(), MOST_NAMED), *self._builds.values(), *families]

    def add(self, row: Unscored) -> None:
        """Take in a wiring that was put off, or a row of a predecessor's."""
        self.settle(row.design)
        if not row.matched:
            self._unmatched[row.design] = row
        elif row.known_as:
            self._builds[row.design] = row
        elif earlier := self._families.get(row.family):
            cheaper = min(earlier, row, key=lambda each: each.cost)
            self._families[row.family] = replace(cheaper, wirings=earlier.wirings + row.wirings)
        else:
            self._families[row.family] = row

    def settle(self, design: Design) -> bool:
        """Forget a design whose screen has ended. False if it had no row."""
        if self._released:
            self._released.pop(design, None)
        return any(rows and rows.pop(design, None) for rows in (self._builds, self._unmatched))

    def review(self, front: Points) -> None:
        """Stop waiting for those whose best case the front matches."""
        rows = self._waiting()
        for row in compress(rows, matched(front, _best_cases(rows))):
            self.add(replace(row, matched=True))

    def release(self) -> list[Task]:
        """Screens with no limit on effort. One that another of them may match waits for that."""
        tasks = []
        rows = sorted(self._waiting(), key=lambda row: row.cost)
        while rows := self._unlike_the_released(rows):
            row, *rows = rows
            self._released[row.design] = row
            tasks.append(
                Task("screen", row.design, "textbook" if row.known_as else "search", row.known_as)
            )
        return tasks

    def _waiting(self) -> list[Unscored]:
        return [row for design, row in self._unmatched.items() if design not in self._released]

    def _unlike_the_released(self, rows: list[Unscored]) -> list[Unscored]:
        released = _best_cases(self._released.values())
        return list(compress(rows, ~matched(released, _best_cases(rows))))


def _best_cases(rows: Iterable[Unscored]) -> Points:
    return as_points((row.cost, row.step_time_s, -row.resilience) for row in rows)
