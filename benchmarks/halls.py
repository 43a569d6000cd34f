"""Time the same wirings' screens in one room and in four halls.

python -m benchmarks.halls benchmarks/teams/01-dense-ethernet.yaml [--sample 200]

The wirings are drawn from the search's list for the halls. Each is timed in both campaigns in turn,
three times, and its least processor time counts.
"""

import argparse
import json
import random
import time
from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.site import Hall, Route, Site
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import floor_of
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.simulate.evaluator import Evaluator


def in_four_halls(campaign: Campaign) -> Campaign:
    halls = [Hall(name=name, racks=-(-floor_of(campaign).racks // 4)) for name in "ABCD"]
    routes = [Route(between=tuple(ends), metres=120) for ends in ("AB", "BC", "CD", "DA")]
    return campaign.model_copy(update={"site": Site(halls=halls, routes=routes)})


def times_ms(evaluator: Evaluator, genome: Genome) -> tuple[float, float]:
    """To prepare it, and to prepare and screen it."""
    start = time.process_time()
    candidate = evaluator.prepare(genome)
    prepared = time.process_time()
    evaluator.score(candidate, "screen")
    return 1000 * (prepared - start), 1000 * (time.process_time() - start)


def measure(campaign: Campaign, count: int) -> dict[str, object]:
    space, rows = Space(halls := in_four_halls(campaign)), []
    evaluators, wishes = [Evaluator(halls), Evaluator(campaign)], space.plain.wishes()
    for genome in filter(None, map(space.snap, random.Random(1).sample(wishes, len(wishes)))):
        try:
            tries = [[times_ms(each, genome) for each in evaluators] for _ in range(3)]
        except Unbuildable:
            continue
        rows.append(np.min(tries, axis=0))
        if len(rows) == count:
            break
    (prepare, screen), (room_prepare, room_screen) = np.mean(rows, axis=0).round(2).tolist()
    return {
        "wirings": len(rows),
        "prepare_ms": {"room": room_prepare, "halls": prepare},
        "screen_ms": {"room": room_screen, "halls": screen},
        "ratio": round(screen / room_screen, 3),
        "median_ratio": round(float(np.median([row[0, 1] / row[1, 1] for row in rows])), 3),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--sample", type=int, default=200)
    arguments = parser.parse_args()
    print(json.dumps(measure(load_campaign(arguments.campaign), arguments.sample)))
