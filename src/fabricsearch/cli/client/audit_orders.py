"""Seat and recount a campaign's saved orders. Nothing is solved or priced again."""

from collections.abc import Iterator

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.client.source import Source
from fabricsearch.fabric.assemble import compact_of_design
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.order.columns import require
from fabricsearch.simulate.ordering import recounted
from fabricsearch.simulate.result import SIMULATOR, Result


def order_problems(source: Source, log: list[Result]) -> Iterator[str]:
    """One sentence for each saved order that fails its check."""
    campaign = source.input()
    for saved in log:
        if saved.stage == "order" and saved.outcome == "scored":
            try:
                _recount(saved, source.complete(saved.design), campaign)
            except InputError as fault:
                yield f"Order {saved.key}: {fault}"


def _recount(saved: Result, design: Design, campaign: Campaign) -> None:
    require(saved.order, "it is empty")
    if not (saved.order and saved.order.layout):
        return
    campaign = campaign.for_offer(design.offer)
    wiring = canonical_wiring(compact_of_design(design, campaign), campaign.offer_named())
    require(wiring.key == saved.key, "its design has another key")
    counted = recounted(saved, wiring, campaign)
    if counted.order and saved.simulator != SIMULATOR["order"]:  # It saved no counts of parts.
        counted = replace(counted, order=replace(counted.order, installed=()), failure_rates=None)
    require(counted == saved, "it misstates its totals")
