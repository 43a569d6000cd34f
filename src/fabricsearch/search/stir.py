"""How fast a search's front is still moving. journal/supply-by-need.md has the measurements."""

from collections import deque

_LEAD = 0.5
"""In tolerances. A find counts if it led the front by so much."""
_FINDS, _WITHIN = 25, 5000


class Stir:
    """It is 1 while the last 25 finds came within 5,000 evaluations, and falls as they age."""

    def __init__(self) -> None:
        self._found_at = deque([0], _FINDS)

    def tell(self, gap: float, spent: int) -> None:
        """Take in a wiring that was so far behind the front, after so many evaluations."""
        if gap < -_LEAD:
            self._found_at.append(spent)

    def at(self, spent: int) -> float:
        """Its value after so many evaluations."""
        return _WITHIN / max(_WITHIN, spent - self._found_at[0])
