"""One campaign's log, written by hand into any store, and a server's readers of it."""

import json
from types import SimpleNamespace

from fabricsearch.fabric.design import CableList
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch, compressed, row_and_line
from fabricsearch.service.log.records import Header
from fabricsearch.service.server.campaigns import creation
from fabricsearch.service.server.reader.prefix import START
from fabricsearch.service.server.reader.readers import Readers
from fabricsearch.service.server.reader.view import Views
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.store.base import Transaction
from tests.service.simulation.pool import Physics
from tests.service.simulation.world import campaign_named

ID, LANES = "7a977fc2b2f6", 3
_HEADER = Header(name="log", team="team", simulators=SIMULATOR, partitions=LANES, submitted_at=0)
CREATION = Transaction(*creation(ID, _HEADER, campaign_named("log", 100)))


def result_of(number, stage="screen", prices=b""):
    return Physics().result(f"{number:032x}", stage, CableList(csv="a,b\n"), prices)


def saving(results, sequence=1, lane=0, attempt=0):
    """The commit of one batch."""
    rows, lines = zip(*(row_and_line(each, attempt) for each in results), strict=True)
    batch = Batch.of(sequence, b"".join(rows), compressed(lines))
    return Transaction(puts=[batch.stored_at(layout.batch(ID, lane, sequence))])


def readers_of(store):
    context = SimpleNamespace(store=store)
    return Readers(context, Views(store))


async def streamed(readers, after=START, stage=None):
    pages = [page async for page in readers.results(None, ID, stage, after)]
    return [json.loads(line) for page in pages for line in page.splitlines()]
