"""That a search has tried what it owed, which its log cannot tell a successor.

Refused and repeated wirings are not saved. A release that changes the list must drop the stored
records.
"""

from msgspec import Struct


class Tried(Struct, frozen=True):
    """The list is done, and all of its proposals have ended. Fields of 0.7.0 are ignored."""
