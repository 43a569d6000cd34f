"""The processor time of a breeder and its planner over a real log, and of their successors.

    python -m benchmarks.resuming ARCHIVE.zip [--times 10]

With `--times`, the log's bounds and screens come so often, under other keys and genomes.
"""

import argparse
import json
import multiprocessing
import time
import zipfile
from hashlib import md5
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.service.log.cursor import PAGE_ROWS
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.breeder.planner import Planner
from fabricsearch.service.server.breeder.segments import SEGMENT_RESULTS
from fabricsearch.service.server.breeder.steps import Start, Step
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.simulate.result import Result

_STEP = Step(
    now=0,
    budget=10**6,
    results=b"",
    messages=[],
    left=[],
    caught_up=False,
    wants_progress=False,
    wants_handover=False,
)


def campaign_of(path):
    with zipfile.ZipFile(path) as archive:
        campaign = json.loads(archive.read("campaign.json"))
    return Campaign.model_validate(campaign.get("campaign", campaign))


def pages(path, times):
    with zipfile.ZipFile(path) as archive:
        text = archive.read("results.jsonl") + archive.read("results-bound.jsonl")
    log = sorted(msgspec.json.Decoder(Result).decode_lines(text), key=lambda each: each.position)
    for turn in range(times):
        own = [_again(each, turn) for each in log if each.spends] if turn else log
        for start in range(0, len(own), PAGE_ROWS):
            yield msgspec.json.Encoder().encode_lines(own[start : start + PAGE_ROWS])


def _again(result, turn):
    """A little dearer, so that the front stays as it is."""
    first, *others = result.design.tiers
    design = replace(result.design, tiers=(replace(first, restarts=(turn,)), *others))
    key = md5(f"{result.key} {turn}".encode()).hexdigest()
    return replace(result, key=key, design=design, cost=result.cost + turn, known_as=None)


def make(role, campaign):
    """A function that takes a step, and returns its part of any segment."""
    if role == "planner":
        planner = Planner(campaign)
        return lambda step: planner.hear_all(step.heard())
    division = Division("campaign", "run")
    breeder = Breeder(Start("campaign", "team", "run", b""), division.search(campaign, 10**6))
    return lambda step: breeder.step(step).cut


def hear(role, path, times):
    keep_survivors()
    take, cuts, results, seconds = make(role, campaign_of(path)), [], 0, 0
    for number, page in enumerate(pages(path, times), 1):
        step = replace(_STEP, results=page, wants_cut=not number % (SEGMENT_RESULTS // PAGE_ROWS))
        began_s = time.process_time()
        cuts += filter(None, [take(step)])
        seconds, results = seconds + time.process_time() - began_s, results + page.count(b"\n")
    size = sum(map(len, cuts)) / results
    print(f"{role}: {results:,} results, {1e6 * seconds / results:.0f} µs and {size:.0f} B each")
    return cuts


def load(role, path, cuts):
    keep_survivors()
    began_s, take = time.process_time(), make(role, campaign_of(path))
    made_s = time.process_time()
    for cut in cuts:
        take(replace(_STEP, segment=(cut, cut)))
    take(replace(_STEP, resumes=True))
    peak = f"{psutil.Process().memory_info().rss / 1e6:.0f} MB"
    print(f"its successor: {made_s - began_s:.1f} + {time.process_time() - made_s:.1f} s, {peak}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    parser.add_argument("--times", type=int, default=1)
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    for role in "breeder", "planner":
        with context.Pool(1, maxtasksperchild=1) as pool:
            cuts = pool.apply(hear, (role, options.archive, options.times))
            pool.apply(load, (role, options.archive, cuts))


if __name__ == "__main__":
    main()
