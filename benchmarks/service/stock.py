"""Fill the store with finished campaigns: one is saved and repacked, and its records copied."""

import asyncio
import itertools
import secrets
import time
from random import Random

from msgspec.structs import replace

from benchmarks.service.cluster import EXAMPLES, spread
from benchmarks.service.synthetic import genomes, result_for
from fabricsearch.campaign.load import load_campaign
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch, row_and_line
from fabricsearch.service.log.records import Control, Header, decode, encode
from fabricsearch.service.log.repack import CHUNK_ROWS
from fabricsearch.service.log.writes import until_answered
from fabricsearch.service.server.campaigns import creation
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.store.base import Span, Transaction, prefix
from fabricsearch.store.etcd import EtcdStore

_COMMIT_BYTES = 400_000


async def save_as_cancelled(store, campaign, results, partitions, team="admin"):
    """Write a log that no search made. Returns the campaign's id. A server then repacks it."""
    name, lanes = secrets.token_hex(6), layout.lanes_for(partitions)
    header = Header(
        name=campaign.name,
        team=team,
        simulators=SIMULATOR,
        partitions=lanes,
        submitted_at=time.time(),
    )
    dealt = [[] for _ in range(lanes)]
    for result in results:
        dealt[layout.lane_of(result.key, lanes)].append(row_and_line(result, 0))
    for lane, pairs in enumerate(dealt):
        for sequence, start in enumerate(range(0, len(pairs), CHUNK_ROWS), 1):
            rows, lines = zip(*pairs[start : start + CHUNK_ROWS], strict=True)
            batch = encode(Batch.packed(sequence, b"".join(rows), lines))
            await store.commit(Transaction(puts=[(layout.batch(name, lane, sequence), batch)]))
    guards, puts = creation(name, header, campaign)
    control = Control(version=1, state="cancelled", budget=len(results), finished_at=time.time())
    puts = dict(puts) | {layout.named(layout.CONTROLS, name): encode(control)}
    await store.commit(Transaction(guards, list(puts.items())))
    return name


async def _finished_campaign(_, cluster, evaluations):
    random, designs = Random(1), itertools.islice(itertools.cycle(genomes()), evaluations)
    results = [result_for(random.randbytes(16).hex(), "screen", design) for design in designs]
    store, campaign = EtcdStore(cluster.etcd), load_campaign(EXAMPLES / "16k.yaml")
    name = await save_as_cancelled(store, campaign, results, cluster.partitions)
    while (await store.read(Span(layout.named(layout.BREEDERS, name)))).spans[0]:
        await asyncio.sleep(0.1)
    data = await store.read(prefix(layout.data(name)))
    kinds = (layout.HEADERS, layout.CONTROLS, layout.PROGRESS)
    records = await store.read(*(Span(layout.named(kind, name)) for kind in kinds))
    await store.close()
    return name, [*_in_commits(data.spans[0]), [entry[:2] for [entry] in records.spans]]


def _in_commits(entries):
    """A batch's copy keeps its position, and has no checksum of its key, which changes."""
    puts = []
    for entry in entries:
        batch = decode(entry, Batch) if b"/b/" in entry.key else None
        position = batch and (batch.position or entry.revision)
        value = batch and encode(replace(batch, position=position, key_checksum=None))
        puts.append((entry.key, value or entry.value))
        if sum(len(value) for _, value in puts) > _COMMIT_BYTES:
            yield puts
            puts = []
    yield puts


async def _copy(number, cluster, original, commits, shares):
    store, names = EtcdStore(cluster.etcd), [secrets.token_hex(6) for _ in range(shares[number])]
    for name in names:
        for puts in commits:
            renamed = [(key.replace(original.encode(), name.encode()), each) for key, each in puts]
            await until_answered(lambda puts=renamed: store.commit(Transaction(puts=puts)))
    await store.close()
    return names


def stock(cluster, options):
    """The campaigns' ids. Each has a result for every one of `genomes()`."""
    with spread(1, _finished_campaign, cluster, options.evaluations) as [future]:
        original, commits = future.result()  # Had this process used gRPC, its forks could not.
    processes = options.processes
    shares = [len(range(1 + number, options.campaigns, processes)) for number in range(processes)]
    with spread(processes, _copy, cluster, original, commits, shares) as futures:
        return [original, *(name for future in futures for name in future.result())]
