"""Time `submit --from` on a finished run's results, and check them against fresh scores.

python -m benchmarks.requote RUN_FOLDER [--results 100000] [--checked 100] [--new-floor]

If the run has fewer results, they are repeated under made-up keys. Pricing never looks at a key.
"""

import argparse
import asyncio
import itertools
import json
import random
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.service.stock import save_as_cancelled
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.local.service import local_service
from fabricsearch.client import Saved
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Result
from fabricsearch.store.sqlite import SqliteStore


def new_quote(old: Campaign, new_floor: bool) -> Campaign:
    """Every price moves by up to 30%, and power gets a price. A new floor has longer rows."""
    draw, quote = random.Random(1), old.model_dump(mode="json")
    for kind in ("switches", "nics", "cables"):
        for part in quote["hardware"][kind]:
            part["price"] = round(part["price"] * draw.uniform(0.7, 1.3), 2)
    quote["hardware"]["price_per_watt"] += 4
    quote["cluster"]["racks_per_row"] += 4 * new_floor
    return Campaign.model_validate(quote)


def padded(results: list[Result], count: int) -> list[Result]:
    draw = random.Random(1)
    copies = itertools.islice(itertools.cycle(results), max(0, count - len(results)))
    keys = (f"{draw.getrandbits(128):032x}" for _ in itertools.count())
    # As the least resilient, the copies stay off the front.
    worse = {"known_as": None, "source": "search", "resilience": -1.0}
    return results + [replace(copy, key=next(keys), **worse) for copy in copies]


async def store_campaign(path: Path, campaign: Campaign, results: list[Result]) -> str:
    store = SqliteStore(path)
    name = await save_as_cancelled(store, campaign, results, partitions=2)
    await store.close()
    return name


def differing(campaign: Campaign, reused: list[Result]) -> int:
    evaluator = Evaluator(campaign)
    fresh = (evaluator.score(evaluator.prepare(r.design), r.stage) for r in reused)
    unsaved = (replace(r, position=0, source="search", needs=b"") for r in reused)
    return sum(replace(a, needs=b"") != b for a, b in zip(fresh, unsaved, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--results", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--checked", type=int, default=100)
    parser.add_argument("--new-floor", action="store_true", help="so that every wiring is built")
    options = parser.parse_args()
    run = Saved(options.run)
    real, quote = (
        [r for r in run.results() if r.source != "user"],
        new_quote(run.input(), options.new_floor),
    )
    with tempfile.TemporaryDirectory() as name:
        store, log = Path(name, "store.sqlite"), Path(name, "service.log")
        earlier = asyncio.run(store_campaign(store, run.input(), padded(real, options.results)))
        with local_service(store, log, options.workers) as service:
            service.wait_for_worker()
            started_s = time.monotonic()
            campaign = service.client.submit(quote.model_dump(mode="json"), reuse=earlier)
            accepted_s = time.monotonic() - started_s
            while campaign.status().reusing:
                time.sleep(0.1)
            fronts = [campaign.front(stage) for stage in ("screen", "fine", "bound")]
            first_front_s = time.monotonic() - started_s
            used_s = campaign.cancel().core_seconds["reused"]
            keys = {result.key for result in real}
            reused = [result for result in campaign.results() if result.key in keys]
            reused = [result for result in reused if result.source == "reused"]
    sample = random.Random(1).sample(reused, min(options.checked, len(reused)))
    figures = {
        "gpus": quote.cluster.gpus,
        "real_results": len(real),
        "reused": sum(front.saved for front in fronts),
        "accepted_s": round(accepted_s, 2),
        "core_s": used_s,
        "first_front_s": round(first_front_s, 1),
        "scored_afresh": len(sample),
        "differing": differing(quote, sample),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
