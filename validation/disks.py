"""Random crashes, power losses and bad disks on real nodes, under a stream of writes.

    python -m validation.disks --nodes 3 --rounds 50 --seed 1

Each round stops some nodes, may roll back or wipe one of their disks, starts them in a random
order, and may cut the power again while they recover. Then all must serve, with every write.
"""

import argparse
import asyncio
import contextlib
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

from fabricsearch.store.base import Transaction, Unavailable, prefix
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently


async def write_for_ever(nodes: Nodes) -> None:
    async with nodes.store() as store:
        for number in range(10**9):
            key = b"w/%09d" % number
            with contextlib.suppress(Unavailable):
                nodes.saved[key] = await store.commit(Transaction(puts=[(key, key)]))
            await asyncio.sleep(0.01)


async def stop_some(nodes: Nodes, draw: random.Random) -> list[str]:
    names = sorted(nodes.processes)
    victims = draw.sample(names, draw.randint(1, len(names)))
    for name in victims:
        draw.choice([nodes.kill, nodes.cut_power])(name)
        await asyncio.sleep(draw.choice([0, 0, draw.uniform(0, 1.5)]))
    return victims


async def start_in_any_order(nodes: Nodes, names: list[str], draw: random.Random) -> None:
    for name in draw.sample(names, len(names)):
        nodes.start(name)
        await asyncio.sleep(draw.choice([0, draw.uniform(0, 3)]))


async def play_round(nodes: Nodes, draw: random.Random) -> str:
    unlucky = draw.choice(sorted(nodes.processes))
    nodes.signal(signal.SIGSTOP, unlucky)
    nodes.copy_disk(unlucky)
    nodes.signal(signal.SIGCONT, unlucky)
    await asyncio.sleep(0.5)
    victims = await stop_some(nodes, draw)
    harm = draw.choice(["none", "old", "old", "empty"]) if unlucky in victims else "none"
    if harm == "old":
        nodes.roll_back(unlucky)
    elif harm == "empty":
        shutil.rmtree(nodes.data(unlucky))
    shutil.rmtree(nodes.folder / f"{unlucky}.copy")
    await start_in_any_order(nodes, victims, draw)
    again = []
    if draw.random() < 0.6:
        await asyncio.sleep(draw.uniform(0.5, 3))
        again = await stop_some(nodes, draw)
        await start_in_any_order(nodes, again, draw)
    return f"stopped {' '.join(victims)}; {unlucky}: {harm}; again {' '.join(again) or 'none'}"


async def check(nodes: Nodes) -> None:
    saved = dict(nodes.saved)
    for name in nodes.processes:
        async with nodes.store(name) as store:
            (entries,) = (await patiently(lambda: store.read(prefix(b"w/")))).spans
        found = {entry.key: entry.revision for entry in entries}
        lost = [key for key, revision in saved.items() if found.get(key) != revision]
        if lost:
            raise SystemExit(f"{name} lacks {len(lost)} acknowledged writes")


async def run(folder: Path, count: int, rounds: int, seed: int) -> None:
    nodes, draw = Nodes.create(folder, count), random.Random(seed)
    nodes.start()
    writer = asyncio.create_task(write_for_ever(nodes))
    try:
        await nodes.serving()
        for number in range(1, rounds + 1):
            story = await play_round(nodes, draw)
            began = time.monotonic()
            await nodes.serving()
            took_s = time.monotonic() - began
            await check(nodes)
            print(f"{number}: {story}; all serve after {took_s:.1f} s", flush=True)
        print(f"none of {len(nodes.saved)} acknowledged writes was lost")
    finally:
        writer.cancel()
        nodes.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, choices=[3, 5], default=3)
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="disks-"))
    print(f"data and logs are in {folder}, and are kept if a round fails", flush=True)
    asyncio.run(run(folder, options.nodes, options.rounds, options.seed))
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
