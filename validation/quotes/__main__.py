"""Hold the bills of seeded random quotes to three properties.

python -m validation.quotes --quotes 2000
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from fabricsearch.campaign.errors import InputError
from fabricsearch.kernels.portable import compile_loops
from validation.quotes.properties import PROPERTIES


def failure(check, seed: int) -> str | None:
    try:
        check(seed)
    except (AssertionError, InputError) as error:
        return f"  seed {seed}: {error}"
    return None


def main() -> int:
    checks = {check.__name__: check for check in PROPERTIES}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quotes", type=int, default=2000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--only", choices=checks)
    arguments, failed = parser.parse_args(), False
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.quotes)
    with ProcessPoolExecutor(arguments.jobs, initializer=compile_loops) as pool:
        for name in [arguments.only] if arguments.only else checks:
            failures = [*filter(None, pool.map(failure, repeat(checks[name]), seeds))]
            held = f"{name}: {len(seeds) - len(failures):,} of {len(seeds):,}"
            print(held, *failures, sep="\n", flush=True)
            failed |= bool(failures)
    return failed


if __name__ == "__main__":
    raise SystemExit(main())
