"""Hold the bills of seeded random quotes to five properties.

python -m validation.quotes --quotes 2000
"""

import argparse
import gc
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from fabricsearch.campaign.errors import InputError
from fabricsearch.kernels.loops import compile_loops
from validation.quotes.properties import PROPERTIES


def failure(check, seed: int) -> str | None:
    try:
        check(seed)
    except (AssertionError, InputError) as error:
        return f"seed {seed}: {error}"
    return None


def _failures(checks, seed: int) -> list[tuple[str, str]]:
    return [(check.__name__, found) for check in checks if (found := failure(check, seed))]


def _start() -> None:
    compile_loops()
    gc.freeze()
    gc.set_threshold(50_000)


def main() -> int:
    checks = {check.__name__: check for check in PROPERTIES}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quotes", type=int, default=2000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--only", choices=checks)
    arguments, failed = parser.parse_args(), Counter()
    checks = [checks[arguments.only]] if arguments.only else PROPERTIES
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.quotes)
    with ProcessPoolExecutor(arguments.jobs, initializer=_start) as pool:
        for failures in pool.map(_failures, repeat(checks), seeds, chunksize=8):
            for name, found in failures:
                failed[name] += 1
                print(f"  {name}, {found}", flush=True)
    for name in (check.__name__ for check in checks):
        print(f"{name}: {len(seeds) - failed[name]:,} of {len(seeds):,}")
    return bool(failed)


if __name__ == "__main__":
    raise SystemExit(main())
