"""Run the service's deterministic simulation on many seeds, or replay one.

python -m validation.simulation 0 10000     # seeds 0 to 9,999
python -m validation.simulation 1234        # replay seed 1234, with its traceback
python -m validation.simulation --mixed 0 100   # users ask for textbook builds' scores meanwhile
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.service.simulation.mixing import mix
from tests.service.simulation.scenario import simulate


def _problem(scenario, seed):
    try:
        scenario(seed)
    except Exception as error:
        return f"seed {seed}: {error!r}"[:600]
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--mixed", action="store_const", const=mix, default=simulate, dest="run")
    arguments = parser.parse_args()
    if arguments.end is None:
        print("fingerprint", arguments.run(arguments.first))
        return
    seeds, failures = range(arguments.first, arguments.end), 0
    with ProcessPoolExecutor(arguments.processes) as pool:
        problems = pool.map(partial(_problem, arguments.run), seeds, chunksize=5)
        for problem in filter(None, problems):
            print(problem, flush=True)
            failures += 1
    print(f"{len(seeds) - failures} of {len(seeds)} seeds kept every promise")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
