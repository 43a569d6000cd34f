"""The wirings that a search has put off, as they pass from one breeder to the next."""

from itertools import islice

import msgspec
import zstandard

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.shape import check_genome
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.simulate.result import BestCase

_RESTORED_A_STEP = 512
_LINES = msgspec.json.Decoder(tuple[Genome, BestCase | None])


class PutOffs:
    """Writes a JSON line for each change, and restores earlier breeders' lines to the search.

    A line has a genome and its best case, or null once a return has ruled it out. The last one
    counts. A saved result needs no line, since the log shows it.
    """

    def __init__(self, batches: list[bytes]) -> None:
        self._known: dict[Design, BestCase | None] = {}
        for batch in batches:
            self._known.update(_LINES.decode_lines(zstandard.decompress(batch)))
        self._unrestored = {design: best for design, best in self._known.items() if best}
        self._lines: list[bytes] = []

    @property
    def is_restored(self) -> bool:
        """Whether the search knows of them all, so that its count of them is right."""
        return not self._unrestored

    def record(self, design: Design, best_case: BestCase | None) -> None:
        """The search has been told that its task was put off, or ended with no result."""
        if self._known.get(design) != best_case:
            self._known[design] = best_case
            self._lines.append(msgspec.json.encode((design, best_case)))
        self._unrestored.pop(design, None)

    def adopt(self, genome: Genome, best_case: BestCase) -> None:
        """It was put off under a lease that has lapsed, or that was an earlier breeder's.

        So the genome is the worker's word, and a meaningless one would fail every later breeder.
        """
        try:
            check_genome(genome, gpus=1)
        except Unbuildable:
            return
        if genome not in self._known:
            self.record(genome, best_case)
            self._unrestored[genome] = best_case

    def restore(self, explorer: Explorer | OfferSearch) -> None:
        """Give the search the next few, once it has been told the log."""
        for design in list(islice(self._unrestored, _RESTORED_A_STEP)):
            explorer.inherit(design, self._unrestored.pop(design))

    def take_lines(self) -> list[bytes]:
        """Those written since the last call."""
        lines, self._lines = self._lines, []
        return lines
