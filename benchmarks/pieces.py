"""Score one wiring in a real pool, and show its rounds, its longest piece and its critical path.

python -m benchmarks.pieces CAMPAIGN DESIGN [fine|final] [--processes 4]

DESIGN is a file or a textbook name. Times are processor time, and a piece's includes its threads
and opening its wiring.
The critical path is the holder's turns and each round's longest piece. Linux only.
"""

import argparse
import asyncio
import itertools
import time
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import uvloop

from benchmarks.resident import peak_and_present_mb
from benchmarks.slow_wirings import digest
from fabricsearch.campaign.load import load_campaign
from fabricsearch.cli.arguments import open_design
from fabricsearch.service.common.shares import Account, Shares
from fabricsearch.service.pool.events import Keyed, Paused, Round, Scored, Worked
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.worker.pieces.holding import Subject
from fabricsearch.service.worker.pieces.machine import Pieces
from fabricsearch.service.worker.pieces.notes import Post


@dataclass
class Figures:
    work: Round
    turn_s: float
    pieces_s: list[float] = field(default_factory=list)
    outcome_bytes: int = 0

    def line(self):
        work, times_s = self.work, self.pieces_s or [0]
        return (
            f"turn {self.turn_s:.2f} s, then {work.method.partition(':')[2]}: "
            f"{len(work.parts)} pieces counted as"
            f" {work.each_s:.2f} s, mean {sum(times_s) / len(times_s):.2f}, longest"
            f" {max(times_s):.2f}; given {sum(map(len, work.given)) / 1e6:.1f} MB, outcomes"
            f" {self.outcome_bytes / 1e6:.1f} MB"
        )


async def measure(campaign, design, stage, processes):
    events, account = asyncio.Queue(), Account("")
    pool = EvaluatorPool(processes, events.put_nowait)
    post = Post(print, set(), 0)
    pieces = Pieces(pool, itertools.count(1), Shares(processes), lambda *_: account, post)
    subject = Subject("", "", campaign.model_dump_json().encode(), design)
    rounds, turns_s = [], []
    await pool.start()
    try:
        began = time.monotonic()
        pool.key(0, subject.campaign_json, design)
        while isinstance(event := await events.get(), Keyed | Paused | Worked):
            if isinstance(event, Worked):
                rounds[-1].pieces_s.append(event.cpu_s)
                rounds[-1].outcome_bytes += len(event.outcome)
            else:
                turns_s.append(event.cpu_s)
            if isinstance(event, Keyed):
                pool.score(0, stage)
            elif not pieces.takes(event, 0):
                pieces.hold(subject, event)
            if isinstance(event, Paused) and isinstance(event.awaited, Round):
                if rounds:
                    print(rounds[-1].line(), flush=True)
                rounds.append(Figures(event.awaited, turns_s[-1]))
            pieces.advance(list, 0)
        wall_s = time.monotonic() - began
        [template] = psutil.Process().children()
        peak_mb = max(peak_and_present_mb(evaluator.pid)[0] for evaluator in template.children())
    finally:
        if rounds:
            print(rounds[-1].line(), flush=True)
        await pool.close()
    turns_s.append(event.cpu_s)
    assert isinstance(event, Scored), event
    longest_s = [max(figures.pieces_s, default=0) for figures in rounds]
    core_s = sum(turns_s) + sum(sum(figures.pieces_s) for figures in rounds)
    print(
        f"{wall_s:.1f} s on {processes}, {core_s:.1f} core-s, {len(rounds)} rounds; longest piece"
        f" {max(longest_s, default=0):.2f} s; turns {sum(turns_s):.1f} s, longest"
        f" {max(turns_s):.2f}; critical path {sum(turns_s) + sum(longest_s):.1f} s; peak {peak_mb}"
        f" MB; digest {digest(event.result)}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("design")
    parser.add_argument("stage", nargs="?", default="screen", choices=["screen", "fine", "final"])
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    design = open_design(options.design, campaign, None)
    uvloop.run(measure(campaign, design, options.stage, options.processes))


if __name__ == "__main__":
    main()
