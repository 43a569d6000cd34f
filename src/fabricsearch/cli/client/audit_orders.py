"""Seat and recount a campaign's saved orders. Nothing is solved or priced again."""

from collections.abc import Iterator
from functools import partial
from itertools import chain

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.client.source import Source
from fabricsearch.fabric.assemble import compact_of_design
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.order.columns import require
from fabricsearch.kernels.loops import expect_wirings
from fabricsearch.service.system.lifetime import map_in_parallel
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.ordering import recounted
from fabricsearch.simulate.result import SIMULATOR, Result

_AT_ONCE = 64
"""One process takes so many. With no more, none is started."""


def order_problems(source: Source, log: list[Result]) -> Iterator[str]:
    """One sentence for each saved order that fails its check."""
    orders = (each for each in log if each.stage == "order" and each.outcome == "scored")
    jobs = [(saved, source.complete(saved.design)) for saved in orders]
    shares = [jobs[start : start + _AT_ONCE] for start in range(0, len(jobs), _AT_ONCE)]
    check = partial(_problems, campaign := source.input())
    expect_wirings(len(jobs), campaign.cluster.gpus)  # Once, before the processes are forked.
    each = map_in_parallel(usable_cores(), check, shares) if shares[1:] else map(check, shares)
    return chain.from_iterable(each)


def _problems(campaign: Campaign, jobs: list[tuple[Result, Design]]) -> list[str]:
    problems = []
    for saved, design in jobs:
        try:
            _recount(saved, design, campaign)
        except InputError as fault:
            problems.append(f"Order {saved.key}: {fault}")
    return problems


def _recount(saved: Result, design: Design, campaign: Campaign) -> None:
    require(saved.order, "it is empty")
    if not (saved.order and saved.order.layout):
        return
    campaign = campaign.for_offer(design.offer)
    wiring = canonical_wiring(compact_of_design(design, campaign), campaign.offer_named())
    require(wiring.key == saved.key, "its design has another key")
    counted = recounted(saved, wiring, campaign)
    if counted.order and saved.simulator != SIMULATOR["order"]:  # It saved no counts of parts.
        totals = replace(counted.order, installed=(), spent=())
        counted = replace(counted, order=totals, failure_rates=None)
    require(counted == saved, "it misstates its totals")
