"""Why a peer is of no help."""

from fabricsearch.store.base import Unavailable


class Withheld(Unavailable):
    """The node does not give that part of its data, or cannot read it."""
