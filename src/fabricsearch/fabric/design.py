"""A design: anything from which a wiring can be built."""

from typing import TypeGuard

from msgspec import Struct

from fabricsearch.fabric.genome import Genome


class CableList(Struct, frozen=True, tag_field="kind", tag="cables", omit_defaults=True):
    """A user's own wiring, as the text of its CSV file.

    A service stores a large list once and leaves `csv` out of results; `sha256` then names it.

    A `literal` list is read as releases up to 0.3.0 read it: one link a row, and every name but a
    GPU's a switch, with no check for mistakes. That is for lists that they scored, and for
    lists that a program wrote; a design from a user is never literal.
    """

    csv: str = ""
    sha256: str = ""
    literal: bool = False
    offer: str = ""


Design = Genome | CableList


def is_list_reference(design: Design | None) -> TypeGuard[CableList]:
    """Whether the design is a cable list whose text is stored apart, under its `sha256`."""
    return isinstance(design, CableList) and not design.csv
