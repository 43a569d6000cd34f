"""The processor time that a server spends on a much-read campaign's fronts, over a real log.

    python -m benchmarks.front_reads LOG.jsonl.xz [--every 300]

The log is what `results --stage all` prints. Both fronts are read after every so many results.
"""

import argparse
import asyncio
import hashlib
import lzma
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec

from benchmarks.service.cluster import milliseconds
from fabricsearch.service.server.api.codings import Encoder
from fabricsearch.simulate.result import SCORED_STAGES, Result
from fabricsearch.store.sqlite import SqliteStore
from tests.service import logs

_RESULTS_A_BATCH = 50


async def replay(store, log, every):
    await store.commit(logs.CREATION)
    readers, seconds, digest = logs.readers_of(store), defaultdict(list), hashlib.sha256()
    for number, start in enumerate(range(0, len(log), _RESULTS_A_BATCH)):
        sequence, lane = divmod(number, logs.LANES)
        await store.commit(logs.saving(log[start : start + _RESULTS_A_BATCH], sequence + 1, lane))
        for stage in SCORED_STAGES if start % every < _RESULTS_A_BATCH else ():
            began_s = time.process_time()
            edition = await readers.edition(None, logs.ID, stage)
            made_s = time.process_time()
            body = Encoder("zstd").encode(edition.parts)
            seconds[f"making the {stage} front"].append(made_s - began_s)
            seconds[f"compressing the {stage} front"].append(time.process_time() - made_s)
            digest.update(body)
    for name, each in sorted(seconds.items()):
        print(f"{name}: {sum(each):.1f} s in all, and in ms {milliseconds(each)}")
    print("The answers' digest:", digest.hexdigest()[:16])


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path)
    parser.add_argument("--every", type=int, default=300)
    options = parser.parse_args()
    log = msgspec.json.Decoder(Result).decode_lines(lzma.decompress(options.log.read_bytes()))
    with tempfile.TemporaryDirectory() as folder:
        store = SqliteStore(Path(folder) / "store.sqlite")
        try:
            await replay(store, log, options.every)
        finally:
            await store.close()


if __name__ == "__main__":
    asyncio.run(main())
