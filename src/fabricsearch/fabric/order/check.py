"""Check that an order can be built and that it costs what it says, whoever solved it."""

import numpy as np

from fabricsearch.campaign.hardware import Hardware
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Product
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.floor import STEPS_PER_M, Floor, Places, floor_of
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.order.columns import grouped, require
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.recount import Totals, gpu_phases, milliwatts_of, recount
from fabricsearch.fabric.order.seats import Seated, cages_in, models_of, seat


def check_order(order: Order, wiring: Wiring, campaign: Campaign) -> Totals:
    """Its totals, as they are recounted from the quote. Raises FaultyOrder."""
    campaign = campaign.for_offer(wiring.offer)
    quote, floor = campaign.hardware.of_protocol(order.protocol), floor_of(campaign)
    _check_shape(order, wiring, floor, max(1, len(campaign.cluster.phases)))
    seated = seat(order, wiring, campaign, quote)
    _check_phases(order, seated, campaign, quote, floor)
    _check_racks(order, seated, quote, floor)
    totals = recount(order, seated, campaign, quote)
    require(0 <= order.floor <= order.cost, "it costs less than its floor")
    return totals


def _check_shape(order: Order, wiring: Wiring, floor: Floor, phases: int) -> None:
    """After this, every index is within its array."""
    (gpus, switches, *_, parallel), ends, names = wiring.graph, order.ends, len(order.names)
    links, of_switches = int(parallel.sum()), (*order.places, order.bought, order.switches)
    require(
        all(each.shape == (links,) for each in order.links)
        and all(each.shape == (2, links) for each in ends)
        and all(len(each) == switches for each in of_switches)
        and order.home.shape == (phases, switches)
        and (len(order.nics), len(order.items)) == (gpus, phases),
        "it is of another wiring",
    )
    for column, least, end in (
        (order.links.part, 0, names),
        (order.links.phase, 0, phases),
        (order.bought, 0, phases),
        (order.home, 0, switches),
        (order.places.row, 0, len(floor.grid.hall)),
        (ends.module, -1, names),
        (ends.cage, 0, np.inf),
        (ends.lane, -1, np.inf),
        (ends.connector, 0, np.inf),
    ):
        require((least <= column) & (column < end), "a number is out of range")


def _check_phases(
    order: Order, seated: Seated, campaign: Campaign, quote: Hardware, floor: Floor
) -> None:
    """In each phase, the links that are laid reach devices that stand, and have cages there."""
    gpus, model, laid = len(order.nics), models_of(order, quote), np.tile(order.links.phase, 2)
    rack, bought = (
        np.arange(gpus) // floor.gpus_per_rack,
        np.append(gpu_phases(campaign), order.bought),
    )
    pairs = zip(floor.server_racks, order.places, strict=True)
    places = Places(*(np.append(of_servers[rack], own) for of_servers, own in pairs))
    most_cages = np.array([cages_in(switch) for switch in quote.switches])[model]
    opened, switch = seated.cages.least(laid), seated.node[seated.cages.first] - gpus
    require(order.home[-1] == np.arange(len(model)), "a switch is never installed")
    for phase, home in enumerate(order.home):
        a, b = np.append(np.arange(gpus), gpus + home)[seated.node[laid <= phase]].reshape(2, -1)
        require((bought[a] <= phase) & (bought[b] <= phase), "a link comes before its devices")
        steps = order.links.steps[order.links.phase <= phase]
        require(
            1000 // STEPS_PER_M * steps.astype(np.int64) >= _runs_mm(places, a, b, floor),
            "a link is shorter than its run",
        )
        require(model[home] == model, "a switch's links wait in another model")
        used = np.bincount(home[switch[(switch >= 0) & (opened <= phase)]], minlength=len(home))
        require(used <= most_cages, "a twin has too few cages")


def _runs_mm(places: Places, a: Integers, b: Integers, floor: Floor) -> Integers:
    """Along rows and aisles, with slack. A route leaves a hall at its first rack."""
    grid, ends = floor.grid, np.array([a, b])
    row, column = (each[ends].astype(np.int64) for each in places)
    hall = grid.hall[row]
    within = (
        abs(row[0] - row[1]) * grid.row_pitch_mm + abs(column[0] - column[1]) * grid.rack_pitch_mm
    )
    to_doors = (row - grid.first_row[hall]) * grid.row_pitch_mm + abs(column) * grid.rack_pitch_mm
    between = to_doors.sum(axis=0) + grid.between_mm[hall[0] * len(grid.first_row) + hall[1]]
    return np.asarray(np.where(hall[0] == hall[1], within, between) + floor.slack_mm)


def _check_racks(order: Order, seated: Seated, quote: Hardware, floor: Floor) -> None:
    """A rack's switches fit its height, and with their optics its power."""
    gpus, model, racks = len(order.nics), models_of(order, quote), grouped(*order.places)
    column = order.places.column[racks.first]
    is_network_rack = (column < 0) | (column >= floor.racks_per_row)
    u, watts = np.where(is_network_rack[:, None], floor.network_rack, floor.server_rack).T
    heights = np.array([switch.height_u or floor.switch_u for switch in quote.switches])
    require(np.bincount(racks.of, heights[model]) <= u, "a rack's switches are too tall")
    if not floor.site:
        return
    cables, modules = (_milliwatts(order.names, each) for each in (quote.cables, quote.modules))
    halves = np.tile(cables[order.links.part] * (order.links.assembly < 0), 2)
    first = seated.cages.first
    split = _milliwatts(order.names, tuple(cable for cable in quote.cables if cable.ends))
    halves[first] += np.tile(split[order.links.part], 2)[first]
    halves[first] += 2 * modules[order.ends.module.ravel()[first]]
    own = np.array([milliwatts_of(switch) for switch in quote.switches])[model]
    halves = np.bincount(seated.node, halves, gpus + len(model))[gpus:] + 2 * own
    require(np.bincount(racks.of, halves) <= 2000.0 * watts, "a rack's switches draw too much")


def _milliwatts(names: list[str], products: tuple[Product, ...]) -> Integers:
    """It ends with 0, for the index -1."""
    milliwatts = {each.name: milliwatts_of(each) for each in products}
    return np.array([*(milliwatts.get(name, 0) for name in names), 0])
