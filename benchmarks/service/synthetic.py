"""Results that cost nothing to compute, but have real genomes and the size of real ones."""

import hashlib
import re
from functools import cache
from random import Random

import msgspec

from benchmarks.service.cluster import EXAMPLES
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.pricing.needs import Band, Needs
from fabricsearch.search.explorer import Explorer
from fabricsearch.simulate.result import SIMULATOR, Result, SavedOrder, WorkloadScore

NOISE_S = 2.5
_REACHES = 1, 4, 6, 10, 20, 40, 60, 100, 200
"""In half metres."""


def key_of(design):
    return hashlib.md5(msgspec.json.encode(design)).hexdigest()


def _scores(random):
    """Step time, resilience and cost."""
    thrift, resilience = random.random(), 0.2 + 0.7 * random.random()
    return (
        4 + 4 * thrift + resilience + NOISE_S * random.random(),
        resilience,
        int(9e7 - 6e7 * thrift),
    )


def _needs(random):
    def devices(*ports):
        return tuple((((400, each),), random.randrange(1, 16_384)) for each in ports)

    def band(shortest, longest):
        cables = random.randrange(1, 16_384)
        return Band(400, shortest, longest, cables, random.randrange(cables * (longest - shortest)))

    bands = map(band, _REACHES, _REACHES[1:])
    return msgspec.msgpack.encode(Needs(3, devices(1), devices(64, 48, 32, 16), tuple(bands)))


def is_far_behind(key, share):
    """Whether it is in that share of the wirings which lie furthest from the front."""
    random = Random(key)
    return [random.random() for _ in range(3)][-1] > 1 - share


def result_for(key, stage, design):
    """As with real ones, 100,000 have a front of about 3,000, and take 24 MB of the store."""
    random = Random(key)
    step_time_s, resilience, cost = _scores(random)
    if stage == "order":
        order = SavedOrder(cost, True, (cost,), random.randbytes(2000))
        named = {"key": key, "stage": stage, "simulator": SIMULATOR[stage], "design": design}
        return Result(**named, cost=cost, watts=1, order=order)
    step_time_s *= 1.01 if stage == "fine" else 1

    def score():
        return WorkloadScore(*(step_time_s * random.uniform(0.9, 1.5) for _ in range(3)))

    return Result(
        key=key,
        stage=stage,
        simulator=SIMULATOR[stage],
        step_time_s=step_time_s,
        resilience=resilience,
        cost=cost,
        failure_slowdown=1 + random.random(),
        gpus_cut_off=0,
        workloads={"dense": score(), "moe": score()},
        switches=random.randrange(2000),
        links=random.randrange(100_000),
        watts=random.randrange(2_000_000),
        design=design,
        lifelines=(0, 0),
        copper_links=random.randrange(16_384),
        needs=_needs(random),
    )


@cache
def genomes(count=3000):
    explorer = Explorer(load_campaign(EXAMPLES / "16k.yaml"), count, max_in_flight=count)
    return [explorer.ask(fine=False).design for _ in range(count)]


class Bodies:
    """Encoded screen results with fresh keys and scores, quickly."""

    def __init__(self, random):
        self._random = random
        self._templates = []
        for genome in genomes():
            result = result_for(random.randbytes(16).hex(), "screen", genome)
            text = msgspec.json.encode(result).replace(result.key.encode(), b"%b")
            for name in ("step_time_s", "resilience", "cost"):
                text = re.sub(rb'(?<="%b":)[^,]+' % name.encode(), b"%r", text)
            self._templates.append(text)

    def make(self, key):
        return self._random.choice(self._templates) % (key.encode(), *_scores(self._random))
