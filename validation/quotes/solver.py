"""Hold the prices and orders of random quotes that mix every feature to the solver's promises.

python -m validation.quotes.solver --quotes 2000 --earlier PYTHON_OF_0.7.0

Every order must pass the checker, and cost at least its price. None may be dearer than the earlier
release's, unless that has shuffles, which it counted with no regard to their legs. Such a bill
cannot be cabled if it is below today's floor. No line may raise a price, nor an order by more than
its stated gap. The last is tried with one line of each quote, as orders take a second.
"""

import argparse
import json
import subprocess
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from math import inf
from pathlib import Path
from random import Random
from statistics import median

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue
from fabricsearch.kernels.loops import compile_loops
from validation.quotes.cases import case, parsed, without_each_line
from validation.quotes.properties import CENTS


def _built(values, genome):
    try:
        campaign = parsed(values)
        return assemble(genome, campaign), campaign
    except InputError:
        return None


def _order(built):
    """None if it has none that keeps the limits. The checker's errors go through."""
    try:
        order = built and solve_order(built[0], Catalogue(built[1]), built[1])
    except InputError:
        return None
    if not order:
        return None
    totals, limits = check_order(order, built[0].wiring, built[1]), built[1].limits
    is_over = totals.milliwatts > (limits.max_watts or inf) * POWER_UNITS
    is_over |= sum(totals.paid) > (limits.max_cost or inf) * MONEY_UNITS
    return None if is_over else order


def _is_placed_alike(one, other) -> bool:
    """Whether both have the same racks and the same moves of cables."""
    if not (one and other):
        return not (one or other)[1].site
    plans = (each[0].sited.deal.wanted for each in (one, other))
    return len({(w.plan.steps.tobytes(), w.timed().of_switch.tobytes()) for w in plans}) == 1


@cache
def _release(python: str) -> subprocess.Popen:
    script = Path(__file__).with_name("earlier.py")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return subprocess.Popen([python, "-I", script], text=True, **pipes)


def _earlier(python: str, values, genome):
    release = _release(python)
    print(json.dumps([values, msgspec.to_builtins(genome)]), file=release.stdin, flush=True)
    return json.loads(release.stdout.readline())


def judge(python: str | None, seed: int):
    """Its faults, each as a kind and a text, and then its order's gap and seconds."""
    try:
        return _judged(python, seed)
    except FaultyOrder as fault:
        return [("an order fails the checker", str(fault))], None, 0


def _judged(python: str | None, seed: int):
    (values, genome), faults = case(seed, rich=True), []
    whole, start = _built(values, genome), time.process_time()
    order = _order(whole)
    seconds, price = time.process_time() - start, whole[0].bill.cost if whole else inf
    cost, floor = (order.cost / MONEY_UNITS, order.floor / MONEY_UNITS) if order else (inf, inf)
    lines = [(name, _built(less, genome)) for name, less in without_each_line(values)]
    lines = [(name, less) for name, less in lines if less]

    def compare(what: str, name: str, less, own: float, other: float) -> None:
        if own > other + CENTS:
            placing = "" if _is_placed_alike(whole, less) else ", by another placing"
            faults.append((f"a line raises {what}{placing}", f"{name} adds {own / other - 1:.3%}"))

    if whole and not order:
        faults.append(("it has a price, but no order", f"limits are {values['limits']}"))
    if cost < price - CENTS:
        faults.append(("its order is below its price", f"by {1 - cost / price:.3%}"))
    for name, less in lines:
        compare("the price", name, less, price, less[0].bill.cost)
    for name, less in Random(seed).sample(lines, min(1, len(lines))):
        if other := _order(less):
            compare("the order past its gap", name, less, floor, other.cost / MONEY_UNITS)
    if python and (old := _earlier(python, values, genome)) and cost > old[0] + CENTS:
        kind = "dearer than the earlier release's"
        if old[1]:
            is_too_cheap = old[0] < floor - CENTS
            kind += ", whose shuffles " + ("cannot" if is_too_cheap else "may not") + " be cabled"
        faults.append((kind, f"{cost / old[0] - 1:.3%} over {old[0]:,.0f}"))
    return faults, order and (0 if order.is_optimal else cost / floor - 1), seconds


def _sum_up(quotes: int, kinds: Counter, gaps: list[float], times: list[float]) -> None:
    print(f"{len(gaps):,} of {quotes:,} quotes have an order that passed the checker")
    print(f"{gaps.count(0):,} are proved optimal, and the widest gap is {max(gaps):.2%}")
    print(f"an order takes {median(times):.2f} s in the median, and {max(times):.0f} s at most")
    for kind, number in sorted(kinds.items()):
        print(f"{kind}: {number:,}")
    print(flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quotes", type=int, default=2000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--earlier", help="the Python of an environment that has that release")
    arguments, kinds, gaps, times = parser.parse_args(), Counter(), [], []
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.quotes)
    with ProcessPoolExecutor(arguments.jobs, initializer=compile_loops) as pool:
        outcomes = pool.map(partial(judge, arguments.earlier), seeds)
        for seed, (faults, gap, seconds) in zip(seeds, outcomes, strict=True):
            kinds.update({kind for kind, _ in faults})
            for kind, text in faults:
                print(f"  seed {seed}: {kind}: {text}", flush=True)
            if gap is not None:
                gaps.append(gap)
                times.append(seconds)
                if gap > 0.005 or seconds > 10:
                    print(f"  seed {seed}: a gap of {gap:.3%} after {seconds:.1f} s", flush=True)
            if (done := seed + 1 - seeds[0]) % 100 == 0 or seed == seeds[-1]:
                _sum_up(done, kinds, gaps, times)
    return any("," not in kind for kind in kinds)


if __name__ == "__main__":
    raise SystemExit(main())
