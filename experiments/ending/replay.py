"""Replay a recorded search through the real breeder in virtual time, to see how its campaign ends.

    python -m experiments.ending.replay CAMPAIGN LOG CORES SCREEN_MS [--seeds 3] [--trace]

LOG has the campaign's results of all stages, but only every tenth bound, as gzipped JSON lines.
 The search proposes its recorded
wirings again, in order. A score that the log lacks is invented from those that it has, with their
spread. The breeder's own processor time counts. So this shows counts and rounds, and not regret.
"""

import argparse
import ast
import gzip
import heapq
import itertools
import time
from collections import Counter
from pathlib import Path
from random import Random
from unittest import mock

import msgspec
import numpy as np
from fabricsearch.search.residuals import Residuals
from fabricsearch.search.traits import Traits
from fabricsearch.service.breeder.machine import Breeder
from fabricsearch.service.breeder.steps import Start, Step
from msgspec.structs import replace

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Proposal
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import front_of, point_of, points_of
from fabricsearch.search.match import matched_share, near_fastest
from fabricsearch.search.proposer import Proposer
from fabricsearch.service.wire.protocol import Ask, Renew, Report
from fabricsearch.simulate.result import RECHECKS, Result

ROUND_TRIP_S, STEP_S = 0.15, 0.03
SLOWER = 3
"""Than its counted work, on a full cluster."""
SERIAL_S, HELPERS = 3, 16
"""A re-check's work beyond the first is divided among so many cores."""


class Recorded(Proposer):
    def __init__(self, campaign, genomes):
        super().__init__(Space(campaign), 0)
        self._genomes = iter(genomes)

    def propose(self):
        genome = next(self._genomes, None)
        return genome and Proposal(genome, 1 / 32)

    def tell(self, result):
        pass


def _twins(result):
    """A log that kept one bound in ten is filled up with like ones."""
    yield result
    if result.stage == "bound" and result.source == "search":
        random, (first, *rest) = Random(result.key), result.design.tiers
        for number in range(1, 10):
            yield replace(
                result,
                key=f"{result.key}{number}",
                cost=result.cost * (1 + 0.01 * random.random()),
                design=replace(
                    result.design, tiers=(replace(first, gbps=first.gbps + number), *rest)
                ),
            )


class Scores:
    def __init__(self, path):
        log = msgspec.json.Decoder(Result).decode_lines(gzip.decompress(path.read_bytes()))
        log = sorted((r for r in log if r.source != "user"), key=lambda r: r.position)
        log = [twin for r in log for twin in _twins(r)]
        self.known = {(r.stage, r.key): r for r in log}
        self.firsts = {r.design: r for r in log if r.spends}
        self.fine = [r for r in log if r.stage == "fine" and point_of(r)]
        self.links = np.log([r.links for r in self.fine])
        self.confirmed = [
            (self.known["bound", r.key], r)
            for r in log
            if r.after_bound and ("bound", r.key) in self.known
        ]
        self.finals = [(self.known["fine", r.key], r) for r in log if r.stage == "final"]
        screens = [self.known["screen", r.key] for r in self.fine + self.fine[:1]]
        self.points, self.traits = points_of(screens), Traits()
        self.traits.designs = [r.design for r in screens]
        checked = np.arange(len(self.fine))
        self.residuals = Residuals(self.points, self.traits, checked, points_of(self.fine))

    def of(self, stage, key):
        if (stage, key) not in self.known:
            self.known[stage, key] = replace(self._invent(stage, key), stage=stage)
        return self.known[stage, key]

    def _invent(self, stage, key):
        random = Random(stage + key)
        if stage != "fine":
            own = self.of("bound" if stage == "screen" else "fine", key)
            before, after = random.choice(self.confirmed if stage == "screen" else self.finals)
            return replace(
                own,
                step_time_s=own.step_time_s * after.step_time_s / before.step_time_s,
                resilience=own.resilience
                + (after.resilience - before.resilience) * (own.resilience > 0),
                work_s=own.work_s and own.work_s * after.work_s / before.work_s,
                after_bound=stage == "screen",
            )
        own = self.of("screen", key)
        self.points[-1], self.traits.designs[-1] = point_of(own), own.design
        self.traits._rows[-1] = 0
        errors = np.array([[random.gauss(0, 1.2) for _ in range(2)]])
        [(_, step_s, fragility)] = self.residuals.guess(np.array([len(self.fine)])).scores(errors)
        like = self.fine[random.choice(np.argsort(abs(self.links - np.log(own.links)))[:8])]
        fastest_s = min(r.step_time_s for r in self.fine)
        return replace(
            own,
            step_time_s=max(float(step_s), fastest_s),
            step_time_error_s=like.step_time_error_s,
            failure_error=like.failure_error,
            resilience=min(1.0, -float(fragility)),
            work_s=like.work_s,
            after_bound=False,
        )


