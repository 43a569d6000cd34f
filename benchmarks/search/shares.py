"""Score one share of the wirings that `benchmarks.search.judge --ask` has listed.

python -m benchmarks.search.shares ASKS OUT.answers --share 7 --of 125

It needs only that file, and uses every core. Shares take about as long as each other, and each has
few campaigns to set up. Answers are written as they come, so a run that is cut short loses little.
"""

import argparse
import gzip
import zlib
from collections.abc import Iterable
from concurrent.futures import as_completed
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.digest import PROOF
from validation.pooled import Timed, scored_at, scoring_pool


class Ask(Struct, frozen=True):
    """A score that is wanted, and the core-seconds that it is likely to take."""

    campaign: str
    level: str
    design: Design
    likely_s: float


class Asks(Struct):
    campaigns: dict[str, str]
    """The JSON of each, by its name."""
    asks: list[Ask]

    def share(self, index: int, count: int) -> list[Ask]:
        """A stretch of the list with that share of its work, the dearest first."""
        likely_s = np.array([ask.likely_s for ask in self.asks])
        owners = (count * (likely_s.cumsum() - likely_s / 2) / likely_s.sum()).astype(int)
        own = (self.asks[n] for n in np.flatnonzero(owners == index))
        return sorted(own, key=lambda ask: -ask.likely_s)

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(msgspec.json.encode(self)))


class Answer(Struct):
    ask: Ask
    model: str
    timed: Timed | None
    """None if the wiring cannot be built."""


def _answer(campaign_json: str, ask: Ask) -> Answer:
    try:
        timed = scored_at(campaign_json, ask.level, ask.design)
    except Unbuildable:
        return Answer(ask, PROOF, None)
    timed.result = replace(timed.result, needs=b"", workloads={})
    return Answer(ask, PROOF, timed)


def answer(asks: Asks, path: Path, index: int = 0, count: int = 1) -> None:
    """Score that share into a new file."""
    with scoring_pool() as pool, gzip.open(path, "xb") as file:
        own, texts = asks.share(index, count), asks.campaigns
        for each in as_completed([pool.submit(_answer, texts[ask.campaign], ask) for ask in own]):
            file.write(msgspec.json.encode(each.result()) + b"\n")
            file.flush()


def read_answers(paths: Iterable[Path]) -> list[Answer]:
    """All whole answers in the files, which must be of one model."""
    texts = (zlib.decompressobj(wbits=31).decompress(path.read_bytes()) for path in paths)
    lines = b"\n".join(text.rpartition(b"\n")[0] for text in texts)
    answers = msgspec.json.Decoder(Answer).decode_lines(lines)
    if len({each.model for each in answers}) > 1:
        raise SystemExit("Different models gave these answers. Use one commit for all of them.")
    return answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("asks", type=Path)
    parser.add_argument("out", type=Path, help="a new file whose name ends in .answers")
    parser.add_argument("--share", type=int, default=0, help="counted from 0")
    parser.add_argument("--of", type=int, default=1)
    options = parser.parse_args()
    asks = msgspec.json.decode(gzip.decompress(options.asks.read_bytes()), type=Asks)
    answer(asks, options.out, options.share, options.of)


if __name__ == "__main__":
    main()
