"""Every run behind the figures in journal/earlier-searches.md, in shares for machines.

python -m benchmarks.search.protocol --cores 8     # lists the shares, of about 15 minutes each
python -m benchmarks.search.protocol --cores 8 --shares 0 5 --out DIR
"""

import argparse
import math
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import NamedTuple

from benchmarks.search.suite import NARROW

SMALL = ("256", "1k", "288-forwarding", "256-hashed", "1016-tenants")
RIVALS = ("pymoo-raw", "pymoo-genome", "random")
SEEDS = range(201, 206)
"""Never used for tuning."""
_ALL_SEEDS = " ".join(map(str, SEEDS))


class Piece(NamedTuple):
    """One command of this package, and the cores that it keeps busy."""

    cores: int
    command: str


def pieces() -> Iterator[Piece]:
    """The most needed first. Neighbours share a machine, and so its cache of scores."""
    yield from (Piece(8, f"run 16k --seeds {seed}") for seed in SEEDS[:3])
    for campaign in SMALL:
        yield from (Piece(3, f"run {campaign} --seeds {seed}") for seed in SEEDS)
        yield Piece(1, f"run {campaign} --methods textbook")
    yield Piece(2, "run 16k --methods textbook")
    yield from _rivals(SEEDS[0])
    yield Piece(6, "run enumerated --methods enumeration")
    yield Piece(2, f"run enumerated --budget 25000 --seeds {_ALL_SEEDS}")
    for routing in ("ecmp", "spray"):
        yield Piece(8, f"recheck 256 --budget 5000 --seed {SEEDS[0]} --routing {routing}")
    for campaign in NARROW:
        short = f"run {campaign} --first 10000 --seeds {_ALL_SEEDS}"
        yield Piece(1, f"run {campaign} --methods textbook")
        yield Piece(4, short)
        yield Piece(3, short + ' --label=-irregular --tuning={"regular_share":0}')
    yield from _schedules("256")
    yield from _rivals(SEEDS[1])
    yield from (Piece(8, f"run 16k --seeds {seed}") for seed in range(SEEDS[3], SEEDS[3] + 6))
    yield from _rivals(SEEDS[2])
    yield from _schedules("288-forwarding")
    for seed in SEEDS:
        yield Piece(1, f"run 288-forwarding --methods even-times --first 31000 --seeds {seed}")


def _rivals(seed: int) -> Iterator[Piece]:
    for campaign, method in product((*SMALL, "16k"), RIVALS):
        cores = 8 if campaign == "16k" else 4
        yield Piece(cores, f"run {campaign} --methods {method} --seeds {seed}")


def _schedules(campaign: str) -> Iterator[Piece]:
    for seed in SEEDS:
        for method, cores in (("one-at-a-time", 1), ("resumed", 2), ("unlimited", 2)):
            yield Piece(cores, f"run {campaign} --methods {method} --seeds {seed}")


def shares_of(cores: int) -> list[list[Piece]]:
    """Each piece goes to the first share that has room for it."""
    shares: list[list[Piece]] = []
    for piece in pieces():
        needed = min(piece.cores, cores)
        roomy = (share for share in shares if sum(p.cores for p in share) + needed <= cores)
        if (share := next(roomy, None)) is None:
            shares.append(share := [])
        share.append(piece._replace(cores=needed))
    return shares


def start(piece: Piece, out: Path, most_s: float) -> subprocess.Popen[bytes]:
    """Start a piece, with its output in a file of its own."""
    module, *arguments = piece.command.split()
    arguments += ["--cores", str(piece.cores)]
    if module == "run":
        arguments += ["--out", str(out), "--most-s", str(most_s)]
    with (out / (re.sub(r"\W+", "-", piece.command) + ".log")).open("w") as log:
        command = [sys.executable, "-m", f"benchmarks.search.{module}", *arguments]
        return subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)


def run_all(queue: list[Piece], options: argparse.Namespace) -> bool:
    """Start each piece as soon as its cores are free. False if any failed."""
    started: list[tuple[Piece, subprocess.Popen[bytes]]] = []
    deadline = time.monotonic() + options.most_s
    for piece in queue:
        while (
            sum(p.cores for p, run in started if run.poll() is None) > options.cores - piece.cores
        ):
            time.sleep(1)
        started.append((piece, start(piece, options.out, deadline - time.monotonic())))
    return {run.wait() for _, run in started} == {0}


def main() -> None:
    """List the shares, or run some."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, required=True, help="of each machine")
    parser.add_argument("--shares", type=int, nargs="+", help="which to run, from 0")
    parser.add_argument("--most-s", type=float, default=math.inf, help="then cut searches short")
    parser.add_argument("--out", type=Path, default=Path("runs"))
    options = parser.parse_args()
    shares = shares_of(options.cores)
    if options.shares is None:
        for number, share in enumerate(shares):
            print(number, "; ".join(piece.command for piece in share))
        return
    options.out.mkdir(parents=True, exist_ok=True)
    if not run_all([piece for number in options.shares for piece in shares[number]], options):
        sys.exit(f"a run failed; see the logs in {options.out}")


if __name__ == "__main__":
    main()
