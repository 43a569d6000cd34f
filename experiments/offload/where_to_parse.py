"""How an event loop fares while a cable list is read on it, in a thread, or in another process.

python -m experiments.offload.where_to_parse
"""

import argparse
import asyncio
import importlib
import socket
import time

import uvloop
from fabricsearch.service.api.offload import Offload

from fabricsearch.fabric.cable_list import read_cable_list

GPUS = 131_072


def parse(text: str) -> None:
    read_cable_list(text, GPUS)


async def round_trips_s(until: asyncio.Task) -> list[float]:
    """Each stands for an acknowledgement: a few system calls, and a few turns of the loop."""
    ours, theirs = socket.socketpair()
    reader, writer = await asyncio.open_unix_connection(sock=ours)
    taken_s = []
    while not until.done():
        started_s = time.monotonic()
        theirs.send(b"x")
        writer.write(await reader.read(1))
        theirs.recv(1)
        taken_s.append(time.monotonic() - started_s)
    writer.close()
    theirs.close()
    return taken_s


async def main() -> None:
    rows = (f"gpu{gpu},leaf{gpu // 64}-{port},200\n" for gpu in range(GPUS) for port in range(3))
    text, offload = "a,b,gbps\n" + "".join(rows), Offload(1)
    by_name = importlib.import_module(__spec__.name).parse  # A child has another __main__.
    await offload.run(by_name, text)

    async def on_the_loop() -> None:
        await asyncio.sleep(0.001)
        parse(text)

    ways = {
        "loop": on_the_loop,
        "thread": lambda: asyncio.to_thread(parse, text),
        "process": lambda: offload.run(by_name, text),
    }
    for name, way in ways.items():
        taken_s = await round_trips_s(asyncio.ensure_future(way()))
        rate, longest_ms = len(taken_s) / sum(taken_s), max(taken_s) * 1000
        print(f"{name}: {rate:,.0f} round trips a second, the longest {longest_ms:.0f} ms")
    offload.close()


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    uvloop.run(main())
