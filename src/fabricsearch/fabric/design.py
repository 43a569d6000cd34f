"""A design: anything from which a wiring can be built."""

from msgspec import Struct

from fabricsearch.fabric.genome import Genome


class CableList(Struct, frozen=True, tag_field="kind", tag="cables", omit_defaults=True):
    """A user's own wiring, as the text of its CSV file.

    A service stores a large list once and leaves `csv` out of results; `sha256` then names it.
    """

    csv: str = ""
    sha256: str = ""


Design = Genome | CableList