def replay(campaign, scores, cores, screen_s, seed, is_traced):
    random, order = Random(seed), itertools.count()
    genomes = [design for design, r in scores.firsts.items() if r.source == "search"]
    budget = len(scores.firsts) - 2000 * seed
    explorer = Explorer(campaign, budget, proposer=Recorded(campaign, genomes))
    breeder = Breeder(Start("campaign", "team", "run", b""), explorer)
    now, busy, freed, arrivals, marks, own_s = 0.0, 0.0, [], [], {}, []
    counts, work_s, saved = Counter(), Counter(), []
    while True:
        lines, messages = [], [Renew("campaign", [a[2] for a in arrivals])]
        while arrivals and arrivals[0][0] <= now:
            _, position, lease, result = heapq.heappop(arrivals)
            lines += [msgspec.json.encode(replace(result, position=position))] if result else []
            saved += [result] if result else []
            ending = {"key": result.key, "yours": True} if result else {"limit": "ports"}
            messages.append(Report("campaign", lease, **ending))
        while freed and freed[0][0] <= now + STEP_S:
            busy -= heapq.heappop(freed)[1]
        free = max(0, round(cores - busy))
        messages.append(Ask("campaign", 1, free, free, idle=free))
        began_s = time.process_time()
        outcome = breeder.step(
            Step(
                now=now,
                budget=budget,
                results=b"\n".join(lines),
                messages=[("worker", message) for message in messages],
                left=[],
                caught_up=True,
                wants_progress=False,
                wants_handover=False,
            )
        )
        for share in 0.99, 1:
            if explorer.spent >= share * budget:
                marks.setdefault(share, now)
        own_s.append((now, time.process_time() - began_s))
        now += own_s[-1][1]
        if outcome.stopped_because:
            break
        asked = Counter()
        for lease, task in (each for _, tasks in outcome.answers for each in tasks.tasks().items()):
            result = scores.of(task.stage, task.key) if task.key else scores.firsts.get(task.design)
            seconds = screen_s * random.lognormvariate(-0.5, 1) * (3 if task.key else 1)
            seconds = (result.work_s or 0.1) * SLOWER if task.stage in RECHECKS else seconds
            if task.key:
                asked[task.stage] += 1
                work_s[task.stage] += seconds
            wall_s = min(seconds, SERIAL_S + (seconds - SERIAL_S) / HELPERS)
            busy += seconds / wall_s
            heapq.heappush(freed, (now + wall_s, seconds / wall_s))
            heapq.heappush(arrivals, (now + wall_s + ROUND_TRIP_S, next(order), lease, result))
        counts += asked
        if is_traced and asked and (marks or asked["final"]):
            print(f"{now:7.2f} {explorer.spent} {dict(asked)}, step {own_s[-1][1]:.2f} s")
        now += max(0, min(STEP_S, screen_s) - own_s[-1][1])
    ours, recorded = (
        points_of(r for r in saved if r.stage == "fine"),
        points_of(front_of(scores.fine)),
    )
    if is_traced:
        shares = (
            matched_share(ours, some) for some in (recorded, recorded[near_fastest(recorded)])
        )
        print(
            "matches {:.1%} of the recorded fine front, and {:.1%} near the fastest".format(*shares)
        )
    print(
        f"last 1% {now - marks[0.99]:5.1f} s, of which the breeder's",
        f"{sum(s for at, s in own_s if at >= marks[0.99]):.1f};",
        *(f"{stage} {counts[stage]} in {work_s[stage]:.0f} s;" for stage in sorted(counts)),
        f"done at {now:.1f} s, with {work_s.total():.0f} s",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in ("campaign", Path), ("log", Path), ("cores", int), ("screen_ms", float):
        parser.add_argument(name, type=kind)
    parser.add_argument("--seeds", type=int, default=3, help="each also cuts the budget by 2,000")
    parser.add_argument("--trace", action="store_true")
    parser.add_argument("--set", nargs="*", default=[], metavar="MODULE.CONSTANT=VALUE")
    given = parser.parse_args()
    for setting in given.set:
        name, value = setting.split("=")
        mock.patch(f"fabricsearch.{name}", ast.literal_eval(value)).start()
    campaign, scores = load_campaign(given.campaign), Scores(given.log)
    for seed in range(given.seeds):
        replay(campaign, scores, given.cores, given.screen_ms / 1000, seed, given.trace)
