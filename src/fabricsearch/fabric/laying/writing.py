"""Write a draft and its outfit down as an order, and count its cost in integers."""

from typing import get_args

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.floor import Places
from fabricsearch.fabric.growth.orders import deferral
from fabricsearch.fabric.laying.columns import places
from fabricsearch.fabric.laying.connectors import Connected
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.laying.outfit import Outfit
from fabricsearch.fabric.order.record import Ends, Links, Order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, Kind, to_units
from fabricsearch.fabric.pricing.terms import Item, amounts_of_order, charge, order_of
from fabricsearch.fabric.sorting import sorted_rows
from fabricsearch.fabric.tender import Deal


def written(
    draft: Draft,
    runs: Runs,
    laid: Connected,
    outfit: Outfit,
    deal: Deal,
    catalogue: Catalogue,
    campaign: Campaign,
) -> Order:
    """As yet with no floor."""
    wanted, names = deal.wanted, dict[str, int]()
    part = np.take([names.setdefault(line.part.name, len(names)) for line in laid.lines], laid.line)
    shapes = [
        (
            names.setdefault(plug.module.part.name, len(names))
            if plug.module and not plug.is_built_in
            else -1,
            plug.width,
            plug.connectors * plug.width > 1,
        )
        for plug in outfit.plugs
    ]
    module, width, is_split = np.array(shapes).T[:, outfit.plug[laid.connector]]
    in_turn = sorted_rows(ends := laid.connector.ravel())
    in_connector = np.empty_like(ends)
    in_connector[in_turn] = places(ends[in_turn])
    place, is_cable, hosts = outfit.place[laid.connector], laid.leg[0] < 0, len(draft.cage)
    lane = np.where(is_split, place * width + in_connector.reshape(2, -1), -1)
    is_shared = (np.bincount(draft.cage).take(draft.cage) > 1) & ~is_cable[:hosts]
    lane[0, :hosts] = np.where(is_shared, draft.slot, -1)
    items = _items(outfit, deal, catalogue, campaign)
    named = [tuple(card.name for card in cards) for cards in draft.card_sets]
    return Order(
        catalogue.protocol,
        Places(*(each[wanted.racks :] for each in wanted.plan.places)),
        [model.name for model in outfit.models],
        [*map(named.__getitem__, draft.cards.tolist())],
        [*names],
        Links(part, runs.steps, runs.phase, np.where(is_cable, -1, laid.assembly)),
        Ends(module, outfit.cage[laid.connector], lane, place * ~is_cable, laid.leg),
        wanted.timed().of_switch,
        deal.rollout.schedule.home if deal.rollout else np.arange(len(outfit.models))[None],
        items,
        sum(amounts_of_order(each).cost for each in items),
        floor=0,
        is_optimal=False,
    )


def _items(
    outfit: Outfit, deal: Deal, catalogue: Catalogue, campaign: Campaign
) -> list[list[Item]]:
    """Each phase's order has its own spares and discounts."""
    orders, kinds = [], get_args(Kind)
    for phase, (installed, owned) in enumerate(zip(outfit.installed, outfit.owned, strict=True)):
        lines = sorted(installed, key=lambda line: (kinds.index(line.kind), line.part, line.steps))
        own = [Item(line.kind, line.part, installed[line], line.steps) for line in lines]
        orders.append(items := order_of(own, catalogue, owned))
        if deal.rollout:
            per_move = to_units(campaign.growth.price_per_move, MONEY_UNITS)
            if moved := deal.rollout.orders[phase].moved_cables:
                items.append(charge("move", "moved cable", per_move, moved))
            cost, months = (
                amounts_of_order(items).cost,
                campaign.cluster.phases[phase].months,
            )
            if saving := deferral(cost, deal.wanted.timed().worth[phase]):
                items.append(charge("deferral", f"to month {months:g}", -saving))
    return orders
