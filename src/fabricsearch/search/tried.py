"""How much a search has tried of what it owed, which its log cannot tell a successor.

Refused and repeated wirings are not saved. A release that changes the list or the neighbours must
drop the stored records.
"""

import sys
from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec import Meta, Struct

_MOST = 256
"""Of centres and of shares, so that the notes stay small. A successor owes any others again."""
_Score = Annotated[float, Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
_Centre = tuple[_Score, _Score, _Score]
_Share = tuple[Annotated[int, Meta(ge=0)], Annotated[int, Meta(ge=1)]]


class Tried(Struct, frozen=True):
    """The list, and some of the neighbours. All of those proposals have ended.

    A copy's is the word of its worker, so each field is bounded.
    """

    centres: Annotated[list[_Centre], Meta(max_length=_MOST)]
    """The scores of the members whose neighbours are done."""
    neighbours: Annotated[int, Meta(ge=0)]
    """How many of those have been tried since the front came to stand still."""
    paid: Annotated[list[_Share], Meta(max_length=_MOST)]
    """By index and count, the shares of the niches that owe no more while it stands still."""

    @classmethod
    def of(cls, centres: list[_Centre], neighbours: int, paid: Iterable[_Share]) -> "Tried":
        """As much of that as fits."""
        return cls(centres[-_MOST:], neighbours, sorted(set(paid))[:_MOST])

    @classmethod
    def of_all(cls, copies: Sequence["Tried"]) -> "Tried":
        """What they have tried between them."""
        centres = list(dict.fromkeys(centre for each in copies for centre in each.centres))
        paid = (share for each in copies for share in each.paid)
        return cls.of(centres, min(each.neighbours for each in copies), paid)
