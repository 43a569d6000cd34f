"""Results that cost nothing to compute, but have real genomes and the size of real ones."""

import hashlib
from random import Random

import msgspec

from benchmarks.service.cluster import EXAMPLES
from fabricsearch.campaign.load import load_campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.simulate.result import SIMULATOR, Result, WorkloadScore


def key_of(design):
    return hashlib.md5(msgspec.json.encode(design)).hexdigest()


def result_for(key, stage, design):
    """Dearer wirings tend to be faster, so that fronts have a few hundred members."""
    random = Random(key)
    thrift = random.random()
    step_time_s = (4 + 4 * thrift + 2 * random.random()) * (1.01 if stage == "fine" else 1)
    score = WorkloadScore(*(step_time_s * random.uniform(0.9, 1.5) for _ in range(3)))
    return Result(
        key=key,
        stage=stage,
        simulator=SIMULATOR[stage],
        step_time_s=step_time_s,
        resilience=random.uniform(0.2, 0.9),
        cost=int(9e7 - 6e7 * thrift),
        failure_slowdown=1 + random.random(),
        gpus_cut_off=0,
        workloads={"dense": score, "moe": score},
        switches=random.randrange(2000),
        links=random.randrange(100_000),
        watts=random.randrange(2_000_000),
        design=design,
        needs=random.randbytes(20) * 5,
    )


def genomes(count=3000):
    explorer = Explorer(load_campaign(EXAMPLES / "16k.yaml"), count, max_in_flight=count)
    return [explorer.ask(fine=False).design for _ in range(count)]


class Bodies:
    """Encoded screen results with fresh keys and step times, quickly."""

    def __init__(self, random):
        self._random = random
        self._templates = []
        for genome in genomes():
            result = result_for(random.randbytes(16).hex(), "screen", genome)
            text = msgspec.json.encode(result).replace(result.key.encode(), b"%b")
            text = text.replace(b"%r" % result.step_time_s, b"%r")
            self._templates.append((text, result.step_time_s))

    def make(self, key):
        text, step_time_s = self._random.choice(self._templates)
        return text % (key.encode(), step_time_s + self._random.random())
