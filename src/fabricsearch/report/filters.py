"""Keep the members of a front that a buyer could accept."""

import msgspec

from fabricsearch.report.point import Point, points
from fabricsearch.report.records import Front


class Filters(msgspec.Struct, frozen=True):
    """Inclusive bounds. None is no bound."""

    max_cost: float | None = None
    max_step_time_s: float | None = None
    min_resilience: float | None = None
    max_watts: float | None = None

    def admits(self, point: Point) -> bool:
        return (
            (self.max_cost is None or point.cost <= self.max_cost)
            and (self.max_step_time_s is None or point.step_time_s <= self.max_step_time_s)
            and (self.min_resilience is None or point.resilience >= self.min_resilience)
            and (self.max_watts is None or point.watts <= self.max_watts)
        )

    def apply(self, front: Front) -> Front:
        """The front without the members that break a bound, in the same order."""
        kept = {point.key for point in points(front.members) if self.admits(point)}
        members = [member for member in front.members if member.key in kept]
        return msgspec.structs.replace(front, members=members)


UNFILTERED = Filters()
